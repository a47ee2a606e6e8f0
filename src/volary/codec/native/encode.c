/* Quantization and bit packing of selected entries. */
#include "codec.h"

#define MAX_STEP (OCTAVE / 2)
enum { FIELDS_PER_WRITE = 3, CHUNK_SIZE = 384 /* fields that stay in the L1 cache */ };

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

typedef struct {
    uint32_t values[CHUNK_SIZE + FIELDS_PER_WRITE], widths[CHUNK_SIZE + FIELDS_PER_WRITE]; /* at most 16 bits */
} Fields;

/* Each write waits for the previous one, so it takes several fields. */
INLINE void write_fields(Writer *writer, Fields *fields, size_t count) {
    for (size_t i = count; i < count + FIELDS_PER_WRITE; i++) fields->values[i] = fields->widths[i] = 0;
    for (size_t i = 0; i < count; i += FIELDS_PER_WRITE) {
        const uint32_t *values = fields->values + i, *widths = fields->widths + i;
        uint64_t field = values[0] | (values[1] | (uint64_t)values[2] << widths[1]) << widths[0];
        write_field(writer, field, widths[0] + widths[1] + widths[2]);
    }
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
    uint32_t largest = 0, smallest = UINT32_MAX, kept_count = 0;
    for (size_t i = 0; i < count; i++) smallest = MIN(smallest, get_magnitude(values[i]));
    for (size_t i = 0; i < count; i++) largest = MAX(largest, get_magnitude(values[i]));
    block->top = MIN(largest, MAX_MAGNITUDE) >> TOP_SHIFT << TOP_SHIFT;
    uint32_t cutoff = block->top > MIN_MAGNITUDE + max_range ? block->top - max_range : MIN_MAGNITUDE;
    if (count && smallest >= cutoff) {
        entries->offsets[0] = (indices[0] - next_index) % BLOCK_SIZE;
        for (size_t i = 1; i < count; i++) entries->offsets[i] = (indices[i] - indices[i - 1] - 1) % BLOCK_SIZE;
        memcpy(entries->values, values, count * sizeof *values);
        block->count = (uint32_t)count;
        return;
    }
    for (size_t i = 0; i < count; i++) {
        if (get_magnitude(values[i]) < cutoff) continue;
        entries->offsets[kept_count] = (indices[i] - next_index) % BLOCK_SIZE;
        entries->values[kept_count++] = values[i];
        next_index = indices[i] + 1;
    }
    block->count = kept_count;
}

INLINE size_t measure_block(Block block, const Entries *entries) {
    uint32_t zero_count = 0, order = choose_order(entries->offsets, block.count, &zero_count);
    return BLOCK_HEADER_SIZE + count_bytes(block.count + zero_count) + count_bytes(zero_count + block.count * order) +
           count_bytes(block.count * block.value_width);
}

typedef enum { PREFIXES, SUFFIXES, CODES } Stream;

/* A quotient of 31-bit integers is exact in double precision, and that division vectorizes. */
INLINE void write_stream(Writer *writer, Stream stream, Block block, const Entries *entries) {
    uint32_t max_level = (1u << (block.value_width - 1)) - 1, step = MAX(block.step, 1);
    Fields fields;
    for (size_t start = 0; start < block.count; start += CHUNK_SIZE) {
        size_t count = MIN(block.count - start, CHUNK_SIZE);
        for (size_t i = 0; i < count; i++) {
            uint32_t gap = entries->offsets[start + i], width = get_suffix_width(gap, block.order);
            float value = entries->values[start + i];
            if (stream == PREFIXES) {
                fields.values[i] = 1u << (width - block.order);
                fields.widths[i] = width - block.order + 1;
            } else if (stream == SUFFIXES) {
                fields.values[i] = gap + (1u << block.order) - (1u << width);
                fields.widths[i] = width;
            } else {
                uint32_t distance = block.top - MIN(get_magnitude(value), block.top);
                uint32_t level = (uint32_t)(int32_t)((double)(int32_t)(distance + step / 2) / step);
                fields.values[i] = MIN(level, max_level) << 1 | to_bits(value) >> 31;
                fields.widths[i] = block.value_width;
            }
        }
        write_fields(writer, &fields, count);
    }
    pad_to_byte(writer);
}

INLINE void write_block(Writer *writer, Block block, const Entries *entries) {
    uint32_t zero_count = 0;
    block.order = choose_order(entries->offsets, block.count, &zero_count);
    write_field(writer, block.index | (uint64_t)block.count << 16 | (uint64_t)(uint16_t)zero_count << 32, 48);
    write_field(writer, block.order | (block.value_width - 1) << 4, 8);
    write_field(writer, block.top >> TOP_SHIFT | (uint64_t)block.step << 24, 48);
    write_stream(writer, PREFIXES, block, entries);
    write_stream(writer, SUFFIXES, block, entries);
    write_stream(writer, CODES, block, entries);
}

/* Return the first position from `start` on whose index reaches `limit`. */
INLINE size_t find_position(const uint32_t *indices, size_t start, size_t stop, uint32_t limit) {
    while (stop - start >= 64 && indices[start + 63] < limit) start += 64;
    while (start < stop && indices[start] < limit) start++;
    return start;
}

size_t get_max_body_size(size_t entry_count, size_t block_count) {
    size_t entry_size = count_bytes(2 * MAX_SUFFIX_WIDTH + 1 + MAX_VALUE_WIDTH);
    return entry_count * entry_size + block_count * (BLOCK_HEADER_SIZE + 3) + TRAILER_SIZE + sizeof(uint64_t);
}

/* Write the blocks and the trailer. `indices` increase strictly, and `output` holds get_max_body_size bytes.
 * If `output` is NULL, only `*size` is computed. */
DISPATCHED Status encode_body(const uint32_t *indices, const float *values, size_t count, BlockLayout layout,
                              Precision precision, Entries *entries, uint8_t *output, size_t *size) {
    Writer writer = {output, 0, 0};
    uint64_t entry_count = 0;
    size_t start = 0, stop = 0, measured_size = 0;
    for (Block block = {0}; block.index < layout.count; block.index++, start = stop) {
        stop = find_position(indices, start, count, layout.offsets[block.index + 1]);
        if (stop - start > BLOCK_SIZE) return STATUS_MALFORMED;
        collect_entries(&block, indices + start, values + start, stop - start, layout.offsets[block.index],
                        get_max_range(precision.range_width), entries);
        if (!block.count) continue;
        choose_levels(&block, entries->values, precision.min_width);
        if (output)
            write_block(&writer, block, entries);
        else
            measured_size += measure_block(block, entries);
        entry_count += block.count;
    }
    if (output) memcpy(writer.position, &entry_count, TRAILER_SIZE);
    *size = (output ? (size_t)(writer.position - output) : measured_size) + TRAILER_SIZE;
    return stop == count ? STATUS_OK : STATUS_MALFORMED;
}
