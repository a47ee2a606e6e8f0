/* The Python entry points of accumulator.c. */
#include "binding.h"

static uint32_t count_values(Py_buffer values) { return (uint32_t)LENGTH(values, float); }

PyObject *call_compute_checksum(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    unsigned int first_index;
    if (!PyArg_ParseTuple(arguments, "y*I", &values, &first_index)) return NULL;
    uint64_t checksum;
    Py_BEGIN_ALLOW_THREADS
    checksum = compute_checksum(values.buf, count_values(values), first_index);
    Py_END_ALLOW_THREADS
    return PyLong_FromUnsignedLongLong(checksum);
}

PyObject *call_add_parameters(PyObject *module, PyObject *arguments) {
    BUFFER(offsets);
    BUFFER(parameters);
    if (!PyArg_ParseTuple(arguments, "w*y*", &offsets, &parameters)) return NULL;
    REQUIRE(offsets.len == parameters.len);
    Py_BEGIN_ALLOW_THREADS
    add_parameters(offsets.buf, parameters.buf, count_values(offsets));
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

PyObject *call_subtract_parameters(PyObject *module, PyObject *arguments) {
    BUFFER(offsets);
    BUFFER(parameters);
    unsigned int first_index;
    float decay;
    if (!PyArg_ParseTuple(arguments, "w*y*If", &offsets, &parameters, &first_index, &decay)) return NULL;
    REQUIRE(offsets.len == parameters.len);
    uint64_t checksum;
    Py_BEGIN_ALLOW_THREADS
    checksum = subtract_parameters(offsets.buf, parameters.buf, count_values(offsets), first_index, decay);
    Py_END_ALLOW_THREADS
    return PyLong_FromUnsignedLongLong(checksum);
}

PyObject *call_find_changes(PyObject *module, PyObject *arguments) {
    BUFFER(offsets);
    BUFFER(parameters);
    BUFFER(model);
    BUFFER(indices);
    BUFFER(values);
    unsigned int first_index;
    if (!PyArg_ParseTuple(arguments, "y*y*y*Iw*w*", &offsets, &parameters, &model, &first_index, &indices, &values))
        return NULL;
    REQUIRE(offsets.len == parameters.len && offsets.len == model.len && 3 * indices.len == values.len);
    Selection changes = {.indices = indices.buf, .values = values.buf, .capacity = LENGTH(indices, uint32_t)};
    uint64_t checksum;
    Status status;
    Py_BEGIN_ALLOW_THREADS
    status = find_changes(offsets.buf, parameters.buf, model.buf, count_values(model), first_index, &changes, &checksum);
    Py_END_ALLOW_THREADS
    if (status) Py_RETURN_NONE;
    return Py_BuildValue("nK", (Py_ssize_t)changes.count, (unsigned long long)checksum);
}

PyObject *call_transfer_entries(PyObject *module, PyObject *arguments) {
    BUFFER(offsets);
    BUFFER(parameters);
    BUFFER(indices);
    BUFFER(values);
    float factor;
    if (!PyArg_ParseTuple(arguments, "w*w*y*y*f", &offsets, &parameters, &indices, &values, &factor)) return NULL;
    REQUIRE(indices.len == values.len && offsets.len == parameters.len);
    ScaledEntries entries = {indices.buf, values.buf, count_values(values), factor};
    uint64_t checksum_change;
    Status status;
    Py_BEGIN_ALLOW_THREADS
    status = transfer_entries(entries, offsets.buf, parameters.buf, count_values(offsets), &checksum_change);
    Py_END_ALLOW_THREADS
    REQUIRE(status == STATUS_OK);
    return PyLong_FromUnsignedLongLong(checksum_change);
}

PyObject *call_rebase_parameters(PyObject *module, PyObject *arguments) {
    BUFFER(offsets);
    BUFFER(parameters);
    BUFFER(base);
    BUFFER(model);
    BUFFER(indices);
    BUFFER(values);
    float factor;
    if (!PyArg_ParseTuple(arguments, "w*w*w*y*y*y*f", &offsets, &parameters, &base, &model, &indices, &values, &factor))
        return NULL;
    REQUIRE(offsets.len == parameters.len && offsets.len == base.len && offsets.len == model.len);
    REQUIRE(indices.len == values.len);
    ScaledEntries lookahead = {indices.buf, values.buf, count_values(values), factor};
    uint64_t checksum;
    Py_BEGIN_ALLOW_THREADS
    checksum = rebase_parameters(offsets.buf, parameters.buf, base.buf, model.buf, count_values(model), lookahead);
    Py_END_ALLOW_THREADS
    return PyLong_FromUnsignedLongLong(checksum);
}
