/* AVX-512 VBMI2 versions of the decoders in decode.c: 16 entries per iteration, same results and same refusals. */
#include <immintrin.h>

#define AVX512 __attribute__((target("avx512f,avx512bw,avx512vl,avx512dq,avx512vbmi,avx512vbmi2,bmi,bmi2,popcnt")))

AVX512 INLINE __m512i get_lane_indices(void) {
    return _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}

/* Load the 32 bytes at `bytes`, with zeros for those from `end` on. */
AVX512 INLINE __m512i load_window(const uint8_t *bytes, const uint8_t *end) {
    if (__builtin_expect(end - bytes >= 32, 1)) return _mm512_zextsi256_si512(_mm256_loadu_si256((const void *)bytes));
    return _mm512_zextsi256_si512(_mm256_maskz_loadu_epi8(_bzhi_u32(UINT32_MAX, (unsigned)(end - bytes)), bytes));
}

/* Return, in each lane, at least 25 bits of `window` from that lane's bit position. */
AVX512 INLINE __m512i extract_fields(__m512i window, __m512i first_bits) {
    __m512i low_byte = _mm512_set4_epi32(0x0c0c0c0c, 0x08080808, 0x04040404, 0);
    __m512i first_bytes = _mm512_shuffle_epi8(_mm512_srli_epi32(first_bits, 3), low_byte);
    __m512i words = _mm512_permutexvar_epi8(_mm512_add_epi32(first_bytes, _mm512_set1_epi32(0x03020100)), window);
    return _mm512_srlv_epi32(words, _mm512_and_si512(first_bits, _mm512_set1_epi32(7)));
}

AVX512 INLINE __m512i compute_prefix_sums(__m512i lanes) {
    __m512i zero = _mm512_setzero_si512();
    lanes = _mm512_add_epi32(lanes, _mm512_alignr_epi32(lanes, zero, 15));
    lanes = _mm512_add_epi32(lanes, _mm512_alignr_epi32(lanes, zero, 14));
    lanes = _mm512_add_epi32(lanes, _mm512_alignr_epi32(lanes, zero, 12));
    return _mm512_add_epi32(lanes, _mm512_alignr_epi32(lanes, zero, 8));
}

/* Store the bit position after each prefix in ends[1..count]. Positions fit 16 bits: they are at most BLOCK_SIZE. */
AVX512 INLINE uint32_t find_prefix_ends_avx512(const Block *block, uint16_t *ends) {
    __m512i low = _mm512_set_epi16(32, 31, 30, 29, 28, 27, 26, 25, 24, 23, 22, 21, 20, 19, 18, 17, 16, 15, 14, 13, 12,
                                   11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1);
    uint32_t count = 0;
    ends[0] = 0;
    for (uint32_t first_bit = 0; first_bit < block->prefix_bit_count; first_bit += 64) {
        uint64_t word = load_prefix_word(block, first_bit);
        for (int half = 0; half < 2; half++, word >>= 32) {
            _mm512_storeu_si512(ends + 1 + count, _mm512_maskz_compress_epi16((uint32_t)word, low));
            count += (uint32_t)__builtin_popcount((uint32_t)word);
            low = _mm512_add_epi16(low, _mm512_set1_epi16(32));
        }
    }
    return count;
}

AVX512 static Status decode_offsets_avx512(const Block *block, uint32_t *restrict offsets) {
    uint16_t ends[BLOCK_SIZE + VECTOR_SLACK];
    uint32_t count = find_prefix_ends_avx512(block, ends), order = block->order;
    if (count != block->count || ends[count] != block->prefix_bit_count) return STATUS_MALFORMED;

    const uint8_t *suffixes = block->suffixes, *end = block->payload_end;
    __m512i one = _mm512_set1_epi32(1), bias = _mm512_set1_epi32((1 << order) - 1);
    __m512i width_bias = _mm512_set1_epi32((int)order - 1),
            lane_bits = _mm512_mullo_epi32(get_lane_indices(), width_bias);
    __m512i last_offset = _mm512_set1_epi32(-1), width_bits = _mm512_setzero_si512();
    for (uint32_t i = 0; i < count; i += 16) {
        __mmask16 active = (__mmask16)_bzhi_u32(0xffff, MIN(count - i, 16));
        __m512i starts = _mm512_cvtepu16_epi32(_mm256_loadu_si256((const void *)(ends + i)));
        __m512i stops = _mm512_cvtepu16_epi32(_mm256_loadu_si256((const void *)(ends + i + 1)));
        __m512i widths = _mm512_maskz_add_epi32(active, _mm512_sub_epi32(stops, starts), width_bias);
        width_bits = _mm512_or_si512(width_bits, widths);

        /* Suffix i starts at bit ends[i] + i * (order - 1). 16 suffixes span at most 7 + 16 * 15 bits. */
        uint32_t first_bit = ends[i] + i * order - i;
        __m512i rebase = _mm512_set1_epi32((int)(first_bit % 8) - ends[i]);
        __m512i first_bits = _mm512_add_epi32(_mm512_add_epi32(starts, lane_bits), rebase);
        __m512i fields = extract_fields(load_window(suffixes + first_bit / 8, end), first_bits);
        __m512i leading = _mm512_sllv_epi32(one, widths);
        __m512i codes = _mm512_or_si512(_mm512_and_si512(fields, _mm512_sub_epi32(leading, one)), leading);
        __m512i sums = compute_prefix_sums(_mm512_sub_epi32(codes, bias));
        _mm512_storeu_si512(offsets + i, _mm512_add_epi32(sums, last_offset));
        last_offset = _mm512_add_epi32(last_offset, _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums));
    }
    if (_mm512_test_epi32_mask(width_bits, _mm512_set1_epi32(~MAX_SUFFIX_WIDTH))) return STATUS_MALFORMED;
    return offsets[count - 1] < block->length ? STATUS_OK : STATUS_MALFORMED;
}

AVX512 static void decode_values_avx512(const Block *block, float *restrict values) {
    const uint8_t *codes = block->codes, *end = block->payload_end;
    uint32_t width = block->value_width, count = block->count;
    __m512i first_bits = _mm512_mullo_epi32(get_lane_indices(), _mm512_set1_epi32((int)width));
    __m512i level_mask = _mm512_set1_epi32((1 << (width - 1)) - 1);
    __m512i top = _mm512_set1_epi32((int)block->top), step = _mm512_set1_epi32((int)block->step);
    for (uint32_t i = 0; i < count; i += 16, codes += 2 * width) {
        __m512i fields = extract_fields(load_window(codes, end), first_bits);
        __m512i levels = _mm512_and_si512(_mm512_srli_epi32(fields, 1), level_mask);
        __m512i magnitudes = _mm512_sub_epi32(top, _mm512_mullo_epi32(levels, step));
        _mm512_storeu_si512(values + i, _mm512_or_si512(magnitudes, _mm512_slli_epi32(fields, 31)));
    }
}
