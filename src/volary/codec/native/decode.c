/* Block parsing and decoding. Gaps make duplicate and unordered indices unrepresentable. */
#include "codec.h"

Reader open_payload(const uint8_t *payload, size_t size) {
    if (size < HEADER_SIZE + TRAILER_SIZE) return (Reader){payload, payload, 0};
    return (Reader){payload + HEADER_SIZE, payload + size - TRAILER_SIZE, 0};
}

Status read_block(Reader *reader, BlockLayout layout, Block *block) {
    size_t available = (size_t)(reader->end - reader->position);
    if (available < BLOCK_HEADER_SIZE) return STATUS_MALFORMED;
    uint64_t geometry = load_word(reader->position), magnitudes = load_word(reader->position + 7);
    uint32_t count = (uint16_t)(geometry >> 16), zero_count = (uint16_t)(geometry >> 32);
    block->index = (uint16_t)geometry;
    block->count = count;
    block->prefix_bit_count = count + zero_count;
    block->order = geometry >> 48 & 15;
    block->value_width = (geometry >> 52 & 15) + 1;
    block->top = (uint32_t)(magnitudes & 0xffffff) << TOP_SHIFT;
    block->step = magnitudes >> 24 & 0xffffff;
    if (block->index < reader->min_block_index || block->index >= layout.count) return STATUS_MALFORMED;
    block->length = layout.offsets[block->index + 1] - layout.offsets[block->index];
    if (count == 0 || count + zero_count > block->length || block->length > BLOCK_SIZE) return STATUS_MALFORMED;

    size_t prefix_size = count_bytes(block->prefix_bit_count);
    size_t suffix_size = count_bytes(zero_count + count * block->order);
    size_t size = BLOCK_HEADER_SIZE + prefix_size + suffix_size + count_bytes(count * block->value_width);
    if (size > available) return STATUS_MALFORMED;
    if (block->top >= INFINITE_MAGNITUDE) return STATUS_NOT_FINITE;
    uint64_t range = (uint64_t)block->step * ((1u << (block->value_width - 1)) - 1);
    if (block->top > MAX_MAGNITUDE || block->top < MIN_MAGNITUDE + range) return STATUS_MALFORMED;

    block->prefixes = reader->position + BLOCK_HEADER_SIZE;
    block->suffixes = block->prefixes + prefix_size;
    block->codes = block->suffixes + suffix_size;
    block->end = reader->position += size;
    reader->min_block_index = block->index + 1;
    return STATUS_OK;
}

/* Return the 64 prefix bits from `first_bit`, without the bits that follow the stream. */
INLINE uint64_t load_prefix_word(const Block *block, uint32_t first_bit) {
    uint64_t word = load_word(block->prefixes + first_bit / 8);
    uint32_t remaining = block->prefix_bit_count - first_bit;
    return remaining < 64 ? word & ((UINT64_C(1) << remaining) - 1) : word;
}

INLINE uint32_t load_field(const uint8_t *stream, uint32_t first_bit, uint32_t width) {
    return (uint32_t)(load_word(stream + first_bit / 8) >> first_bit % 8) & ((1u << width) - 1);
}

DISPATCHED static Status decode_offsets_scalar(const Block *block, uint32_t *restrict offsets) {
    uint32_t count = 0;
    for (uint32_t first_bit = 0; first_bit < block->prefix_bit_count; first_bit += 64) {
        uint64_t word = load_prefix_word(block, first_bit);
        uint32_t next_count = count + (uint32_t)__builtin_popcountll(word);
        /* Groups of 8 make the loop count predictable. The surplus writes fall within VECTOR_SLACK. */
        for (uint32_t *group = offsets + count; group < offsets + next_count; group += 8)
            for (int lane = 0; lane < 8; lane++, word &= word - 1)
                group[lane] = first_bit + 1 + (uint32_t)__builtin_ctzll(word | UINT64_C(1) << 63);
        count = next_count;
    }
    if (count != block->count || offsets[count - 1] != block->prefix_bit_count) return STATUS_MALFORMED;

    const uint8_t *suffixes = block->suffixes;
    uint32_t order = block->order, bias = (1u << order) - 1, prefix_bit = 0, suffix_bit = 0, offset = UINT32_MAX;
    for (uint32_t i = 0; i < count; i++) {
        uint32_t width = offsets[i] - prefix_bit + order - 1;
        if (width > MAX_SUFFIX_WIDTH) return STATUS_MALFORMED;
        prefix_bit = offsets[i];
        offset += load_field(suffixes, suffix_bit, width) + (1u << width) - bias;
        suffix_bit += width;
        offsets[i] = offset;
    }
    return offset < block->length ? STATUS_OK : STATUS_MALFORMED;
}

DISPATCHED static void decode_values_scalar(const Block *block, float *restrict values) {
    const uint8_t *codes = block->codes;
    uint32_t width = block->value_width, top = block->top, step = block->step, count = block->count;
    uint32_t mask = (1u << width) - 1, i = 0;
    if (width <= 8)
        for (; i < count; i += 8) {
            uint64_t word = load_word(codes + i / 8 * width);
            for (uint32_t lane = 0; lane < 8; lane++, word >>= width) values[i + lane] = to_float(word & mask);
        }
    for (; i < count; i++) values[i] = to_float(load_field(codes, i * width, width));
    for (i = 0; i < count; i++) {
        uint32_t code = to_bits(values[i]);
        values[i] = to_float((top - (code >> 1) * step) | code << 31);
    }
}

#if HAS_DISPATCH
#include "decode_avx512.h"
static bool has_avx512;

void select_decoder(void) {
    has_avx512 = __builtin_cpu_supports("x86-64-v4") && __builtin_cpu_supports("avx512vbmi") &&
                 __builtin_cpu_supports("avx512vbmi2");
}
#else
void select_decoder(void) {}
#endif

Status decode_offsets(const Block *block, uint32_t *offsets) {
#if HAS_DISPATCH
    if (has_avx512) return decode_offsets_avx512(block, offsets);
#endif
    return decode_offsets_scalar(block, offsets);
}

void decode_values(const Block *block, float *values) {
#if HAS_DISPATCH
    if (has_avx512) {
        decode_values_avx512(block, values);
        return;
    }
#endif
    decode_values_scalar(block, values);
}

/* `top` must occur in the block. The kernels derive their fixed-point units from it, so an inflated `top` would round
 * the block's norm, and the other updates' terms in the merge, to zero. */
DISPATCHED Status read_entries(Reader *reader, BlockLayout layout, Block *block, Entries *entries) {
    Status status = read_block(reader, layout, block);
    if (status || (status = decode_offsets(block, entries->offsets))) return status;
    decode_values(block, entries->values);
    uint32_t largest = 0;
    for (size_t i = 0; i < block->count; i++) largest = MAX(largest, get_magnitude(entries->values[i]));
    return largest == block->top ? STATUS_OK : STATUS_MALFORMED;
}

Status check_payload(Reader reader, BlockLayout layout, Entries *entries, uint64_t *entry_count) {
    *entry_count = 0;
    for (Block block; reader.position < reader.end; *entry_count += block.count) {
        Status status = read_entries(&reader, layout, &block, entries);
        if (status) return status;
    }
    return STATUS_OK;
}

DISPATCHED Status decode_payload(Reader reader, BlockLayout layout, Entries *entries, uint32_t *indices, float *values,
                                 size_t count) {
    for (Block block; reader.position < reader.end; count -= block.count) {
        if (read_entries(&reader, layout, &block, entries) || block.count > count) return STATUS_MALFORMED;
        uint32_t first_index = layout.offsets[block.index];
        for (size_t i = 0, block_count = block.count; i < block_count; i++) indices[i] = first_index + entries->offsets[i];
        memcpy(values, entries->values, block.count * sizeof *values);
        indices += block.count;
        values += block.count;
    }
    return count ? STATUS_MALFORMED : STATUS_OK;
}

Status add_payload(Reader reader, BlockLayout layout, Entries *entries, float *model, float sign) {
    for (Block block; reader.position < reader.end;) {
        if (read_entries(&reader, layout, &block, entries)) return STATUS_MALFORMED;
        float *target = model + layout.offsets[block.index];
        for (uint32_t i = 0; i < block.count; i++) target[entries->offsets[i]] += sign * entries->values[i];
    }
    return STATUS_OK;
}
