/* Reductions of dense arrays, with the bits of their definitions in aggregation/. */
#include "tables.h"

#include <math.h>

INLINE int get_bit_length(uint64_t value) { return value ? 64 - __builtin_clzll(value) : 0; }

INLINE uint64_t to_double_bits(double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

/* Sum [outer][term][inner] over the terms. Sums start at -0, which changes no first term. */
DISPATCHED void sum_in_order(const double *values, size_t outer_count, size_t term_count, size_t inner_count,
                             double *restrict sums) {
    for (size_t outer = 0; outer < outer_count; outer++, sums += inner_count) {
        if (inner_count == 1) {
            double sum = -0.0;
            for (size_t term = 0; term < term_count; term++) sum += *values++;
            *sums = sum;
            continue;
        }
        for (size_t i = 0; i < inner_count; i++) sums[i] = -0.0;
        for (size_t term = 0; term < term_count; term++, values += inner_count)
            for (size_t i = 0; i < inner_count; i++) sums[i] += values[i];
    }
}

/* Round float or double `values` to multiples of the one power of two that leaves the largest `bit_count` bits. */
DISPATCHED void round_values(const void *values, bool is_single, size_t count, int bit_count,
                             double *restrict rounded) {
    const float *singles = values;
    const double *doubles = values;
    uint64_t peak_bits = is_single ? to_double_bits(find_peak(singles, count)) : 0;
    for (size_t i = 0; !is_single && i < count; i++) peak_bits = MAX(peak_bits, to_double_bits(doubles[i]) << 1 >> 1);
    double peak;
    memcpy(&peak, &peak_bits, sizeof peak);
    int exponent = 0;
    if (isfinite(peak)) frexp(peak, &exponent);
    double shift = ldexp(0.75, exponent - bit_count + DBL_MANT_DIG); /* Its last bit is 2^(exponent - bit_count). */
    for (size_t i = 0; i < count; i++) rounded[i] = (is_single ? singles[i] : doubles[i]) + shift - shift;
}

/* The values are rounded as by round_operand in aggregation/matrices.py, so both sums are exact. */
DISPATCHED void measure_chunk(const float *values, Chunk chunk, double *absolute_sum, double *squared_norm) {
    float peak = find_peak(values + chunk.start, chunk.stop - chunk.start);
    *absolute_sum = *squared_norm = isfinite(peak) ? 0 : NAN;
    if (!isfinite(peak) || peak == 0) return;
    int exponent, bit_count = (DBL_MANT_DIG - get_bit_length(chunk.term_count - 1)) / 2;
    frexp(peak, &exponent);
    double unit = ldexp(1, exponent - bit_count), factor = 1 / unit;
    uint64_t magnitudes = 0, squares = 0;
    for (size_t i = chunk.start; i < chunk.stop; i++) {
        uint64_t magnitude = (uint32_t)to_double_bits(fabsf(values[i]) * factor + 0x1p52);
        magnitudes += magnitude;
        squares += magnitude * magnitude;
    }
    *absolute_sum = (double)magnitudes * unit;
    *squared_norm = (double)squares * unit * unit;
}

/* A key increases with its value, and has its column in its low bits. Sorted keys are nearly in stable order. */
DISPATCHED void encode_sort_keys(const double *values, size_t row_count, size_t width, uint64_t *keys) {
    uint64_t mask = ~UINT64_C(0) << get_bit_length(width - 1);
    for (size_t row = 0; row < row_count; row++, values += width, keys += width)
        for (size_t i = 0; i < width; i++) {
            uint64_t bits = to_double_bits(values[i] + 0.0);
            keys[i] = ((bits ^ (-(bits >> 63) | UINT64_C(1) << 63)) & mask) | i;
        }
}

/* Replace the sorted keys with the columns in stable order. Only values that differ in their last bits move. */
INLINE bool decode_order(const double *values, uint64_t *keys, size_t width) {
    uint64_t mask = ~(~UINT64_C(0) << get_bit_length(width - 1));
    for (size_t i = 0; i < width; i++) {
        size_t column = keys[i] & mask, position = i;
        if (column >= width) return false;
        for (; position && values[keys[position - 1]] > values[column]; position--) keys[position] = keys[position - 1];
        keys[position] = column;
    }
    return true;
}

/* Every sum adds from the lowest value to the highest. */
Status compute_trimmed_means(const double *values, const double *weights, uint64_t *sorted_keys, size_t row_count,
                             size_t width, double trimmed_share, double *means) {
    for (size_t row = 0; row < row_count; row++, values += width, weights += width, sorted_keys += width) {
        if (!decode_order(values, sorted_keys, width)) return STATUS_MALFORMED;
        double total = -0.0, upper_end = -0.0, numerator = -0.0, denominator = -0.0;
        for (size_t i = 0; i < width; i++) total += weights[sorted_keys[i]];
        double lowest = total * trimmed_share, highest = total * (1 - trimmed_share), previous_end = lowest;
        for (size_t i = 0; i < width; i++) {
            upper_end += weights[sorted_keys[i]];
            double end = MIN(MAX(upper_end, lowest), highest), weight = end - previous_end;
            numerator += values[sorted_keys[i]] * weight;
            denominator += weight;
            previous_end = end;
        }
        means[row] = denominator > 0 ? numerator / denominator : 0;
    }
    return STATUS_OK;
}
