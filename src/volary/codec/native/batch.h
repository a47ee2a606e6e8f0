/* Kernels over all the updates of a buffer. Each works on a range of updates or of blocks, so that threads write
 * disjoint results. None holds more than one decoded block. Tables are indexed [update][tensor]. */
#ifndef VOLARY_BATCH_H
#define VOLARY_BATCH_H

#include "codec.h"

typedef struct {
    const uint8_t *data;
    size_t size;
} Payload;

typedef struct {
    uint32_t index;        /* in the layout */
    uint32_t tensor;       /* the column of the tables */
    uint32_t value_offset; /* of the block's first coordinate in the results */
} BatchBlock;

/* A span is SPAN_SIZE consecutive coordinates of a block. Results may omit the spans that have no entry. */
enum { SPAN_SIZE = 16, BLOCK_SPAN_COUNT = BLOCK_SIZE / SPAN_SIZE };

/* Some blocks of the layout, by increasing index. "Block" and `block_index` refer to this list. */
typedef struct {
    BlockLayout layout;
    const BatchBlock *blocks;
    const Payload *payloads;
    uint32_t *positions; /* [update][block]: byte offset of the block in the payload, 0 if absent */
    size_t block_count, update_count, tensor_count;
    size_t start, stop;
    const uint16_t *spans; /* for each SPAN_SIZE results, their span in its block; NULL if no span is omitted */
    size_t span_count;
} Batch;

INLINE size_t get_block_length(const Batch *batch, size_t block_index) {
    const uint32_t *offsets = batch->layout.offsets + batch->blocks[block_index].index;
    return offsets[1] - offsets[0];
}

/* Requires `batch->spans`. */
INLINE size_t get_value_stop(const Batch *batch, size_t block_index) {
    return block_index + 1 < batch->block_count ? batch->blocks[block_index + 1].value_offset
                                               : batch->span_count * SPAN_SIZE;
}

/* How one tensor of one update enters a kernel: as scale * clip(value, -limit, limit). */
typedef struct {
    double scale, limit;
    double count_weight, count_slope; /* an entry counts as min(count_weight, count_slope * |clipped value|) */
} Transform;

typedef struct {
    double squared_norm, absolute_sum, max_magnitude, entry_count;
} Statistics;

enum { MAX_SKETCH_WIDTH = 65536, MAX_SKETCH_COUNT = 4 };

typedef struct {
    float maxima[2]; /* the largest increase and the largest decrease of one coordinate in the current group */
    float sum;       /* of the differences of the maxima, over the completed spans */
    uint32_t count;
} Extremes;

typedef struct {
    float max_deviation; /* of a rare entry from the sum of its extremes */
    float max_extreme;   /* at least the magnitude of any such sum, so that a block of small entries is not decoded */
} RareEntryBound;

typedef struct {
    Entries entries;
    union {
        uint64_t merge_sums[BLOCK_SIZE]; /* two packed 32-bit sums, so that one addition updates both */
        uint32_t plain_sums[BLOCK_SIZE];
        Extremes extremes[BLOCK_SIZE];
        struct {
            uint32_t sketch_sums[MAX_SKETCH_COUNT * MAX_SKETCH_WIDTH];
            int16_t sketch_row[MAX_SKETCH_WIDTH];
        };
    };
} Workspace;

typedef struct {
    uint32_t column_key, sign_key, width;
} SketchHash;

typedef struct {
    SketchHash hashes[MAX_SKETCH_COUNT];
    size_t count, total_width, stored_count;
    int16_t *rows;          /* for each of the first `stored_count` hashes in turn, [update][width] */
    double *units;          /* [hash][update] */
    int32_t *squared_norms; /* [hash][update], of the rows */
    const int16_t *probe;   /* a row of the last hash, or NULL */
    int32_t *products;      /* [update], of that hash's rows with `probe` */
} Sketches;

void index_updates(const Batch *batch, const uint8_t *header, uint16_t *entry_counts, uint8_t *is_valid);
Status decode_updates(const Batch *batch, Workspace *workspace, uint32_t *indices, float *values, size_t count);
void scan_updates(const Batch *batch, Workspace *workspace, Statistics *statistics, uint8_t *is_valid,
                  const uint8_t *is_marked, uint8_t *marks);
void measure_updates(const Batch *batch, Workspace *workspace, const Transform *transforms, Statistics *statistics);
void sketch_updates(const Batch *batch, Workspace *workspace, const Transform *transforms, Sketches sketches);
Status merge_updates(const Batch *batch, Workspace *workspace, const Transform *transforms, const double *floors,
                     float *merged);
void clip_rare_entries(const Batch *batch, Workspace *workspace, const Transform *transforms,
                       uint32_t max_contributor_count, uint32_t group_count, const RareEntryBound *bounds,
                       float *merged);

#endif
