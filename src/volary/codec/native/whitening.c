/* The kernels of aggregation/whitening.py, and their Python entry points. Every sum has a fixed order. */
#include <math.h>

#include "binding.h"

enum { MAX_ORDER = 64, MAX_SWEEP_COUNT = 12, CELL_SIGN_BIT = 1 << 15, LANE_COUNT = 16 };

/* Return the norm of the sums, which are written as integers with a norm of about `target_norm`. */
DISPATCHED static double fold_entries(const uint32_t *indices, const float *values, size_t count, uint32_t first_index,
                                      const uint16_t *cells, float limit, double target_norm, float *folded,
                                      size_t cell_count) {
    double sums[MAX_ORDER * MAX_ORDER] = {0}, squares[LANE_COUNT] = {0}, squared_norm = 0;
    for (size_t i = 0; i < count; i++) {
        uint32_t cell = cells[indices[i] - first_index];
        float value = MIN(MAX(values[i], -limit), limit);
        sums[cell % (MAX_ORDER * MAX_ORDER)] += to_float(to_bits(value) ^ (cell & CELL_SIGN_BIT) << 16);
    }
    for (size_t start = 0; start < cell_count; start += LANE_COUNT)
        for (size_t i = 0; i < LANE_COUNT; i++) squares[i] += sums[start + i] * sums[start + i];
    for (size_t i = 0; i < LANE_COUNT; i++) squared_norm += squares[i];
    double norm = sqrt(squared_norm), factor = norm > 0 ? target_norm / norm : 0, rounder = 0x1.8p52;
    for (size_t i = 0; i < cell_count; i++) folded[i] = (float)(sums[i] * factor + rounder - rounder);
    return norm;
}

INLINE void rotate_rows(double *restrict first, double *restrict second, size_t order, double cosine, double sine) {
    for (size_t i = 0; i < order; i++) {
        double value = first[i];
        first[i] = cosine * value - sine * second[i];
        second[i] = sine * value + cosine * second[i];
    }
}

/* The cyclic Jacobi method. It ends when no correlation between two rows of `vectors` exceeds `tolerance`. */
DISPATCHED static void diagonalize_gram(double *gram, double *vectors, size_t order, double tolerance) {
    for (size_t sweep = 0, rotation_count = 1; sweep < MAX_SWEEP_COUNT && rotation_count; sweep++) {
        rotation_count = 0;
        for (size_t p = 0; p < order; p++)
            for (size_t q = p + 1; q < order; q++) {
                double *row_p = gram + p * order, *row_q = gram + q * order;
                double first = row_p[p], second = row_q[q], product = row_p[q];
                if (!(product * product > tolerance * tolerance * fabs(first * second))) continue;
                double ratio = (second - first) / (2 * product);
                double tangent = (ratio < 0 ? -1 : 1) / (fabs(ratio) + sqrt(1 + ratio * ratio));
                double cosine = 1 / sqrt(1 + tangent * tangent);
                rotate_rows(row_p, row_q, order, cosine, tangent * cosine);
                rotate_rows(vectors + p * order, vectors + q * order, order, cosine, tangent * cosine);
                row_p[p] = first - tangent * product, row_q[q] = second + tangent * product, row_p[q] = row_q[p] = 0;
                for (size_t i = 0; i < order; i++) gram[i * order + p] = row_p[i], gram[i * order + q] = row_q[i];
                rotation_count++;
            }
    }
}

DISPATCHED static bool are_entries_in_range(const uint32_t *indices, size_t count, uint32_t first_index, size_t size) {
    uint32_t max_offset = 0;
    for (size_t i = 0; i < count; i++) max_offset = MAX(max_offset, indices[i] - first_index);
    return max_offset < size;
}

static PyObject *call_fold_entries(PyObject *module, PyObject *arguments) {
    BUFFER(indices);
    BUFFER(values);
    BUFFER(cells);
    BUFFER(folded);
    unsigned int first_index;
    float limit;
    double target_norm, norm;
    if (!PyArg_ParseTuple(arguments, "y*y*Iy*fdw*", &indices, &values, &first_index, &cells, &limit, &target_norm,
                          &folded))
        return NULL;
    size_t count = LENGTH(values, float), cell_count = LENGTH(folded, float);
    REQUIRE(indices.len == values.len && cell_count <= MAX_ORDER * MAX_ORDER);
    REQUIRE(are_entries_in_range(indices.buf, count, first_index, LENGTH(cells, uint16_t)));
    norm = fold_entries(indices.buf, values.buf, count, first_index, cells.buf, limit, target_norm, folded.buf,
                        cell_count);
    return PyFloat_FromDouble(norm);
}

static PyObject *call_diagonalize_gram(PyObject *module, PyObject *arguments) {
    BUFFER(gram);
    BUFFER(vectors);
    unsigned int order;
    double tolerance;
    if (!PyArg_ParseTuple(arguments, "w*w*Id", &gram, &vectors, &order, &tolerance)) return NULL;
    REQUIRE(order <= MAX_ORDER && LENGTH(gram, double) == order * order && vectors.len == gram.len);
    Py_BEGIN_ALLOW_THREADS
    diagonalize_gram(gram.buf, vectors.buf, order, tolerance);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

PyMethodDef whitening_methods[] = {
    {"fold_entries", call_fold_entries, METH_VARARGS, NULL},
    {"diagonalize_gram", call_diagonalize_gram, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
