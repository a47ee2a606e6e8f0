/* The step's kernels on dense arrays: sketches, cosines and merged values. */
#ifndef VOLARY_TABLES_H
#define VOLARY_TABLES_H

#include "codec.h"

enum { COSINE_UNIT = INT16_MAX };

/* Sketch rows. Row i stands for rows[i] * units[i], whose norm is norms[i]. */
typedef struct {
    const int16_t *rows;
    const double *units, *norms;
    size_t count;
} Rows;

/* Values `start` to `stop`, which are rounded as the operand of a product of `term_count` terms. */
typedef struct {
    uint32_t start, stop, term_count;
} Chunk;

INLINE float find_peak(const float *values, size_t count) {
    uint32_t peak = 0;
    for (size_t i = 0; i < count; i++) peak = MAX(peak, get_magnitude(values[i]));
    return to_float(peak);
}

/* products.c */
void multiply_rows(const int16_t *left, size_t left_count, const int16_t *right, size_t right_count, size_t width,
                   int32_t *products);
Status compare_rows(Rows left, Rows right, size_t width, double *cosines, int16_t *rounded_cosines);
void add_cosines(const uint8_t *rounded_cosines, const float *left_factors, size_t left_count,
                 const float *right_factors, size_t right_count, float *sums);
void sum_rows(const int16_t *rows, const int32_t *coefficients, const uint32_t *groups, size_t count, size_t width,
              int64_t *sums);

/* tables.c */
void measure_chunk(const float *values, Chunk chunk, double *absolute_sum, double *squared_norm);
void encode_sort_keys(const double *values, size_t row_count, size_t width, uint64_t *keys);
Status compute_trimmed_means(const double *values, const double *weights, uint64_t *sorted_keys, size_t row_count,
                             size_t width, double trimmed_share, double *means);

#endif
