/* The sparse format (docs/formats.md) and its kernels. No function here calls Python.
 *
 * Results are identical on every CPU: all arithmetic is integer or a single IEEE 754 operation, and the build
 * disables FMA contraction. Every read of a payload is bounds-checked, even if the payload was validated earlier. */
#ifndef VOLARY_CODEC_H
#define VOLARY_CODEC_H

#include <float.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__ || FLT_EVAL_METHOD > 0 && FLT_EVAL_METHOD != 16 || defined(__FAST_MATH__)
#error "bit-exact results need a little-endian target with strict IEEE 754 arithmetic"
#endif

/* The widest vectors, in bits, that the module may select at run time. Tests build it with each value. */
#ifndef VECTOR_WIDTH
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define VECTOR_WIDTH 512
#else
#define VECTOR_WIDTH 0
#endif
#endif

#if VECTOR_WIDTH >= 512
#define DISPATCHED __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#elif VECTOR_WIDTH >= 256
#define DISPATCHED __attribute__((target_clones("arch=x86-64-v3", "default")))
#else
#define DISPATCHED
#endif
#define INLINE static inline __attribute__((always_inline))

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

enum {
    BLOCK_SIZE = 32768,
    CACHE_LINE_SIZE = 64,
    HEADER_SIZE = 9,
    TRAILER_SIZE = 8, /* also makes an 8-byte load at any byte of a block safe */
    BLOCK_HEADER_SIZE = 13,
    MAX_SUFFIX_WIDTH = 15,
    MAX_VALUE_WIDTH = 16,
    MAX_RANGE_WIDTH = 6,
    TOP_SHIFT = 7,    /* low bits of a block's largest magnitude that are not stored */
    BIN_COUNT = 1024, /* of a histogram of magnitudes */
    VECTOR_SLACK = 64 /* elements that a decoder may write past the last entry */
};

/* Magnitudes are handled as float32 bit patterns, which are monotonic and nearly logarithmic. */
#define OCTAVE (1u << 23)
#define MIN_MAGNITUDE ((127u - 64) * OCTAVE)
#define MAX_MAGNITUDE ((127u + 32) * OCTAVE)
#define INFINITE_MAGNITUDE (255u * OCTAVE)
#define SIGN_BIT (1u << 31)

typedef enum { STATUS_OK, STATUS_MALFORMED, STATUS_NOT_FINITE, STATUS_NO_MEMORY } Status;

typedef struct {
    const uint32_t *offsets; /* count + 1 coordinates, at most BLOCK_SIZE apart */
    uint32_t count;
} BlockLayout;

/* The unread blocks of a payload. TRAILER_SIZE readable bytes follow `end`. */
typedef struct {
    const uint8_t *position, *end;
    uint32_t min_block_index;
} Reader;

/* A block whose header is valid and whose three bit streams lie within the payload. */
typedef struct {
    uint32_t index, length, count, prefix_bit_count, order, value_width, top, step;
    const uint8_t *prefixes, *suffixes, *codes, *end;
    const uint8_t *payload_end; /* the limit of a decoder's loads */
} Block;

typedef struct {
    _Alignas(CACHE_LINE_SIZE) uint32_t offsets[BLOCK_SIZE + VECTOR_SLACK]; /* within the block, strictly increasing */
    float values[BLOCK_SIZE + VECTOR_SLACK];
} Entries;

/* Where a block lies in its payload, in bytes. */
typedef struct {
    uint32_t index, start, stop, entry_count;
} BlockExtent;

/* Candidates for the `limit` largest magnitudes, in index order. */
typedef struct {
    uint32_t *indices;
    float *values;
    size_t count, capacity, limit;
    uint32_t threshold;
} Selection;

/* The sparse vector `values` times `factor`. */
typedef struct {
    const uint32_t *indices;
    const float *values;
    size_t count;
    float factor;
} ScaledEntries;

/* The vector decay * residual + (parameters - base), or just `residual` times `decay` if `parameters` is NULL. */
typedef struct {
    float *residual;
    const float *parameters, *base;
    size_t size;
    float decay;
} Source;

/* A block gets the narrowest code, of at least `min_width` bits, whose levels are at most half an octave apart.
 * Entries that a code of `range_width` bits could not reach from the block's largest magnitude are omitted. */
typedef struct {
    uint32_t min_width, range_width;
} Precision;

INLINE uint64_t load_word(const uint8_t *bytes) {
    uint64_t word;
    memcpy(&word, bytes, sizeof word);
    return word;
}

INLINE uint32_t to_bits(float value) {
    uint32_t bits;
    memcpy(&bits, &value, sizeof bits);
    return bits;
}

INLINE float to_float(uint32_t bits) {
    float value;
    memcpy(&value, &bits, sizeof value);
    return value;
}

INLINE uint32_t get_magnitude(float value) { return to_bits(value) & ~SIGN_BIT; }

INLINE size_t count_bytes(size_t bit_count) { return (bit_count + 7) / 8; }

/* decode.c */
void select_decoder(void);
Reader open_payload(const uint8_t *payload, size_t size);
Status read_block(Reader *reader, BlockLayout layout, Block *block);
extern Status (*decode_offsets)(const Block *block, uint32_t *offsets);
extern void (*decode_values)(const Block *block, float *values);
Status decode_entries(const Block *block, Entries *entries);
Status read_entries(Reader *reader, BlockLayout layout, Block *block, Entries *entries);
int list_blocks(const uint8_t *payload, size_t size, BlockLayout layout, BlockExtent *extents);
Status check_payload(Reader reader, BlockLayout layout, Entries *entries, uint64_t *entry_count);
Status decode_payload(Reader reader, BlockLayout layout, Entries *entries, uint32_t *indices, float *values,
                      size_t count);
Status add_payload(Reader reader, BlockLayout layout, Entries *entries, float *model, float sign);

/* select.c */
Status select_entries(Selection *selection, Source source, uint32_t first_index);
void retain_largest(Selection *selection);
void count_magnitudes(const float *values, size_t count, uint32_t *histogram);
void update_residual(Source source);

/* accumulator.c */
uint64_t compute_checksum(const float *values, uint32_t count, uint32_t first_index);
void add_parameters(float *offsets, const float *parameters, size_t count);
uint64_t subtract_parameters(float *offsets, const float *parameters, uint32_t count, uint32_t first_index, float decay);
Status find_changes(const float *offsets, const float *parameters, const float *model, uint32_t count,
                    uint32_t first_index, Selection *changes, uint64_t *model_checksum);
Status transfer_entries(ScaledEntries entries, float *offsets, float *parameters, size_t size,
                        uint64_t *checksum_change);
uint64_t rebase_parameters(float *offsets, float *parameters, float *base, const float *model, uint32_t count,
                           ScaledEntries lookahead);

/* encode.c */
size_t get_max_body_size(size_t entry_count, size_t block_count);
Status encode_body(const uint32_t *indices, const float *values, size_t count, BlockLayout layout, Precision precision,
                   Entries *entries, uint8_t *output, size_t *size);

#endif
