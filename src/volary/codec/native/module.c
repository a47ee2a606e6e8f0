/* The extension module, and the Python entry points of the codec. */
#include "binding.h"

static Reader open_buffer(Py_buffer payload) { return open_payload(payload.buf, (size_t)payload.len); }

static PyObject *call_check_payload(PyObject *module, PyObject *arguments) {
    BUFFER(offsets);
    BUFFER(payload);
    if (!PyArg_ParseTuple(arguments, "y*y*", &offsets, &payload)) return NULL;
    REQUIRE(is_block_layout(offsets));
    Status status;
    uint64_t count;
    RUN_WITH_SCRATCH(Entries, status = check_payload(open_buffer(payload), get_block_layout(offsets), scratch, &count));
    return Py_BuildValue("iK", status, (unsigned long long)count);
}

static PyObject *call_list_blocks(PyObject *module, PyObject *arguments) {
    BUFFER(offsets);
    BUFFER(payload);
    BUFFER(extents);
    if (!PyArg_ParseTuple(arguments, "y*y*w*", &offsets, &payload, &extents)) return NULL;
    REQUIRE(is_block_layout(offsets) && LENGTH(extents, BlockExtent) == get_block_layout(offsets).count);
    return PyLong_FromLong(list_blocks(payload.buf, (size_t)payload.len, get_block_layout(offsets), extents.buf));
}

static PyObject *call_decode_payload(PyObject *module, PyObject *arguments) {
    BUFFER(offsets);
    BUFFER(payload);
    BUFFER(indices);
    BUFFER(values);
    if (!PyArg_ParseTuple(arguments, "y*y*w*w*", &offsets, &payload, &indices, &values)) return NULL;
    REQUIRE(is_block_layout(offsets) && indices.len == values.len);
    Status status;
    RUN_WITH_SCRATCH(Entries, status = decode_payload(open_buffer(payload), get_block_layout(offsets), scratch,
                                                      indices.buf, values.buf, LENGTH(values, float)));
    REQUIRE(status == STATUS_OK);
    Py_RETURN_NONE;
}

static PyObject *call_add_payload(PyObject *module, PyObject *arguments) {
    BUFFER(offsets);
    BUFFER(payload);
    BUFFER(model);
    float sign;
    if (!PyArg_ParseTuple(arguments, "y*y*w*f", &offsets, &payload, &model, &sign)) return NULL;
    REQUIRE(is_block_layout(offsets) && LENGTH(model, float) == get_model_size(offsets));
    Status status;
    RUN_WITH_SCRATCH(Entries,
                     status = add_payload(open_buffer(payload), get_block_layout(offsets), scratch, model.buf, sign));
    REQUIRE(status == STATUS_OK);
    Py_RETURN_NONE;
}

static bool is_source(Py_buffer residual, Py_buffer parameters, Py_buffer base) {
    return parameters.len == base.len && (base.len == 0 || base.len == residual.len);
}

static Source get_source(Py_buffer residual, Py_buffer parameters, Py_buffer base, float decay) {
    return (Source){residual.buf, parameters.len ? parameters.buf : NULL, base.buf, LENGTH(residual, float), decay};
}

static PyObject *call_select_entries(PyObject *module, PyObject *arguments) {
    BUFFER(residual);
    BUFFER(parameters);
    BUFFER(base);
    BUFFER(indices);
    BUFFER(values);
    float decay;
    unsigned int first_index, count, limit, threshold;
    if (!PyArg_ParseTuple(arguments, "y*y*y*fIw*w*III", &residual, &parameters, &base, &decay, &first_index, &indices,
                          &values, &count, &limit, &threshold))
        return NULL;
    REQUIRE(is_source(residual, parameters, base) && indices.len == values.len && count <= LENGTH(values, float));
    Selection selection = {indices.buf, values.buf, count, LENGTH(values, float), limit, MAX(threshold, MIN_MAGNITUDE)};
    Status status;
    Py_BEGIN_ALLOW_THREADS
    status = select_entries(&selection, get_source(residual, parameters, base, decay), first_index);
    Py_END_ALLOW_THREADS
    REQUIRE(status != STATUS_NO_MEMORY);
    return Py_BuildValue("inI", status, (Py_ssize_t)selection.count, selection.threshold);
}

static PyObject *call_retain_largest(PyObject *module, PyObject *arguments) {
    BUFFER(indices);
    BUFFER(values);
    unsigned int limit;
    if (!PyArg_ParseTuple(arguments, "w*w*I", &indices, &values, &limit)) return NULL;
    REQUIRE(indices.len == values.len);
    Selection selection = {indices.buf, values.buf, LENGTH(values, float), LENGTH(values, float), limit, 0};
    Py_BEGIN_ALLOW_THREADS
    retain_largest(&selection);
    Py_END_ALLOW_THREADS
    return PyLong_FromSize_t(selection.count);
}

static PyObject *call_count_magnitudes(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    BUFFER(histogram);
    if (!PyArg_ParseTuple(arguments, "y*w*", &values, &histogram)) return NULL;
    REQUIRE(LENGTH(histogram, uint32_t) == BIN_COUNT);
    Py_BEGIN_ALLOW_THREADS
    count_magnitudes(values.buf, LENGTH(values, float), histogram.buf);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *call_update_residual(PyObject *module, PyObject *arguments) {
    BUFFER(residual);
    BUFFER(parameters);
    BUFFER(base);
    float decay;
    if (!PyArg_ParseTuple(arguments, "w*y*y*f", &residual, &parameters, &base, &decay)) return NULL;
    REQUIRE(is_source(residual, parameters, base));
    Py_BEGIN_ALLOW_THREADS
    update_residual(get_source(residual, parameters, base, decay));
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *run_encoder(PyObject *arguments, bool is_writing) {
    BUFFER(offsets);
    BUFFER(indices);
    BUFFER(values);
    Precision precision;
    if (!PyArg_ParseTuple(arguments, "y*y*y*II", &offsets, &indices, &values, &precision.min_width,
                          &precision.range_width))
        return NULL;
    REQUIRE(is_block_layout(offsets) && indices.len == values.len);
    REQUIRE(precision.min_width >= 2 && precision.min_width <= MAX_VALUE_WIDTH);
    REQUIRE(precision.range_width >= 2 && precision.range_width <= MAX_RANGE_WIDTH);
    BlockLayout layout = get_block_layout(offsets);
    size_t count = LENGTH(values, float), size = 0;
    size_t line_count = is_writing ? get_max_body_size(count, layout.count) / CACHE_LINE_SIZE + 1 : 0;
    Entries *entries = aligned_alloc(CACHE_LINE_SIZE, sizeof(Entries) + line_count * CACHE_LINE_SIZE);
    if (!entries) return PyErr_NoMemory();
    uint8_t *output = is_writing ? (uint8_t *)(entries + 1) : NULL;
    Status status;
    Py_BEGIN_ALLOW_THREADS
    status = encode_body(indices.buf, values.buf, count, layout, precision, entries, output, &size);
    Py_END_ALLOW_THREADS
    PyObject *result = status       ? PyErr_Format(PyExc_ValueError, "indices do not increase within the layout")
                       : is_writing ? PyBytes_FromStringAndSize((char *)output, (Py_ssize_t)size)
                                    : PyLong_FromSize_t(size);
    free(entries);
    return result;
}

static PyObject *call_encode_body(PyObject *module, PyObject *arguments) { return run_encoder(arguments, true); }
static PyObject *call_measure_body(PyObject *module, PyObject *arguments) { return run_encoder(arguments, false); }

static PyMethodDef methods[] = {
    {"check_payload", call_check_payload, METH_VARARGS, NULL},
    {"list_blocks", call_list_blocks, METH_VARARGS, NULL},
    {"decode_payload", call_decode_payload, METH_VARARGS, NULL},
    {"add_payload", call_add_payload, METH_VARARGS, NULL},
    {"select_entries", call_select_entries, METH_VARARGS, NULL},
    {"retain_largest", call_retain_largest, METH_VARARGS, NULL},
    {"count_magnitudes", call_count_magnitudes, METH_VARARGS, NULL},
    {"update_residual", call_update_residual, METH_VARARGS, NULL},
    {"compute_checksum", call_compute_checksum, METH_VARARGS, NULL},
    {"add_parameters", call_add_parameters, METH_VARARGS, NULL},
    {"subtract_parameters", call_subtract_parameters, METH_VARARGS, NULL},
    {"find_changes", call_find_changes, METH_VARARGS, NULL},
    {"transfer_entries", call_transfer_entries, METH_VARARGS, NULL},
    {"rebase_parameters", call_rebase_parameters, METH_VARARGS, NULL},
    {"save_lines", call_save_lines, METH_VARARGS, NULL},
    {"read_ranges", call_read_ranges, METH_VARARGS, NULL},
    {"encode_body", call_encode_body, METH_VARARGS, NULL},
    {"measure_body", call_measure_body, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static int add_step_methods(PyObject *module) {
    if (PyModule_AddFunctions(module, batch_methods) || PyModule_AddFunctions(module, table_methods)) return -1;
    return PyModule_AddFunctions(module, whitening_methods);
}

static PyModuleDef_Slot slots[] = {{Py_mod_exec, add_step_methods}, {0, NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "volary.codec._native", .m_methods = methods,
                                        .m_slots = slots};

PyMODINIT_FUNC PyInit__native(void) {
    select_decoder();
    return PyModuleDef_Init(&definition);
}
