/* The step's kernels on dense arrays: sketches, cosines and merged values. */
#ifndef VOLARY_TABLES_H
#define VOLARY_TABLES_H

#include "codec.h"

enum { COSINE_UNIT = INT16_MAX, COSINE_CODE_COUNT = 256 };

/* Sketch rows. Row i stands for rows[i] * units[i], whose norm is norms[i]. */
typedef struct {
    const int16_t *rows;
    const double *units, *norms;
    size_t count;
} Rows;

/* A symmetric comparison holds, for each row p in turn, its cosines with the first min(p + 1, voter_count) rows. */
INLINE size_t count_pairs(size_t row_count, size_t voter_count) {
    size_t side = MIN(row_count, voter_count);
    return side * (side + 1) / 2 + (row_count - side) * voter_count;
}

/* Rows `start` to `stop` of a symmetric comparison, whose row p is row order[p] of the sketches. */
typedef struct {
    const uint32_t *order;
    size_t voter_count, start, stop;
} PairRange;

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
Status compare_pairs(Rows rows, size_t width, PairRange range, const uint8_t *code_table, void *cosines);
void add_pairs(const uint8_t *codes, const float *levels, const float *factors, size_t row_count, size_t voter_count,
               float *sums);
void add_cosines(const uint8_t *rounded_cosines, const float *left_factors, size_t left_count,
                 const float *right_factors, size_t right_count, float *sums);
void sum_rows(const int16_t *rows, const int32_t *coefficients, const uint32_t *groups, size_t count, size_t width,
              int64_t *sums);

/* tables.c */
void sum_in_order(const double *values, size_t outer_count, size_t term_count, size_t inner_count, double *sums);
void round_values(const void *values, bool is_single, size_t count, int bit_count, double *rounded);
void measure_chunk(const float *values, Chunk chunk, double *absolute_sum, double *squared_norm);
void encode_sort_keys(const double *values, size_t row_count, size_t width, uint64_t *keys);
Status compute_trimmed_means(const double *values, const double *weights, uint64_t *sorted_keys, size_t row_count,
                             size_t width, double trimmed_share, double *means);

#endif
