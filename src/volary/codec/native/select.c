/* Exact streaming selection of the largest magnitudes. Ties go to the lower index. */
#include "codec.h"

enum { TILE_SIZE = 1024, RADIX_BITS = 11 };

/* Return the `*rank`-th largest magnitude, and leave in `*rank` how many entries of that magnitude are selected. */
INLINE uint32_t find_cutoff(const float *values, size_t count, size_t *rank) {
    uint32_t cutoff = 0, known_mask = 0, digit_mask = (1u << RADIX_BITS) - 1;
    for (int shift = 31 - RADIX_BITS; known_mask != UINT32_MAX; shift = MAX(shift - RADIX_BITS, 0)) {
        uint32_t histogram[1 << RADIX_BITS] = {0}, digit = digit_mask;
        for (size_t i = 0; i < count; i++) {
            uint32_t magnitude = get_magnitude(values[i]);
            if (shift) /* Many values match, so a branch would be mispredicted. */
                histogram[magnitude >> shift & digit_mask] += (magnitude & known_mask) == cutoff;
            else if ((magnitude & known_mask) == cutoff)
                histogram[magnitude & digit_mask]++;
        }
        for (; digit && histogram[digit] < *rank; digit--) *rank -= histogram[digit];
        cutoff |= digit << shift;
        known_mask = UINT32_MAX << shift;
    }
    return cutoff;
}

DISPATCHED void retain_largest(Selection *selection) {
    if (selection->count <= selection->limit) return;
    uint32_t *indices = selection->indices;
    float *values = selection->values;
    size_t tie_count = selection->limit, count = selection->count, kept_count = 0;
    uint32_t cutoff = find_cutoff(values, count, &tie_count);
    for (size_t i = 0; i < count; i++) {
        uint32_t magnitude = get_magnitude(values[i]);
        indices[kept_count] = indices[i];
        values[kept_count] = values[i];
        kept_count += magnitude > cutoff;
        if (__builtin_expect(magnitude == cutoff && tie_count, 0)) kept_count++, tie_count--;
    }
    selection->count = MIN(kept_count, selection->limit);
    selection->threshold = cutoff + 1;
}

INLINE float evaluate_source(Source source, size_t index) {
    float decayed = source.decay * source.residual[index];
    return source.parameters ? decayed + (source.parameters[index] - source.base[index]) : decayed;
}

/* Pack 64 bytes that are each 0 or 1 into 64 bits. */
INLINE uint64_t pack_flags(const uint8_t *flags) {
    uint64_t mask = 0;
    for (int i = 0; i < 64; i += 8) mask |= (load_word(flags + i) * UINT64_C(0x0102040810204080) >> 56) << i;
    return mask;
}

DISPATCHED Status select_entries(Selection *selection, Source source, uint32_t first_index) {
    for (size_t start = 0; start < source.size; start += TILE_SIZE) {
        size_t size = MIN(source.size - start, TILE_SIZE);
        if (selection->count + size > selection->capacity) retain_largest(selection);
        if (selection->count + size > selection->capacity) return STATUS_NO_MEMORY;
        float tile[TILE_SIZE];
        uint8_t flags[TILE_SIZE];
        uint32_t threshold = selection->threshold, largest = 0;
        for (size_t i = 0; i < size; i++) {
            tile[i] = evaluate_source(source, start + i);
            flags[i] = get_magnitude(tile[i]) >= threshold;
            largest = MAX(largest, get_magnitude(tile[i]));
        }
        if (largest >= INFINITE_MAGNITUDE) return STATUS_NOT_FINITE;
        if (largest < threshold) continue;
        memset(flags + size, 0, TILE_SIZE - size);
        size_t count = selection->count;
        for (size_t group = 0; group < size; group += 64)
            for (uint64_t mask = pack_flags(flags + group); mask; mask &= mask - 1, count++) {
                size_t i = group + (size_t)__builtin_ctzll(mask);
                selection->indices[count] = first_index + (uint32_t)(start + i);
                selection->values[count] = tile[i];
            }
        selection->count = count;
    }
    return STATUS_OK;
}

/* Neighbouring values count in separate histograms, so that runs of one bin do not wait for each other's stores. */
DISPATCHED void count_magnitudes(const float *values, size_t count, uint32_t *histogram) {
    enum { LANE_COUNT = 8, BIN_WIDTH = SIGN_BIT / BIN_COUNT };
    uint32_t lanes[BIN_COUNT][LANE_COUNT] = {{0}};
#pragma GCC unroll 8
    for (size_t i = 0; i < count; i++) lanes[get_magnitude(values[i]) / BIN_WIDTH][i % LANE_COUNT]++;
    for (size_t bin = MIN_MAGNITUDE / BIN_WIDTH; bin < BIN_COUNT; bin++)
        for (size_t lane = 0; lane < LANE_COUNT; lane++) histogram[bin] += lanes[bin][lane];
}

/* Magnitudes that no payload can carry become zero, so that decay never produces subnormal numbers. */
DISPATCHED void update_residual(Source source) {
    for (size_t i = 0; i < source.size; i++) {
        float value = evaluate_source(source, i);
        source.residual[i] = to_float(get_magnitude(value) < MIN_MAGNITUDE ? 0 : to_bits(value));
    }
}
