#include "batch.h"
#include "tables.h"

#include <math.h>
#include <stdlib.h>

/* By the Cauchy-Schwarz inequality, every partial sum of a dot product of two rows with norms below 2^15 fits
 * in 32 bits. Rounding adds at most sqrt(MAX_SKETCH_WIDTH) / 2 to a norm. */
#define MAX_SKETCH_NORM (INT16_MAX - 129)
enum { PREFETCH_BLOCK_COUNT = 2, MAX_PREFETCH_SIZE = 2048, CHUNK_SIZE = 256 /* terms that stay in the L1 cache */ };

INLINE uint64_t pack_pair(int32_t low, int32_t high) { return (uint64_t)(int64_t)low + ((uint64_t)high << 32); }
INLINE int32_t get_low(uint64_t pair) { return (int32_t)pair; }
INLINE int32_t get_high(uint64_t pair) { return (int32_t)((pair + SIGN_BIT) >> 32); }

/* A loop to this bound has no scalar remainder. Its last iterations read stale entries, whose results are unused. */
INLINE size_t round_up_to_vectors(size_t count) { return (count + 15) & ~(size_t)15; }

/* Return the smallest power of two above `value`. */
INLINE double round_up_to_power(double value) {
    int exponent;
    frexp(value, &exponent);
    return ldexp(1, exponent);
}

/* Return the magnitude bits to which `block` is clipped, or 0 if the transform removes it. */
INLINE uint32_t get_ceiling(const Block *block, const Transform *transform) {
    if (!(transform->scale > 0 && transform->limit >= to_float(MIN_MAGNITUDE))) return 0;
    return to_bits((float)MIN(transform->limit, (double)to_float(block->top)));
}

INLINE float clip_magnitude(float value, uint32_t ceiling) { return to_float(MIN(get_magnitude(value), ceiling)); }

INLINE const Transform *get_transform(const Batch *batch, const Transform *transforms, size_t update,
                                      size_t block_index) {
    return transforms + update * batch->tensor_count + batch->blocks[block_index].tensor;
}

INLINE bool find_block(const Batch *batch, size_t update, size_t block_index, Block *block) {
    Payload payload = batch->payloads[update];
    size_t position = batch->positions[update * batch->block_count + block_index];
    if (!position || position + TRAILER_SIZE > payload.size) return false;
    Reader reader = {payload.data + position, payload.data + payload.size - TRAILER_SIZE, 0};
    return read_block(&reader, batch->layout, block) == STATUS_OK && block->index == batch->blocks[block_index].index;
}

INLINE void prefetch_block(const Batch *batch, size_t update, size_t block_index, size_t size) {
    if (update >= batch->update_count) return;
    Payload payload = batch->payloads[update];
    size_t position = batch->positions[update * batch->block_count + block_index];
    for (size_t stop = MIN(position + size, payload.size); position && position < stop; position += CACHE_LINE_SIZE)
        __builtin_prefetch(payload.data + position);
}

/* A slice's blocks are not adjacent in a whole payload. Those that follow `block` probably have a similar size. */
INLINE void prefetch_successor(const Batch *batch, size_t update, size_t block_index, const Block *block) {
    size_t size = MIN((size_t)(block->end - block->prefixes) + 2 * CACHE_LINE_SIZE, MAX_PREFETCH_SIZE);
    size_t successor = block_index + PREFETCH_BLOCK_COUNT;
    prefetch_block(batch, update + successor / batch->block_count, successor % batch->block_count, size);
}

/* Sums are exact in units of 2^-20 of the ceiling's power of two; blocks are then added in index order. */
INLINE void measure_block(const Block *block, uint32_t ceiling, const float *values, Statistics *statistics) {
    double unit = to_float(ceiling & INFINITE_MAGNITUDE) * 0x1p-20;
    float factor = (float)(1 / unit);
    uint64_t squares = 0, magnitudes = 0;
    for (size_t i = 0; i < block->count; i++) {
        uint32_t magnitude = (uint32_t)(int32_t)(clip_magnitude(values[i], ceiling) * factor);
        squares += (uint64_t)magnitude * magnitude;
        magnitudes += magnitude;
    }
    statistics->squared_norm += (double)squares * unit * unit;
    statistics->absolute_sum += (double)magnitudes * unit;
    statistics->entry_count += block->count;
    statistics->max_magnitude = MAX(statistics->max_magnitude, (double)to_float(ceiling));
}

typedef struct {
    Reader reader;
    uint64_t entry_count;
    size_t update, block_index;
} Cursor;

/* Record the cursor's next block. Return false after the last block or an invalid one, with `is_valid` set. */
INLINE bool index_block(const Batch *batch, Cursor *cursor, uint16_t *entry_counts, uint8_t *is_valid) {
    const uint8_t *start = cursor->reader.position;
    if (start == cursor->reader.end) {
        is_valid[cursor->update] = cursor->entry_count == load_word(start);
        return false;
    }
    Block block;
    if (read_block(&cursor->reader, batch->layout, &block)) return false;
    __builtin_prefetch(block.end);
    __builtin_prefetch(block.end + BLOCK_HEADER_SIZE);
    size_t index = cursor->block_index;
    while (index < batch->block_count && batch->blocks[index].index < block.index) index++;
    if (index == batch->block_count || batch->blocks[index].index != block.index) return false;
    size_t cell = cursor->update * batch->block_count + index;
    batch->positions[cell] = (uint32_t)(start - batch->payloads[cursor->update].data);
    entry_counts[cell] = (uint16_t)block.count;
    cursor->block_index = index + 1;
    cursor->entry_count += block.count;
    return true;
}

/* Each header gives the address of the next, so several payloads are read in turn to overlap their cache misses.
 * The results of an invalid update are incomplete, here and in scan_updates. */
void index_updates(const Batch *batch, const uint8_t *header, uint16_t *entry_counts, uint8_t *is_valid) {
    enum { CURSOR_COUNT = 16 };
    Cursor cursors[CURSOR_COUNT];
    for (size_t update = batch->start, count = 0; update < batch->stop || count;) {
        for (; update < batch->stop && count < CURSOR_COUNT; update++) {
            Payload payload = batch->payloads[update];
            is_valid[update] = false;
            if (payload.size >= HEADER_SIZE + TRAILER_SIZE && payload.size <= UINT32_MAX &&
                !memcmp(payload.data, header, HEADER_SIZE))
                cursors[count++] = (Cursor){open_payload(payload.data, payload.size), 0, update, 0};
        }
        for (size_t i = count; i--;)
            if (!index_block(batch, cursors + i, entry_counts, is_valid)) cursors[i] = cursors[--count];
    }
}

/* Threads may set the same mark. */
INLINE void mark_spans(const uint32_t *offsets, size_t count, uint8_t *marks) {
#pragma GCC unroll 4
    for (size_t i = 0; i < count; i++) {
        uint8_t *mark = marks + offsets[i] / SPAN_SIZE;
        __atomic_store_n(mark, 1, __ATOMIC_RELAXED);
    }
}

/* In each block with `is_marked`, this sets `marks`, which is [block][span], for the spans that have an entry. */
DISPATCHED void scan_updates(const Batch *batch, Workspace *workspace, Statistics *statistics, uint8_t *is_valid,
                             const uint8_t *is_marked, uint8_t *marks) {
    for (size_t update = batch->start; update < batch->stop; update++)
        for (size_t index = 0; index < batch->block_count && is_valid[update]; index++) {
            Block block;
            if (!find_block(batch, update, index, &block)) continue;
            prefetch_successor(batch, update, index, &block);
            is_valid[update] = decode_entries(&block, &workspace->entries) == STATUS_OK;
            if (!is_valid[update]) break;
            Statistics *row = statistics + update * batch->tensor_count;
            measure_block(&block, block.top, workspace->entries.values, row + batch->blocks[index].tensor);
            if (is_marked[index])
                mark_spans(workspace->entries.offsets, block.count, marks + index * BLOCK_SPAN_COUNT);
        }
}

/* A block's results, as `count` runs of `length` consecutive coordinates. */
typedef struct {
    const uint16_t *spans; /* of each run; NULL for the whole block as one run */
    size_t count, length;
} Runs;

INLINE Runs get_runs(const Batch *batch, size_t block_index) {
    size_t length = get_block_length(batch, block_index), start = batch->blocks[block_index].value_offset;
    size_t size = batch->spans ? get_value_stop(batch, block_index) - start : length;
    return size >= length ? (Runs){NULL, 1, length}
                          : (Runs){batch->spans + start / SPAN_SIZE, size / SPAN_SIZE, SPAN_SIZE};
}

INLINE size_t get_run_start(Runs runs, size_t run) {
    return runs.spans ? runs.spans[run] % BLOCK_SPAN_COUNT * SPAN_SIZE : 0;
}

/* Turn offsets within the block into offsets within its results. Return false if those omit one. */
INLINE bool convert_offsets(Runs runs, uint32_t *offsets, size_t count) {
    for (size_t i = 0, run = 0; runs.spans && i < count; i++) {
        while (run < runs.count && runs.spans[run] < offsets[i] / SPAN_SIZE) run++;
        if (run == runs.count || runs.spans[run] != offsets[i] / SPAN_SIZE) return false;
        offsets[i] = (uint32_t)run * SPAN_SIZE + offsets[i] % SPAN_SIZE;
    }
    return true;
}

/* Write the `count` entries of all updates, by update. */
DISPATCHED Status decode_updates(const Batch *batch, Workspace *workspace, uint32_t *indices, float *values,
                                 size_t count) {
    for (size_t update = batch->start; update < batch->stop; update++)
        for (size_t index = 0; index < batch->block_count; index++) {
            Block block;
            if (!find_block(batch, update, index, &block)) continue;
            if (block.count > count || decode_entries(&block, &workspace->entries)) return STATUS_MALFORMED;
            if (!convert_offsets(get_runs(batch, index), workspace->entries.offsets, block.count))
                return STATUS_MALFORMED;
            for (size_t i = 0; i < block.count; i++)
                indices[i] = batch->blocks[index].value_offset + workspace->entries.offsets[i];
            memcpy(values, workspace->entries.values, block.count * sizeof *values);
            indices += block.count;
            values += block.count;
            count -= block.count;
        }
    return count ? STATUS_MALFORMED : STATUS_OK;
}

DISPATCHED void measure_updates(const Batch *batch, Workspace *workspace, const Transform *transforms,
                                Statistics *statistics) {
    for (size_t update = batch->start; update < batch->stop; update++)
        for (size_t index = 0; index < batch->block_count; index++) {
            const Transform *transform = get_transform(batch, transforms, update, index);
            Block block;
            if (!(transform->scale > 0) || !find_block(batch, update, index, &block)) continue;
            uint32_t ceiling = get_ceiling(&block, transform);
            if (!ceiling) continue;
            decode_values(&block, workspace->entries.values);
            measure_block(&block, ceiling, workspace->entries.values, statistics + (transform - transforms));
        }
}

INLINE bool decode_block(const Block *block, Entries *entries) {
    decode_values(block, entries->values);
    return decode_offsets(block, entries->offsets) == STATUS_OK;
}

/* The finalizer of MurmurHash3. */
INLINE uint32_t mix_bits(uint32_t bits) {
    bits = (bits ^ bits >> 16) * 0x85ebca6bu;
    bits = (bits ^ bits >> 13) * 0xc2b2ae35u;
    return bits ^ bits >> 16;
}

/* Each run of `width` coordinates is rotated by its own random distance, so coordinates of one run never collide. */
INLINE void sketch_block(const Entries *entries, size_t count, uint32_t first_index, uint32_t ceiling, float factor,
                         SketchHash hash, uint32_t *sums) {
    uint32_t mask = hash.width - 1, columns[CHUNK_SIZE], terms[CHUNK_SIZE];
    for (size_t start = 0; start < count; start += CHUNK_SIZE) {
        size_t size = MIN(count - start, CHUNK_SIZE);
        for (size_t i = 0; i < round_up_to_vectors(size); i++) {
            uint32_t index = first_index + entries->offsets[start + i];
            float value = entries->values[start + i];
            uint32_t sign = (mix_bits(index ^ hash.sign_key) ^ to_bits(value)) & SIGN_BIT;
            columns[i] = (index + mix_bits((index & ~mask) ^ hash.column_key)) & mask;
            terms[i] = (uint32_t)(int32_t)(to_float(MIN(get_magnitude(value), ceiling) | sign) * factor);
        }
#pragma GCC unroll 8
        for (size_t i = 0; i < size; i++) sums[columns[i]] += terms[i];
    }
}

/* Write `sums` as integers with a norm below 2^15, clear them, and return the integers' unit, a power of two. */
INLINE double write_sketch(uint32_t *restrict sums, size_t width, int16_t *restrict row) {
    uint64_t squares = 0;
    for (size_t i = 0; i < width; i++) {
        uint32_t magnitude = (uint32_t)abs((int32_t)sums[i]);
        squares += (uint64_t)magnitude * magnitude;
    }
    double unit = squares ? round_up_to_power(sqrt((double)squares) / MAX_SKETCH_NORM) : 1;
    float factor = (float)(1 / unit), rounder = 0x1.8p23f; /* The low bits of their sum hold the rounded integer. */
    for (size_t i = 0; i < width; i++) row[i] = (int16_t)to_bits((float)(int32_t)sums[i] * factor + rounder);
    memset(sums, 0, width * sizeof *sums);
    return unit;
}

INLINE int32_t compute_product(const int16_t *left, const int16_t *right, size_t width) {
    int32_t product = 0;
    for (size_t i = 0; i < width; i++) product += left[i] * right[i];
    return product;
}

INLINE void sketch_update(const Batch *batch, size_t update, Workspace *workspace, const Transform *transforms,
                          const Sketches *sketches) {
    for (size_t index = 0; index < batch->block_count; index++) {
        const Transform *transform = get_transform(batch, transforms, update, index);
        Block block;
        if (!find_block(batch, update, index, &block)) continue;
        prefetch_successor(batch, update, index, &block);
        uint32_t ceiling = get_ceiling(&block, transform), *sums = workspace->sketch_sums;
        if (!ceiling || !decode_block(&block, &workspace->entries)) continue;
        for (size_t i = 0; i < sketches->count; sums += sketches->hashes[i++].width)
            sketch_block(&workspace->entries, block.count, batch->layout.offsets[block.index], ceiling,
                         (float)transform->scale, sketches->hashes[i], sums);
    }
}

/* The caller scales each update to an absolute sum of at most 2^30. */
DISPATCHED void sketch_updates(const Batch *batch, Workspace *workspace, const Transform *transforms,
                               Sketches sketches) {
    memset(workspace->sketch_sums, 0, sketches.total_width * sizeof *workspace->sketch_sums);
    for (size_t update = batch->start; update < batch->stop; update++) {
        sketch_update(batch, update, workspace, transforms, &sketches);
        for (size_t i = 0, first_column = 0; i < sketches.count; first_column += sketches.hashes[i++].width) {
            size_t width = sketches.hashes[i].width;
            size_t cell = i * batch->update_count + update;
            size_t row_start = first_column * batch->update_count + update * width;
            int16_t *row = workspace->sketch_row;
            sketches.units[cell] = write_sketch(workspace->sketch_sums + first_column, width, row);
            sketches.squared_norms[cell] = compute_product(row, row, width);
            if (i < sketches.stored_count) memcpy(sketches.rows + row_start, row, width * sizeof *row);
            if (i + 1 == sketches.count && sketches.probe)
                sketches.products[update] = compute_product(row, sketches.probe, width);
        }
    }
}

typedef struct {
    Block block;
    const Transform *transform;
    uint32_t ceiling;
} Contribution;

/* Return how many updates contribute to the block, and in `*unit` a power of two such that no sum exceeds 2^30 units.
 */
INLINE size_t find_contributions(const Batch *batch, size_t block_index, const Transform *transforms,
                                 Contribution *contributions, double *unit) {
    size_t count = 0;
    uint32_t ceiling;
    double bound = 0x1p-70;
    for (size_t update = 0; update < batch->update_count; update++) {
        prefetch_block(batch, update + 8, block_index, CACHE_LINE_SIZE);
        Contribution *next = contributions + count;
        next->transform = get_transform(batch, transforms, update, block_index);
        if (!find_block(batch, update, block_index, &next->block)) continue;
        if (!(ceiling = next->ceiling = get_ceiling(&next->block, next->transform))) continue;
        bound += next->transform->scale * to_float(ceiling);
        count++;
    }
    *unit = round_up_to_power(bound) * 0x1p-30;
    return count;
}

INLINE void prefetch_streams(const Block *block) {
    size_t size = MIN((size_t)(block->end - block->prefixes), MAX_PREFETCH_SIZE);
    for (size_t offset = 0; offset < size; offset += CACHE_LINE_SIZE) __builtin_prefetch(block->prefixes + offset);
    __builtin_prefetch(block->end - 1);
}

/* Like add_contribution, without the count. */
INLINE void add_values(Workspace *workspace, const Contribution *contribution, double unit) {
    float factor = (float)(contribution->transform->scale / unit);
    size_t count = contribution->block.count;
    uint32_t ceiling = contribution->ceiling;
    for (size_t start = 0; start < count; start += CHUNK_SIZE) {
        size_t size = MIN(count - start, CHUNK_SIZE);
        uint32_t terms[CHUNK_SIZE];
        for (size_t i = 0; i < round_up_to_vectors(size); i++) {
            float value = workspace->entries.values[start + i];
            terms[i] = (uint32_t)(int32_t)(copysignf(clip_magnitude(value, ceiling), value) * factor);
        }
#pragma GCC unroll 8
        for (size_t i = 0; i < size; i++) workspace->plain_sums[workspace->entries.offsets[start + i]] += terms[i];
    }
}

INLINE void add_contribution(Workspace *workspace, const Contribution *contribution, double unit, double count_unit) {
    const Transform *transform = contribution->transform;
    float factor = (float)(transform->scale / unit), count_weight = (float)(transform->count_weight / count_unit);
    float count_slope = (float)MIN(transform->count_slope / count_unit, 0x1p95);
    size_t count = contribution->block.count;
    uint32_t ceiling = contribution->ceiling;
    for (size_t start = 0; start < count; start += CHUNK_SIZE) {
        size_t size = MIN(count - start, CHUNK_SIZE);
        uint64_t terms[CHUNK_SIZE];
        for (size_t i = 0; i < size; i++) {
            float value = workspace->entries.values[start + i], magnitude = clip_magnitude(value, ceiling);
            float share = MIN(magnitude * count_slope, count_weight);
            terms[i] = pack_pair((int32_t)(copysignf(magnitude, value) * factor), (int32_t)share);
        }
#pragma GCC unroll 8
        for (size_t i = 0; i < size; i++) workspace->merge_sums[workspace->entries.offsets[start + i]] += terms[i];
    }
}

/* If not, every coordinate is divided by `floor`, and its contributors need not be counted. */
INLINE bool can_exceed_floor(const Contribution *contributions, size_t count, double count_unit, double floor) {
    int64_t sum = 0;
    for (size_t i = 0; i < count; i++) sum += (int32_t)(float)(contributions[i].transform->count_weight / count_unit);
    return (float)sum * (float)count_unit > (float)floor;
}

typedef struct {
    float value_unit, count_unit, min_count;
} Quotient;

/* Divide `length` sums from `start` by max(contributors, floor), and clear them for the next block. */
INLINE void write_quotients(Workspace *workspace, size_t start, size_t length, bool is_counting, Quotient quotient,
                            float *restrict merged) {
    uint64_t *pairs = workspace->merge_sums + start;
    uint32_t *sums = workspace->plain_sums + start;
    if (is_counting)
        for (size_t i = 0; i < length; i++) {
            float count = (float)get_high(pairs[i]) * quotient.count_unit;
            merged[i] = (float)get_low(pairs[i]) / MAX(count, quotient.min_count) * quotient.value_unit;
            pairs[i] = 0;
        }
    else
        for (size_t i = 0; i < length; i++) {
            float count = sums[i] & SIGN_BIT ? quotient.count_unit : 0; /* as get_high of the unsigned sum */
            merged[i] = (float)(int32_t)sums[i] / MAX(count, quotient.min_count) * quotient.value_unit;
            sums[i] = 0;
        }
}

/* `merged` must be zero on entry. `floors` is indexed by tensor. */
DISPATCHED Status merge_updates(const Batch *batch, Workspace *workspace, const Transform *transforms,
                                const double *floors, float *merged) {
    Contribution *contributions = malloc((batch->update_count + 1) * sizeof *contributions);
    if (!contributions) return STATUS_NO_MEMORY;
    double unit, count_unit = round_up_to_power((double)batch->update_count) * 0x1p-30;
    memset(workspace->merge_sums, 0, sizeof workspace->merge_sums);
    for (size_t index = batch->start; index < batch->stop; index++) {
        size_t count = find_contributions(batch, index, transforms, contributions, &unit);
        if (!count) continue;
        double floor = floors[batch->blocks[index].tensor];
        bool is_counting = can_exceed_floor(contributions, count, count_unit, floor);
        for (size_t i = 0; i < count; i++) {
            if (i + 2 < count) prefetch_streams(&contributions[i + 2].block);
            if (!decode_block(&contributions[i].block, &workspace->entries)) continue;
            if (is_counting)
                add_contribution(workspace, contributions + i, unit, count_unit);
            else
                add_values(workspace, contributions + i, unit);
        }
        Quotient quotient = {(float)MIN(unit, 0x1p50), (float)count_unit, (float)MAX(floor, 0x1p-20)};
        Runs runs = get_runs(batch, index);
        float *values = merged + batch->blocks[index].value_offset;
        if (!runs.spans) write_quotients(workspace, 0, runs.length, is_counting, quotient, values);
        for (size_t run = 0; runs.spans && run < runs.count; run++, values += SPAN_SIZE)
            write_quotients(workspace, get_run_start(runs, run), SPAN_SIZE, is_counting, quotient, values);
    }
    free(contributions);
    return STATUS_OK;
}

/* Return whether the update has entries in the block. */
INLINE bool add_extremes(const Batch *batch, size_t update, size_t block_index, const Transform *transform,
                         Workspace *workspace) {
    Block block;
    if (!(transform->scale > 0) || !find_block(batch, update, block_index, &block)) return false;
    if (!decode_block(&block, &workspace->entries)) return false;
    float scale = (float)transform->scale;
    uint32_t ceiling = to_bits((float)transform->limit);
    for (size_t i = 0; i < block.count; i++) {
        float value = workspace->entries.values[i], magnitude = clip_magnitude(value, ceiling) * scale;
        Extremes *extremes = workspace->extremes + workspace->entries.offsets[i];
        float *maximum = extremes->maxima + (value < 0);
        *maximum = MAX(*maximum, magnitude);
        extremes->count++;
    }
    return true;
}

INLINE void complete_group(Workspace *workspace, Runs runs) {
    for (size_t run = 0; run < runs.count; run++) {
        Extremes *extremes = workspace->extremes + get_run_start(runs, run);
        for (size_t i = 0; i < runs.length; i++) {
            extremes[i].sum += extremes[i].maxima[0] - extremes[i].maxima[1];
            extremes[i].maxima[0] = extremes[i].maxima[1] = 0;
        }
    }
}

/* Sum the extremes of each group, which is an update's index modulo `group_count`. Return whether any has entries. */
INLINE bool find_extremes(const Batch *batch, size_t block_index, const Transform *transforms, uint32_t group_count,
                          Workspace *workspace) {
    bool has_entries = false;
    for (size_t group = 0; group < group_count; group++) {
        for (size_t update = group; update < batch->update_count; update += group_count) {
            prefetch_block(batch, update + 2 * (size_t)group_count, block_index, MAX_PREFETCH_SIZE);
            const Transform *transform = get_transform(batch, transforms, update, block_index);
            has_entries |= add_extremes(batch, update, block_index, transform, workspace);
        }
        if (has_entries) complete_group(workspace, get_runs(batch, block_index));
    }
    return has_entries;
}

/* Blocks to which no update contributes stay unchanged. `bounds` is indexed by tensor. */
DISPATCHED void clip_rare_entries(const Batch *batch, Workspace *workspace, const Transform *transforms,
                                  uint32_t max_contributor_count, uint32_t group_count, const RareEntryBound *bounds,
                                  float *merged) {
    memset(workspace->extremes, 0, sizeof workspace->extremes);
    for (size_t index = batch->start; index < batch->stop; index++) {
        RareEntryBound bound = bounds[batch->blocks[index].tensor];
        float *values = merged + batch->blocks[index].value_offset;
        Runs runs = get_runs(batch, index);
        if (find_peak(values, runs.count * runs.length) + bound.max_extreme < bound.max_deviation) continue;
        if (!find_extremes(batch, index, transforms, group_count, workspace)) continue;
        for (size_t run = 0; run < runs.count; run++, values += runs.length) {
            Extremes *extremes = workspace->extremes + get_run_start(runs, run);
            for (size_t i = 0; i < runs.length; i++) {
                float sum = extremes[i].sum;
                float clipped = MIN(MAX(values[i], sum - bound.max_deviation), sum + bound.max_deviation);
                values[i] = extremes[i].count <= max_contributor_count ? clipped : values[i];
            }
            memset(extremes, 0, runs.length * sizeof *extremes);
        }
    }
}
