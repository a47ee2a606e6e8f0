/* Products of sketch rows, and their cosines. */
#include "tables.h"

#include <stdlib.h>

enum { TILE_SIZE = 4, PANEL_SIZE = 131072 /* entries of `right` that stay in the L2 cache */ };

typedef void TileKernel(const int16_t *left[TILE_SIZE], const int16_t *right[TILE_SIZE], size_t width,
                        int32_t products[TILE_SIZE][TILE_SIZE]);

/* Compilers turn the loop into 16-bit multiply-adds. */
DISPATCHED static void multiply_tile(const int16_t *left[TILE_SIZE], const int16_t *right[TILE_SIZE], size_t width,
                                     int32_t products[TILE_SIZE][TILE_SIZE]) {
    int32_t sums[TILE_SIZE][TILE_SIZE] = {{0}};
    for (size_t k = 0; k < width; k++)
#pragma GCC unroll 4
        for (int i = 0; i < TILE_SIZE; i++)
#pragma GCC unroll 4
            for (int j = 0; j < TILE_SIZE; j++) sums[i][j] += left[i][k] * right[j][k];
    memcpy(products, sums, sizeof sums);
}

#if VECTOR_WIDTH >= 512
#include <immintrin.h>

#define VNNI __attribute__((target("avx512f,avx512bw,avx512vnni")))
enum { VNNI_WIDTH = 32 };

/* Return, in each 128-bit lane, that lane's sums of the four vectors. */
VNNI INLINE __m512i add_within_lanes(const __m512i sums[TILE_SIZE]) {
    __m512i first = _mm512_add_epi32(_mm512_unpacklo_epi32(sums[0], sums[1]), _mm512_unpackhi_epi32(sums[0], sums[1]));
    __m512i last = _mm512_add_epi32(_mm512_unpacklo_epi32(sums[2], sums[3]), _mm512_unpackhi_epi32(sums[2], sums[3]));
    return _mm512_add_epi32(_mm512_unpacklo_epi64(first, last), _mm512_unpackhi_epi64(first, last));
}

VNNI INLINE __m512i add_adjacent_lanes(__m512i first, __m512i last) {
    return _mm512_add_epi32(_mm512_shuffle_i32x4(first, last, 0x88), _mm512_shuffle_i32x4(first, last, 0xdd));
}

/* `width` is a multiple of VNNI_WIDTH. With the intrinsic for vpdpwssd, GCC 12 copies every sum in every iteration. */
VNNI static void multiply_tile_vnni(const int16_t *left[TILE_SIZE], const int16_t *right[TILE_SIZE], size_t width,
                                    int32_t products[TILE_SIZE][TILE_SIZE]) {
    __m512i sums[TILE_SIZE][TILE_SIZE] = {0}, columns[TILE_SIZE];
    for (size_t k = 0; k < width; k += VNNI_WIDTH) {
#pragma GCC unroll 4
        for (int j = 0; j < TILE_SIZE; j++) columns[j] = _mm512_loadu_si512(right[j] + k);
#pragma GCC unroll 4
        for (int i = 0; i < TILE_SIZE; i++) {
            __m512i row = _mm512_loadu_si512(left[i] + k);
#pragma GCC unroll 4
            for (int j = 0; j < TILE_SIZE; j++)
                __asm__("vpdpwssd %2, %1, %0" : "+v"(sums[i][j]) : "v"(row), "v"(columns[j]));
        }
    }
    __m512i first = add_adjacent_lanes(add_within_lanes(sums[0]), add_within_lanes(sums[1]));
    __m512i last = add_adjacent_lanes(add_within_lanes(sums[2]), add_within_lanes(sums[3]));
    _mm512_storeu_si512(products, add_adjacent_lanes(first, last));
}
#endif

INLINE TileKernel *select_tile_kernel(size_t width) {
#if VECTOR_WIDTH >= 512
    if (width % VNNI_WIDTH == 0 && __builtin_cpu_supports("x86-64-v4") && __builtin_cpu_supports("avx512vnni"))
        return multiply_tile_vnni;
#endif
    return multiply_tile;
}

INLINE size_t get_row_index(const uint32_t *order, size_t position) { return order ? order[position] : position; }

/* Fill [row - start][column] for the columns below `voter_count`; with an `order`, at least those up to the row.
 * A tile that extends past the last row repeats that row. */
static void multiply_range(const int16_t *left, const int16_t *right, size_t width, PairRange range,
                           int32_t *products) {
    TileKernel *multiply = select_tile_kernel(width);
    size_t column_count = range.voter_count, panel_size = TILE_SIZE * MAX(PANEL_SIZE / TILE_SIZE / MAX(width, 1), 1);
    for (size_t panel = 0; panel < column_count; panel += panel_size)
        for (size_t row = range.start; row < range.stop; row += TILE_SIZE) {
            size_t stop = MIN(MIN(panel + panel_size, column_count), range.order ? row + TILE_SIZE : SIZE_MAX);
            for (size_t column = panel; column < stop; column += TILE_SIZE) {
                const int16_t *left_rows[TILE_SIZE], *right_rows[TILE_SIZE];
                for (size_t i = 0; i < TILE_SIZE; i++) {
                    left_rows[i] = left + get_row_index(range.order, MIN(row + i, range.stop - 1)) * width;
                    right_rows[i] = right + get_row_index(range.order, MIN(column + i, column_count - 1)) * width;
                }
                int32_t sums[TILE_SIZE][TILE_SIZE];
                multiply(left_rows, right_rows, width, sums);
                for (size_t i = 0; i < MIN(range.stop - row, TILE_SIZE); i++) {
                    int32_t *target = products + (row - range.start + i) * column_count + column;
                    if (column_count - column >= TILE_SIZE)
                        memcpy(target, sums[i], sizeof sums[i]);
                    else
                        memcpy(target, sums[i], (column_count - column) * sizeof *target);
                }
            }
        }
}

void multiply_rows(const int16_t *left, size_t left_count, const int16_t *right, size_t right_count, size_t width,
                   int32_t *products) {
    multiply_range(left, right, width, (PairRange){NULL, right_count, 0, left_count}, products);
}

INLINE int32_t round_cosine(double cosine) { return (int32_t)(cosine * COSINE_UNIT + 0x1.8p52 - 0x1.8p52); }

INLINE double compute_cosine(int32_t product, double unit, double norm) { return norm > 0 ? product * unit / norm : 0; }

/* Write [left][right] to `cosines`, or else in units of 1 / COSINE_UNIT to `rounded_cosines`. A zero row has 0. */
DISPATCHED Status compare_rows(Rows left, Rows right, size_t width, double *cosines, int16_t *rounded_cosines) {
    int32_t *products = malloc((left.count * right.count + 1) * sizeof *products);
    if (!products) return STATUS_NO_MEMORY;
    multiply_rows(left.rows, left.count, right.rows, right.count, width, products);
    for (size_t i = 0; i < left.count; i++) {
        double unit = left.units[i], norm = left.norms[i];
        for (size_t j = 0; j < right.count; j++) {
            size_t cell = i * right.count + j;
            double cosine = compute_cosine(products[cell], unit * right.units[j], norm * right.norms[j]);
            if (cosines)
                cosines[cell] = cosine;
            else
                rounded_cosines[cell] = (int16_t)round_cosine(cosine);
        }
    }
    free(products);
    return STATUS_OK;
}

/* Write doubles, or else for each rounded cosine the byte of `code_table` at its 16 bits. */
DISPATCHED Status compare_pairs(Rows rows, size_t width, PairRange range, const uint8_t *code_table, void *cosines) {
    size_t voter_count = range.voter_count, product_count = (range.stop - range.start) * voter_count;
    double *units = malloc(2 * voter_count * sizeof(double) + product_count * sizeof(int32_t) + 1);
    if (!units) return STATUS_NO_MEMORY;
    double *norms = units + voter_count;
    int32_t *products = (int32_t *)(norms + voter_count);
    for (size_t j = 0; j < voter_count; j++) units[j] = rows.units[range.order[j]];
    for (size_t j = 0; j < voter_count; j++) norms[j] = rows.norms[range.order[j]];
    multiply_range(rows.rows, rows.rows, width, range, products);
    for (size_t row = range.start; row < range.stop; row++, products += voter_count) {
        size_t first = count_pairs(row, voter_count), count = MIN(row + 1, voter_count);
        double unit = rows.units[range.order[row]], norm = rows.norms[range.order[row]];
        for (size_t j = 0; j < count; j++) {
            double cosine = compute_cosine(products[j], unit * units[j], norm * norms[j]);
            if (code_table)
                products[j] = round_cosine(cosine);
            else
                ((double *)cosines)[first + j] = cosine;
        }
        for (size_t j = 0; code_table && j < count; j++)
            ((uint8_t *)cosines)[first + j] = code_table[(uint16_t)products[j]];
    }
    free(units);
    return STATUS_OK;
}

/* Add to each pair's sum the level of its code, times the factors of its two rows. */
DISPATCHED void add_pairs(const uint8_t *codes, const float *levels, const float *factors, size_t row_count,
                          size_t voter_count, float *restrict sums) {
    for (size_t row = 0, count; row < row_count; row++, codes += count, sums += count) {
        count = MIN(row + 1, voter_count);
        for (size_t j = 0; j < count; j++) sums[j] += levels[codes[j]] * factors[row] * factors[j];
    }
}

/* `rounded_cosines` are int16 at any alignment. */
DISPATCHED void add_cosines(const uint8_t *rounded_cosines, const float *left_factors, size_t left_count,
                            const float *right_factors, size_t right_count, float *restrict sums) {
    for (size_t i = 0; i < left_count; i++)
        for (size_t j = 0; j < right_count; j++) {
            int16_t cosine;
            memcpy(&cosine, rounded_cosines + (i * right_count + j) * sizeof cosine, sizeof cosine);
            sums[i * right_count + j] += (float)cosine * left_factors[i] * right_factors[j];
        }
}

/* Add each row times its coefficient to the row of `sums` that its group names. */
DISPATCHED void sum_rows(const int16_t *rows, const int32_t *coefficients, const uint32_t *groups, size_t count,
                         size_t width, int64_t *restrict sums) {
    for (size_t row = 0; row < count; row++)
        for (size_t i = 0; i < width; i++)
            sums[groups[row] * width + i] += (int64_t)coefficients[row] * rows[row * width + i];
}
