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
    block->payload_end = reader->end + TRAILER_SIZE;
    reader->min_block_index = block->index + 1;
    return STATUS_OK;
}

/* Return the number of blocks, or -1 if a block header or the trailer is invalid. The bit streams are not read. */
int list_blocks(const uint8_t *payload, size_t size, BlockLayout layout, BlockExtent *extents) {
    if (size < HEADER_SIZE + TRAILER_SIZE || size > UINT32_MAX) return -1;
    Reader reader = open_payload(payload, size);
    uint64_t entry_count = 0;
    int block_count = 0;
    for (Block block; reader.position < reader.end; entry_count += block.count) {
        uint32_t start = (uint32_t)(reader.position - payload);
        if (read_block(&reader, layout, &block)) return -1;
        extents[block_count++] = (BlockExtent){block.index, start, (uint32_t)(block.end - payload), block.count};
    }
    return entry_count == load_word(reader.end) ? block_count : -1;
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

/* A prefix stream with too few ones reads at most `count` bits past the suffixes, which is within the value stream. */
static Status decode_offsets_scalar(const Block *block, uint32_t *restrict offsets) {
    uint32_t count = 0, prefix_bit = 0, suffix_bit = 0, offset = UINT32_MAX;
    Block local = *block;
    for (uint32_t first_bit = 0; first_bit < local.prefix_bit_count; first_bit += 64)
        for (uint64_t word = load_prefix_word(&local, first_bit); word; word &= word - 1) {
            uint32_t last_bit = first_bit + (uint32_t)__builtin_ctzll(word),
                     width = last_bit - prefix_bit + local.order;
            if (width > MAX_SUFFIX_WIDTH || count == local.count) return STATUS_MALFORMED;
            offset += load_field(local.suffixes, suffix_bit, width) + (1u << width) - (1u << local.order) + 1;
            offsets[count++] = offset;
            prefix_bit = last_bit + 1;
            suffix_bit += width;
        }
    bool is_complete = count == local.count && prefix_bit == local.prefix_bit_count;
    return is_complete && offset < local.length ? STATUS_OK : STATUS_MALFORMED;
}

static void decode_values_scalar(const Block *block, float *restrict values) {
    for (uint32_t i = 0; i < block->count; i++) {
        uint32_t code = load_field(block->codes, i * block->value_width, block->value_width);
        values[i] = to_float((block->top - (code >> 1) * block->step) | code << 31);
    }
}

Status (*decode_offsets)(const Block *block, uint32_t *offsets) = decode_offsets_scalar;
void (*decode_values)(const Block *block, float *values) = decode_values_scalar;

#if VECTOR_WIDTH >= 256
#include "decode_avx2.h"
#endif
#if VECTOR_WIDTH >= 512
#include "decode_avx512.h"
#endif

void select_decoder(void) {
#if VECTOR_WIDTH >= 512
    if (__builtin_cpu_supports("x86-64-v4") && __builtin_cpu_supports("avx512vbmi") &&
        __builtin_cpu_supports("avx512vbmi2")) {
        decode_offsets = decode_offsets_avx512;
        decode_values = decode_values_avx512;
        return;
    }
#endif
#if VECTOR_WIDTH >= 256
    if (__builtin_cpu_supports("x86-64-v3")) {
        fill_bit_ends();
        decode_offsets = decode_offsets_avx2;
        decode_values = decode_values_avx2;
    }
#endif
}

/* `top` must occur in the block. The kernels derive their fixed-point units from it, so an inflated `top` would round
 * the block's norm, and the other updates' terms in the merge, to zero. */
DISPATCHED Status decode_entries(const Block *block, Entries *entries) {
    Status status = decode_offsets(block, entries->offsets);
    if (status) return status;
    decode_values(block, entries->values);
    uint32_t largest = 0;
    for (size_t i = 0; i < block->count; i++) largest = MAX(largest, get_magnitude(entries->values[i]));
    return largest == block->top ? STATUS_OK : STATUS_MALFORMED;
}

Status read_entries(Reader *reader, BlockLayout layout, Block *block, Entries *entries) {
    Status status = read_block(reader, layout, block);
    return status ? status : decode_entries(block, entries);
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
        for (size_t i = 0, block_count = block.count; i < block_count; i++)
            indices[i] = first_index + entries->offsets[i];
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
