/* The reference model's embedding rows and ReLU. _native.pyi documents each entry point.
 *
 * Every argument is checked before the first write. The GIL is held throughout, because a call takes microseconds. */
#include "../../codec/native/binding.h"

#include <tgmath.h>

/* "O&" converters. Unlike "y*" and "w*", they also request the element type and the shape. */
static int parse_input(PyObject *array, void *buffer) {
    return PyObject_GetBuffer(array, buffer, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT) == 0;
}

static int parse_output(PyObject *array, void *buffer) {
    return PyObject_GetBuffer(array, buffer, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT | PyBUF_WRITABLE) == 0;
}

static bool is_array(const Py_buffer *buffer, const char *format, int dimension_count) {
    return buffer->ndim == dimension_count && strcmp(buffer->format, format) == 0;
}

static bool is_index_array(const Py_buffer *buffer, int dimension_count) {
    return buffer->itemsize == sizeof(size_t) &&
           (is_array(buffer, "i", dimension_count) || is_array(buffer, "l", dimension_count) ||
            is_array(buffer, "q", dimension_count));
}

/* A negative index is read as a large one. */
static bool are_rows_in_table(const Py_buffer *rows, const Py_buffer *table) {
    bool is_valid = true;
    for (size_t i = 0; i < LENGTH(*rows, size_t); i++) is_valid &= ((size_t *)rows->buf)[i] < (size_t)table->shape[0];
    return is_valid;
}

/* Copy a row, shortened to `max_norm`. An infinite `max_norm` changes no value. `target` may equal `source`.
 * Many rows have a norm near `max_norm`, so the factor is selected without a branch on the norm. */
#define COPY_BOUNDED_ROW(type, target, source, width, max_norm)                                                        \
    do {                                                                                                               \
        type *to = (type *)(target), limit = (type)(max_norm), squared_norm = 0;                                       \
        const type *from = (const type *)(source);                                                                     \
        for (size_t k = 0; k < (width); k++) squared_norm += from[k] * from[k];                                        \
        type factor = limit / sqrt(squared_norm);                                                                      \
        factor = MIN(factor, (type)1);                                                                                 \
        for (size_t k = 0; k < (width); k++) to[k] = from[k] * factor;                                                 \
    } while (0)

static PyObject *call_gather_rows(PyObject *module, PyObject *arguments) {
    BUFFER(table);
    BUFFER(rows);
    BUFFER(is_visible);
    BUFFER(inputs);
    PyObject *mask;
    double max_norm;
    if (!PyArg_ParseTuple(arguments, "O&O&OdO&", parse_input, &table, parse_input, &rows, &mask, &max_norm,
                          parse_output, &inputs) ||
        (mask != Py_None && !parse_input(mask, &is_visible)))
        return NULL;
    bool is_float = is_array(&table, "f", 2);
    REQUIRE((is_float || is_array(&table, "d", 2)) && is_array(&inputs, table.format, 2));
    REQUIRE(is_index_array(&rows, 2) && rows.shape[0] == inputs.shape[0] && are_rows_in_table(&rows, &table));
    REQUIRE(mask == Py_None || (is_array(&is_visible, "?", 2) && (size_t)is_visible.len == LENGTH(rows, size_t)));
    size_t width = table.shape[1], column_count = rows.shape[1], row_size = width * table.itemsize;
    REQUIRE(width == 0 || column_count <= inputs.shape[1] / width);
    const uint8_t *flags = is_visible.buf;
    const size_t *indices = rows.buf;
    for (size_t i = 0; i < LENGTH(rows, size_t); i++) __builtin_prefetch((char *)table.buf + indices[i] * row_size);
    for (size_t record = 0, i = 0; record < (size_t)rows.shape[0]; record++) {
        char *target = (char *)inputs.buf + (record + 1) * inputs.shape[1] * inputs.itemsize - column_count * row_size;
        for (size_t column = 0; column < column_count; column++, i++, target += row_size) {
            const char *source = (char *)table.buf + indices[i] * row_size;
            if (flags && !flags[i]) memset(target, 0, row_size);
            else if (is_float) COPY_BOUNDED_ROW(float, target, source, width, max_norm);
            else COPY_BOUNDED_ROW(double, target, source, width, max_norm);
        }
    }
    Py_RETURN_NONE;
}

static PyObject *call_sum_row_gradients(PyObject *module, PyObject *arguments) {
    BUFFER(rows);
    BUFFER(is_visible);
    BUFFER(gradients);
    BUFFER(distinct_rows);
    BUFFER(sums);
    if (!PyArg_ParseTuple(arguments, "O&O&O&O&O&", parse_input, &rows, parse_input, &is_visible, parse_input,
                          &gradients, parse_output, &distinct_rows, parse_output, &sums))
        return NULL;
    REQUIRE(is_index_array(&rows, 2) && is_array(&is_visible, "?", 2) && is_array(&gradients, "f", 2));
    REQUIRE(is_index_array(&distinct_rows, 1) && is_array(&sums, "f", 2));
    Py_ssize_t read_count = LENGTH(rows, size_t);
    REQUIRE(is_visible.len == read_count && distinct_rows.shape[0] == read_count);
    REQUIRE(sums.shape[0] == read_count && gradients.len == sums.len && read_count < 1 << 28);
    /* A hash table with linear probing, at most a quarter full. A slot holds 0, or 1 + an index into the outputs. */
    size_t width = sums.shape[1], *distinct = distinct_rows.buf, distinct_count = 0, slot_count = 4;
    while (slot_count < 4 * (size_t)read_count) slot_count *= 2;
    uint32_t *slots = calloc(slot_count, sizeof(uint32_t));
    if (!slots) return PyErr_NoMemory();
    memset(sums.buf, 0, sums.len);
    for (Py_ssize_t i = 0; i < read_count; i++) {
        if (!((uint8_t *)is_visible.buf)[i]) continue;
        size_t row = ((size_t *)rows.buf)[i], slot = (row * UINT64_C(0x9E3779B97F4A7C15) >> 32) & (slot_count - 1);
        while (slots[slot] && distinct[slots[slot] - 1] != row) slot = (slot + 1) & (slot_count - 1);
        if (!slots[slot]) {
            distinct[distinct_count++] = row;
            slots[slot] = (uint32_t)distinct_count;
        }
        size_t index = slots[slot] - 1;
        float *sum = (float *)sums.buf + index * width;
        for (size_t k = 0; k < width; k++) sum[k] += ((float *)gradients.buf)[i * width + k];
    }
    free(slots);
    return PyLong_FromSize_t(distinct_count);
}

static PyObject *call_subtract_rows(PyObject *module, PyObject *arguments) {
    BUFFER(table);
    BUFFER(rows);
    BUFFER(steps);
    BUFFER(rates);
    double max_norm;
    if (!PyArg_ParseTuple(arguments, "O&O&O&O&d", parse_output, &table, parse_input, &rows, parse_input, &steps,
                          parse_input, &rates, &max_norm))
        return NULL;
    REQUIRE(is_array(&table, "f", 2) && is_array(&steps, "f", 2) && steps.shape[1] == table.shape[1]);
    REQUIRE(is_index_array(&rows, 1) && are_rows_in_table(&rows, &table) && steps.shape[0] == rows.shape[0]);
    REQUIRE(is_array(&rates, "f", 1) && rates.shape[0] == rows.shape[0]);
    size_t width = table.shape[1];
    for (Py_ssize_t i = 0; i < rows.shape[0]; i++) {
        float *row = (float *)table.buf + ((size_t *)rows.buf)[i] * width, rate = ((float *)rates.buf)[i];
        for (size_t k = 0; k < width; k++) row[k] -= rate * ((float *)steps.buf)[i * width + k];
        COPY_BOUNDED_ROW(float, row, row, width, max_norm);
    }
    Py_RETURN_NONE;
}

/* As with numpy's `maximum`, NaN stays NaN. */
#define ACTIVATE_OUTPUTS(type, outputs, bias)                                                                          \
    for (Py_ssize_t i = 0, width = (outputs).shape[1]; i < (outputs).shape[0]; i++) {                                  \
        type *row = (type *)(outputs).buf + i * width, *offsets = (bias).buf;                                          \
        for (Py_ssize_t k = 0; k < width; k++) row[k] = MAX((type)0, row[k] + offsets[k]);                             \
    }

static PyObject *call_apply_relu(PyObject *module, PyObject *arguments) {
    BUFFER(outputs);
    BUFFER(bias);
    if (!PyArg_ParseTuple(arguments, "O&O&", parse_output, &outputs, parse_input, &bias)) return NULL;
    bool is_float = is_array(&outputs, "f", 2);
    REQUIRE((is_float || is_array(&outputs, "d", 2)) && is_array(&bias, outputs.format, 1));
    REQUIRE(bias.shape[0] == outputs.shape[1]);
    if (is_float) ACTIVATE_OUTPUTS(float, outputs, bias)
    else ACTIVATE_OUTPUTS(double, outputs, bias)
    Py_RETURN_NONE;
}

static PyObject *call_backpropagate_relu(PyObject *module, PyObject *arguments) {
    BUFFER(errors);
    BUFFER(activations);
    if (!PyArg_ParseTuple(arguments, "O&O&", parse_output, &errors, parse_input, &activations)) return NULL;
    REQUIRE(is_array(&errors, "f", 2) && is_array(&activations, "f", 2) && errors.len == activations.len);
    float *values = errors.buf, *conditions = activations.buf;
    for (size_t i = 0, count = LENGTH(errors, float); i < count; i++) {
        float value = values[i]; /* Loaded unconditionally, so that the loop is vectorized. */
        values[i] = conditions[i] > 0 ? value : 0;
    }
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {
    {"gather_rows", call_gather_rows, METH_VARARGS, NULL},
    {"sum_row_gradients", call_sum_row_gradients, METH_VARARGS, NULL},
    {"subtract_rows", call_subtract_rows, METH_VARARGS, NULL},
    {"apply_relu", call_apply_relu, METH_VARARGS, NULL},
    {"backpropagate_relu", call_backpropagate_relu, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "volary.fraud._native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
