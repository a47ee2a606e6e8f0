/* AVX2 versions of the decoders in decode.c: 8 entries per iteration, same results and same refusals. */
#include <immintrin.h>

#define AVX2 __attribute__((target("avx2,bmi,bmi2,popcnt")))

/* For each byte, the position after each of its set bits. */
static uint16_t bit_ends[256][8];

static void fill_bit_ends(void) {
    for (unsigned byte = 0; byte < 256; byte++)
        for (unsigned bits = byte, i = 0; bits; bits &= bits - 1)
            bit_ends[byte][i++] = (uint16_t)__builtin_ctz(bits) + 1;
}

/* Return, in each lane, the bits from that lane's bit position within the 16 bytes at `bytes`.
 * At least 8 bytes precede `end`; if fewer than 16 do, all fields lie within the first 8. */
AVX2 INLINE __m256i extract_8_fields(const uint8_t *bytes, const uint8_t *end, __m256i first_bits) {
    __m256i window = __builtin_expect(end - bytes >= 16, 1)
                         ? _mm256_broadcastsi128_si256(_mm_loadu_si128((const void *)bytes))
                         : _mm256_set1_epi64x((long long)load_word(bytes));
    __m256i low_byte = _mm256_broadcastsi128_si256(_mm_set_epi32(0x0c0c0c0c, 0x08080808, 0x04040404, 0));
    __m256i first_bytes = _mm256_shuffle_epi8(_mm256_srli_epi32(first_bits, 3), low_byte);
    __m256i words = _mm256_shuffle_epi8(window, _mm256_add_epi32(first_bytes, _mm256_set1_epi32(0x03020100)));
    return _mm256_srlv_epi32(words, _mm256_and_si256(first_bits, _mm256_set1_epi32(7)));
}

AVX2 INLINE __m256i compute_8_prefix_sums(__m256i lanes) {
    lanes = _mm256_add_epi32(lanes, _mm256_slli_si256(lanes, 4));
    lanes = _mm256_add_epi32(lanes, _mm256_slli_si256(lanes, 8));
    __m256i totals = _mm256_shuffle_epi32(lanes, 0xff);
    return _mm256_add_epi32(lanes, _mm256_permute2x128_si256(totals, totals, 0x08));
}

AVX2 INLINE uint32_t find_prefix_ends_avx2(const Block *block, uint16_t *ends) {
    __m128i position = _mm_setzero_si128();
    size_t count = 0;
    ends[0] = 0;
    for (uint32_t first_bit = 0; first_bit < block->prefix_bit_count; first_bit += 64) {
        uint64_t word = load_prefix_word(block, first_bit);
#pragma GCC unroll 8
        for (int byte = 0; byte < 8; byte++, word >>= 8) {
            __m128i positions = _mm_add_epi16(position, _mm_loadu_si128((const void *)bit_ends[word & 255]));
            _mm_storeu_si128((void *)(ends + 1 + count), positions);
            count += (size_t)__builtin_popcountll(word & 255);
            position = _mm_add_epi16(position, _mm_set1_epi16(8));
        }
    }
    return (uint32_t)count;
}

AVX2 static Status decode_offsets_avx2(const Block *block, uint32_t *restrict offsets) {
    uint16_t ends[BLOCK_SIZE + VECTOR_SLACK];
    uint32_t count = find_prefix_ends_avx2(block, ends), order = block->order;
    if (count != block->count || ends[count] != block->prefix_bit_count) return STATUS_MALFORMED;
    /* Lanes past the last entry decode a prefix of one bit, whose suffix width is valid. */
    for (uint32_t i = 1; i < 8; i++) ends[count + i] = (uint16_t)(ends[count] + i);

    const uint8_t *suffixes = block->suffixes, *end = block->end + TRAILER_SIZE;
    __m256i one = _mm256_set1_epi32(1), bias = _mm256_set1_epi32((1 << order) - 1);
    __m256i width_bias = _mm256_set1_epi32((int)order - 1);
    __m256i lane_bits = _mm256_mullo_epi32(_mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7), width_bias);
    __m256i last_offset = _mm256_set1_epi32(-1), width_bits = _mm256_setzero_si256();
    for (size_t i = 0; i < count; i += 8) {
        __m256i starts = _mm256_cvtepu16_epi32(_mm_loadu_si128((const void *)(ends + i)));
        __m256i stops = _mm256_cvtepu16_epi32(_mm_loadu_si128((const void *)(ends + i + 1)));
        __m256i widths = _mm256_add_epi32(_mm256_sub_epi32(stops, starts), width_bias);
        width_bits = _mm256_or_si256(width_bits, widths);

        /* Suffix i starts at bit ends[i] + i * (order - 1). 8 suffixes span at most 7 + 8 * 15 bits. */
        size_t first_bit = ends[i] + i * order - i;
        __m256i rebase = _mm256_set1_epi32((int)(first_bit % 8) - ends[i]);
        __m256i first_bits = _mm256_add_epi32(_mm256_add_epi32(starts, lane_bits), rebase);
        __m256i fields = extract_8_fields(suffixes + first_bit / 8, end, first_bits);
        __m256i leading = _mm256_sllv_epi32(one, widths);
        __m256i codes = _mm256_or_si256(_mm256_and_si256(fields, _mm256_sub_epi32(leading, one)), leading);
        __m256i sums = compute_8_prefix_sums(_mm256_sub_epi32(codes, bias));
        _mm256_storeu_si256((void *)(offsets + i), _mm256_add_epi32(sums, last_offset));
        last_offset = _mm256_add_epi32(last_offset, _mm256_permutevar8x32_epi32(sums, _mm256_set1_epi32(7)));
    }
    if (!_mm256_testz_si256(width_bits, _mm256_set1_epi32(~MAX_SUFFIX_WIDTH))) return STATUS_MALFORMED;
    return offsets[count - 1] < block->length ? STATUS_OK : STATUS_MALFORMED;
}

AVX2 static void decode_values_avx2(const Block *block, float *restrict values) {
    const uint8_t *codes = block->codes, *end = block->end + TRAILER_SIZE;
    uint32_t width = block->value_width, count = block->count;
    __m256i first_bits = _mm256_mullo_epi32(_mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7), _mm256_set1_epi32((int)width));
    __m256i level_mask = _mm256_set1_epi32((1 << (width - 1)) - 1);
    __m256i top = _mm256_set1_epi32((int)block->top), step = _mm256_set1_epi32((int)block->step);
    for (size_t i = 0; i < count; i += 8, codes += width) {
        __m256i fields = extract_8_fields(codes, end, first_bits);
        __m256i levels = _mm256_and_si256(_mm256_srli_epi32(fields, 1), level_mask);
        __m256i magnitudes = _mm256_sub_epi32(top, _mm256_mullo_epi32(levels, step));
        _mm256_storeu_si256((void *)(values + i), _mm256_or_si256(magnitudes, _mm256_slli_epi32(fields, 31)));
    }
}
