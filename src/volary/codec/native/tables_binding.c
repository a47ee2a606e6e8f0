/* The Python entry points of the kernels on dense arrays. */
#include "binding.h"
#include "tables.h"

#define RUN_WITHOUT_GIL(statement)                                                                                     \
    do {                                                                                                               \
        Py_BEGIN_ALLOW_THREADS                                                                                         \
        statement;                                                                                                     \
        Py_END_ALLOW_THREADS                                                                                           \
    } while (0)

static PyObject *call_multiply_rows(PyObject *module, PyObject *arguments) {
    BUFFER(left);
    BUFFER(right);
    BUFFER(products);
    unsigned int width;
    if (!PyArg_ParseTuple(arguments, "y*y*Iw*", &left, &right, &width, &products)) return NULL;
    REQUIRE(width > 0);
    size_t left_count = LENGTH(left, int16_t) / width, right_count = LENGTH(right, int16_t) / width;
    REQUIRE(LENGTH(products, int32_t) == left_count * right_count);
    RUN_WITHOUT_GIL(multiply_rows(left.buf, left_count, right.buf, right_count, width, products.buf));
    Py_RETURN_NONE;
}

static PyObject *call_compare_rows(PyObject *module, PyObject *arguments) {
    BUFFER(left_rows);
    BUFFER(left_units);
    BUFFER(left_norms);
    BUFFER(right_rows);
    BUFFER(right_units);
    BUFFER(right_norms);
    BUFFER(cosines);
    unsigned int width;
    int is_rounded;
    if (!PyArg_ParseTuple(arguments, "(y*y*y*)(y*y*y*)Ipw*", &left_rows, &left_units, &left_norms, &right_rows,
                          &right_units, &right_norms, &width, &is_rounded, &cosines))
        return NULL;
    Rows left = {left_rows.buf, left_units.buf, left_norms.buf, LENGTH(left_units, double)};
    Rows right = {right_rows.buf, right_units.buf, right_norms.buf, LENGTH(right_units, double)};
    REQUIRE(LENGTH(left_rows, int16_t) == left.count * width && left_norms.len == left_units.len);
    REQUIRE(LENGTH(right_rows, int16_t) == right.count * width && right_norms.len == right_units.len);
    REQUIRE((is_rounded ? LENGTH(cosines, int16_t) : LENGTH(cosines, double)) == left.count * right.count);
    Status status;
    RUN_WITHOUT_GIL(status = compare_rows(left, right, width, is_rounded ? NULL : cosines.buf, cosines.buf));
    if (status) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static PyObject *call_compare_pairs(PyObject *module, PyObject *arguments) {
    BUFFER(row_values);
    BUFFER(units);
    BUFFER(norms);
    BUFFER(order);
    BUFFER(code_table);
    BUFFER(cosines);
    unsigned int width, voter_count, start, stop;
    if (!PyArg_ParseTuple(arguments, "(y*y*y*)I(y*III)y*w*", &row_values, &units, &norms, &width, &order, &voter_count,
                          &start, &stop, &code_table, &cosines))
        return NULL;
    Rows rows = {row_values.buf, units.buf, norms.buf, LENGTH(units, double)};
    PairRange range = {order.buf, voter_count, start, stop};
    REQUIRE(LENGTH(row_values, int16_t) == rows.count * width && norms.len == units.len);
    REQUIRE(LENGTH(order, uint32_t) == rows.count && voter_count <= rows.count && start <= stop && stop <= rows.count);
    for (size_t i = 0; i < rows.count; i++) REQUIRE(range.order[i] < rows.count);
    REQUIRE(code_table.len == 0 || code_table.len == UINT16_MAX + 1);
    REQUIRE((code_table.len ? LENGTH(cosines, uint8_t) : LENGTH(cosines, double)) ==
            count_pairs(rows.count, voter_count));
    Status status;
    RUN_WITHOUT_GIL(status = compare_pairs(rows, width, range, code_table.len ? code_table.buf : NULL, cosines.buf));
    if (status) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static PyObject *call_add_pairs(PyObject *module, PyObject *arguments) {
    BUFFER(codes);
    BUFFER(levels);
    BUFFER(factors);
    BUFFER(sums);
    unsigned int voter_count;
    if (!PyArg_ParseTuple(arguments, "y*y*y*Iw*", &codes, &levels, &factors, &voter_count, &sums)) return NULL;
    size_t row_count = LENGTH(factors, float), count = count_pairs(row_count, voter_count);
    REQUIRE(LENGTH(levels, float) == COSINE_CODE_COUNT && LENGTH(codes, uint8_t) == count);
    REQUIRE(LENGTH(sums, float) == count);
    RUN_WITHOUT_GIL(add_pairs(codes.buf, levels.buf, factors.buf, row_count, voter_count, sums.buf));
    Py_RETURN_NONE;
}

static PyObject *call_add_cosines(PyObject *module, PyObject *arguments) {
    BUFFER(cosines);
    BUFFER(left);
    BUFFER(right);
    BUFFER(sums);
    if (!PyArg_ParseTuple(arguments, "y*y*y*w*", &cosines, &left, &right, &sums)) return NULL;
    size_t left_count = LENGTH(left, float), right_count = LENGTH(right, float);
    REQUIRE(LENGTH(cosines, int16_t) == left_count * right_count && LENGTH(sums, float) == left_count * right_count);
    RUN_WITHOUT_GIL(add_cosines(cosines.buf, left.buf, left_count, right.buf, right_count, sums.buf));
    Py_RETURN_NONE;
}

static PyObject *call_sum_rows(PyObject *module, PyObject *arguments) {
    BUFFER(rows);
    BUFFER(coefficients);
    BUFFER(groups);
    BUFFER(sums);
    unsigned int width;
    if (!PyArg_ParseTuple(arguments, "y*y*y*Iw*", &rows, &coefficients, &groups, &width, &sums)) return NULL;
    size_t count = LENGTH(groups, uint32_t);
    REQUIRE(width > 0 && LENGTH(rows, int16_t) == count * width && LENGTH(coefficients, int32_t) == count);
    for (size_t row = 0; row < count; row++) REQUIRE(((uint32_t *)groups.buf)[row] < LENGTH(sums, int64_t) / width);
    RUN_WITHOUT_GIL(sum_rows(rows.buf, coefficients.buf, groups.buf, count, width, sums.buf));
    Py_RETURN_NONE;
}

static PyObject *call_sum_in_order(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    BUFFER(sums);
    unsigned int term_count, inner_count;
    if (!PyArg_ParseTuple(arguments, "y*IIw*", &values, &term_count, &inner_count, &sums)) return NULL;
    REQUIRE(LENGTH(values, double) == LENGTH(sums, double) * term_count);
    size_t outer_count = LENGTH(sums, double) / MAX(inner_count, 1);
    RUN_WITHOUT_GIL(sum_in_order(values.buf, outer_count, term_count, inner_count, sums.buf));
    Py_RETURN_NONE;
}

static PyObject *call_round_values(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    BUFFER(rounded);
    int bit_count;
    if (!PyArg_ParseTuple(arguments, "y*iw*", &values, &bit_count, &rounded)) return NULL;
    size_t count = LENGTH(rounded, double);
    bool is_single = values.len < rounded.len;
    REQUIRE((is_single ? LENGTH(values, float) : LENGTH(values, double)) == count);
    REQUIRE(bit_count >= 0 && bit_count < DBL_MANT_DIG);
    RUN_WITHOUT_GIL(round_values(values.buf, is_single, count, bit_count, rounded.buf));
    Py_RETURN_NONE;
}

static PyObject *call_measure_chunks(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    BUFFER(chunks);
    BUFFER(sums);
    if (!PyArg_ParseTuple(arguments, "y*y*w*", &values, &chunks, &sums)) return NULL;
    const Chunk *chunk = chunks.buf;
    size_t count = LENGTH(chunks, Chunk);
    double *sum = sums.buf;
    REQUIRE(LENGTH(sums, double) == 2 * count);
    for (size_t i = 0; i < count; i++)
        REQUIRE(chunk[i].start <= chunk[i].stop && chunk[i].stop <= LENGTH(values, float) && chunk[i].term_count > 0);
    RUN_WITHOUT_GIL(for (size_t i = 0; i < count; i++)
                        measure_chunk(values.buf, chunk[i], sum + 2 * i, sum + 2 * i + 1));
    Py_RETURN_NONE;
}

static PyObject *call_encode_sort_keys(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    BUFFER(keys);
    unsigned int width;
    if (!PyArg_ParseTuple(arguments, "y*Iw*", &values, &width, &keys)) return NULL;
    REQUIRE(width > 0 && keys.len == values.len);
    RUN_WITHOUT_GIL(encode_sort_keys(values.buf, LENGTH(values, double) / width, width, keys.buf));
    Py_RETURN_NONE;
}

static PyObject *call_compute_trimmed_means(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    BUFFER(weights);
    BUFFER(keys);
    BUFFER(means);
    unsigned int width;
    double share;
    if (!PyArg_ParseTuple(arguments, "y*y*w*Idw*", &values, &weights, &keys, &width, &share, &means)) return NULL;
    size_t count = LENGTH(means, double);
    REQUIRE(width > 0 && LENGTH(values, double) == count * width && weights.len == values.len &&
            keys.len == values.len);
    Status status;
    RUN_WITHOUT_GIL(status = compute_trimmed_means(values.buf, weights.buf, keys.buf, count, width, share, means.buf));
    REQUIRE(status == STATUS_OK);
    Py_RETURN_NONE;
}

PyMethodDef table_methods[] = {
    {"multiply_rows", call_multiply_rows, METH_VARARGS, NULL},
    {"compare_rows", call_compare_rows, METH_VARARGS, NULL},
    {"compare_pairs", call_compare_pairs, METH_VARARGS, NULL},
    {"add_pairs", call_add_pairs, METH_VARARGS, NULL},
    {"add_cosines", call_add_cosines, METH_VARARGS, NULL},
    {"sum_rows", call_sum_rows, METH_VARARGS, NULL},
    {"sum_in_order", call_sum_in_order, METH_VARARGS, NULL},
    {"round_values", call_round_values, METH_VARARGS, NULL},
    {"measure_chunks", call_measure_chunks, METH_VARARGS, NULL},
    {"encode_sort_keys", call_encode_sort_keys, METH_VARARGS, NULL},
    {"compute_trimmed_means", call_compute_trimmed_means, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
