/* All dot products between two sets of sketch rows. Compilers turn the inner loop into 16-bit multiply-adds. */
#include "batch.h"

enum { TILE_SIZE = 4, PANEL_SIZE = 16 /* rows of `right` that stay in the L2 cache */ };

INLINE void multiply_tile(const int16_t *left[TILE_SIZE], const int16_t *right[TILE_SIZE], size_t width,
                          int32_t sums[TILE_SIZE][TILE_SIZE]) {
    for (size_t k = 0; k < width; k++)
#pragma GCC unroll 4
        for (int i = 0; i < TILE_SIZE; i++)
#pragma GCC unroll 4
            for (int j = 0; j < TILE_SIZE; j++) sums[i][j] += left[i][k] * right[j][k];
}

/* A tile that extends past the last row repeats that row. */
DISPATCHED void multiply_rows(const int16_t *left, size_t left_count, const int16_t *right, size_t right_count,
                              size_t width, int32_t *products) {
    for (size_t panel = 0; panel < right_count; panel += PANEL_SIZE)
        for (size_t row = 0; row < left_count; row += TILE_SIZE)
            for (size_t column = panel; column < MIN(panel + PANEL_SIZE, right_count); column += TILE_SIZE) {
                const int16_t *left_rows[TILE_SIZE], *right_rows[TILE_SIZE];
                for (size_t i = 0; i < TILE_SIZE; i++) {
                    left_rows[i] = left + MIN(row + i, left_count - 1) * width;
                    right_rows[i] = right + MIN(column + i, right_count - 1) * width;
                }
                int32_t sums[TILE_SIZE][TILE_SIZE] = {{0}};
                multiply_tile(left_rows, right_rows, width, sums);
                for (size_t i = 0; i < MIN(left_count - row, TILE_SIZE); i++)
                    for (size_t j = 0; j < MIN(right_count - column, TILE_SIZE); j++)
                        products[(row + i) * right_count + column + j] = sums[i][j];
            }
}
