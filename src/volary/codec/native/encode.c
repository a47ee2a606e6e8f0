/* Quantization and bit packing of selected entries. */
#include "codec.h"

#define MAX_STEP (OCTAVE / 2)

typedef struct {
    uint8_t *position;
    uint64_t pending;
    uint32_t pending_count;
} Writer;

/* Append up to 56 bits. Overwrites the 8 bytes at `position`. */
INLINE void write_field(Writer *writer, uint64_t field, uint32_t width) {
    writer->pending |= field << writer->pending_count;
    writer->pending_count += width;
    memcpy(writer->position, &writer->pending, sizeof writer->pending);
    writer->position += writer->pending_count / 8;
    writer->pending >>= writer->pending_count & ~7u;
    writer->pending_count %= 8;
}

INLINE void pad_to_byte(Writer *writer) { write_field(writer, 0, -writer->pending_count % 8); }

/* floor(log2(gap + 2^order)), read from the float exponent so that loops vectorize without AVX-512. */
INLINE uint32_t get_suffix_width(uint32_t gap, uint32_t order) {
    return to_bits((float)(int32_t)(gap + (1u << order))) / OCTAVE - 127;
}

/* Return the Exp-Golomb order that gives the fewest bits, and the number of zeros in its prefixes. */
INLINE uint32_t choose_order(const uint32_t *gaps, uint32_t count, uint32_t *zero_count) {
    uint32_t best_order = 0, best_bit_count = UINT32_MAX;
    for (uint32_t order = 0; order <= MAX_SUFFIX_WIDTH && count * order < best_bit_count; order++) {
        uint32_t zeros = 0;
        for (size_t i = 0; i < count; i++) zeros += get_suffix_width(gaps[i], order) - order;
        if (2 * zeros + count * order < best_bit_count) {
            best_bit_count = 2 * zeros + count * order;
            best_order = order;
            *zero_count = zeros;
        }
    }
    return best_order;
}

/* Return the ratio, in magnitude bits, that the levels of a `width`-bit code can span. */
INLINE uint32_t get_max_range(uint32_t width) { return ((1u << (width - 1)) - 1) * MAX_STEP; }

INLINE void choose_levels(Block *block, const float *values, uint32_t min_width) {
    uint32_t bottom = block->top, width = min_width;
    for (size_t i = 0; i < block->count; i++) bottom = MIN(bottom, get_magnitude(values[i]));
    uint32_t range = block->top - bottom;
    while (width < MAX_RANGE_WIDTH && range > get_max_range(width)) width++;
    block->value_width = width;
    block->step = range / ((1u << (width - 1)) - 1);
}

/* Fill `entries` with the gap before, and the value of, each entry that is within `max_range` of the largest. */
INLINE void collect_entries(Block *block, const uint32_t *indices, const float *values, size_t count,
                            uint32_t next_index, uint32_t max_range, Entries *entries) {
    uint32_t largest = 0, kept_count = 0;
    for (size_t i = 0; i < count; i++) largest = MAX(largest, get_magnitude(values[i]));
    block->top = MIN(largest, MAX_MAGNITUDE) >> TOP_SHIFT << TOP_SHIFT;
    uint32_t cutoff = block->top > MIN_MAGNITUDE + max_range ? block->top - max_range : MIN_MAGNITUDE;
    for (size_t i = 0; i < count; i++) {
        if (get_magnitude(values[i]) < cutoff) continue;
        entries->offsets[kept_count] = (indices[i] - next_index) % BLOCK_SIZE;
        entries->values[kept_count++] = values[i];
        next_index = indices[i] + 1;
    }
    block->count = kept_count;
}

INLINE void write_block(Writer *writer, Block block, const Entries *entries) {
    const uint32_t *gaps = entries->offsets;
    uint32_t zero_count = 0, order = choose_order(gaps, block.count, &zero_count);
    write_field(writer, block.index | (uint64_t)block.count << 16 | (uint64_t)(uint16_t)zero_count << 32, 48);
    write_field(writer, order | (block.value_width - 1) << 4, 8);
    write_field(writer, block.top >> TOP_SHIFT | (uint64_t)block.step << 24, 48);
    for (size_t i = 0; i < block.count; i++) {
        uint32_t zeros = get_suffix_width(gaps[i], order) - order;
        write_field(writer, 1u << zeros, zeros + 1);
    }
    pad_to_byte(writer);
    for (size_t i = 0; i < block.count; i++) {
        uint32_t width = get_suffix_width(gaps[i], order);
        write_field(writer, gaps[i] + (1u << order) - (1u << width), width);
    }
    pad_to_byte(writer);
    uint32_t max_level = (1u << (block.value_width - 1)) - 1, step = MAX(block.step, 1);
    for (size_t i = 0; i < block.count; i++) {
        uint32_t distance = block.top - MIN(get_magnitude(entries->values[i]), block.top);
        uint32_t level = MIN((distance + step / 2) / step, max_level);
        write_field(writer, level << 1 | to_bits(entries->values[i]) >> 31, block.value_width);
    }
    pad_to_byte(writer);
}

size_t get_max_body_size(size_t entry_count, size_t block_count) {
    size_t entry_size = count_bytes(2 * MAX_SUFFIX_WIDTH + 1 + MAX_VALUE_WIDTH);
    return entry_count * entry_size + block_count * (BLOCK_HEADER_SIZE + 3) + TRAILER_SIZE + sizeof(uint64_t);
}

/* Write the blocks and the trailer. `indices` increase strictly, and `output` holds get_max_body_size bytes. */
DISPATCHED Status encode_body(const uint32_t *indices, const float *values, size_t count, BlockLayout layout,
                              Precision precision, Entries *entries, uint8_t *output, size_t *size) {
    Writer writer = {output, 0, 0};
    uint64_t entry_count = 0;
    size_t start = 0, stop = 0;
    for (Block block = {0}; block.index < layout.count; block.index++, start = stop) {
        while (stop < count && indices[stop] < layout.offsets[block.index + 1]) stop++;
        if (stop - start > BLOCK_SIZE) return STATUS_MALFORMED;
        collect_entries(&block, indices + start, values + start, stop - start, layout.offsets[block.index],
                        get_max_range(precision.range_width), entries);
        if (!block.count) continue;
        choose_levels(&block, entries->values, precision.min_width);
        write_block(&writer, block, entries);
        entry_count += block.count;
    }
    memcpy(writer.position, &entry_count, TRAILER_SIZE);
    *size = (size_t)(writer.position - output) + TRAILER_SIZE;
    return stop == count ? STATUS_OK : STATUS_MALFORMED;
}
