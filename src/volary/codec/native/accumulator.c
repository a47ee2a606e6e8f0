/* Fused passes of trainer/accumulator.py. `offsets` is its vector `residual - base`.
 *
 * A checksum is a sum of one term per entry, so parts of a tensor and single changes can be added up. */
#include "codec.h"

enum { TILE_SIZE = 1024, LINE_SIZE = CACHE_LINE_SIZE / sizeof(float), PREFETCH_DISTANCE = 128 };

/* The factor is odd, so one changed entry always changes the sum, and it is not linear in `index`. */
INLINE uint64_t hash_entry(uint32_t index, float value) {
    uint32_t factor = index * 0x9e3779b1u;
    factor = (factor ^ factor >> 15) * 0x85ebca77u;
    return (uint64_t)to_bits(value) * ((factor ^ factor >> 13) | 1);
}

INLINE bool is_finite(float value) { return get_magnitude(value) < INFINITE_MAGNITUDE; }

DISPATCHED uint64_t compute_checksum(const float *values, uint32_t count, uint32_t first_index) {
    uint64_t checksum = 0;
    for (uint32_t i = 0; i < count; i++) checksum += hash_entry(first_index + i, values[i]);
    return checksum;
}

DISPATCHED void add_parameters(float *restrict offsets, const float *restrict parameters, size_t count) {
    for (size_t i = 0; i < count; i++) {
        float sum = offsets[i] + parameters[i];
        offsets[i] = is_finite(sum) ? sum : 0;
    }
}

DISPATCHED uint64_t subtract_parameters(float *restrict offsets, const float *restrict parameters, uint32_t count,
                                        uint32_t first_index, float decay) {
    uint64_t checksum = 0;
    for (uint32_t i = 0; i < count; i++) {
        offsets[i] = decay * offsets[i] - parameters[i];
        checksum += hash_entry(first_index + i, parameters[i]);
    }
    return checksum;
}

INLINE uint32_t is_changed(float offset, float parameter, float model_value) {
    return get_magnitude(offset + parameter) | (to_bits(parameter) ^ to_bits(model_value));
}

/* `changes->values` has three rows: the work, the parameters and the model. */
DISPATCHED Status find_changes(const float *offsets, const float *parameters, const float *model, uint32_t count,
                               uint32_t first_index, Selection *changes, uint64_t *model_checksum) {
    uint64_t checksum = 0;
    size_t change_count = 0, capacity = changes->capacity;
    for (size_t start = 0; start < count; start += TILE_SIZE) {
        uint32_t size = (uint32_t)MIN(count - start, TILE_SIZE), flags[TILE_SIZE], any_flag = 0;
        const float *tile_offsets = offsets + start, *tile_parameters = parameters + start, *tile_model = model + start;
        uint32_t tile_index = first_index + (uint32_t)start;
        for (uint32_t i = 0; i < size; i++) {
            any_flag |= flags[i] = is_changed(tile_offsets[i], tile_parameters[i], tile_model[i]);
            checksum += hash_entry(tile_index + i, tile_model[i]);
        }
        if (!any_flag) continue;
        if (change_count + size > capacity) return STATUS_NO_MEMORY;
        memset(flags + size, 0, (TILE_SIZE - size) * sizeof *flags);
        for (uint32_t line = 0; line < size; line += LINE_SIZE) {
            uint64_t words[LINE_SIZE / 2], any_word = 0;
            memcpy(words, flags + line, sizeof words);
            for (size_t i = 0; i < LINE_SIZE / 2; i++) any_word |= words[i];
            for (uint32_t i = line; any_word && i < MIN(line + LINE_SIZE, size); i++) {
                changes->indices[change_count] = tile_index + i;
                changes->values[change_count] = tile_offsets[i] + tile_parameters[i];
                changes->values[change_count + capacity] = tile_parameters[i];
                changes->values[change_count + 2 * capacity] = tile_model[i];
                change_count += flags[i] != 0;
            }
        }
    }
    changes->count = change_count;
    *model_checksum = checksum;
    return STATUS_OK;
}

/* `offsets` loses what `parameters` gains after rounding, so an entry where they cancel still cancels exactly. */
Status transfer_entries(ScaledEntries entries, float *offsets, float *parameters, size_t size,
                        uint64_t *checksum_change) {
    uint64_t change = 0;
    for (size_t i = 0; i < entries.count; i++) {
        uint32_t index = entries.indices[i], later_index = entries.indices[MIN(i + PREFETCH_DISTANCE, entries.count - 1)];
        __builtin_prefetch(offsets + later_index, 1);
        __builtin_prefetch(parameters + later_index, 1);
        if (index >= size) return STATUS_MALFORMED;
        float previous = parameters[index], sum = previous + entries.values[i] * entries.factor;
        offsets[index] = offsets[index] + previous - sum;
        parameters[index] = sum;
        change += hash_entry(index, sum) - hash_entry(index, previous);
    }
    *checksum_change = change;
    return STATUS_OK;
}

/* Entries of `lookahead` that are out of order or out of range are ignored. */
DISPATCHED uint64_t rebase_parameters(float *restrict offsets, float *restrict parameters, float *restrict base,
                                      const float *restrict model, uint32_t count, ScaledEntries lookahead) {
    uint64_t checksum = 0;
    size_t position = 0;
    for (size_t start = 0; start < count; start += TILE_SIZE) {
        uint32_t size = (uint32_t)MIN(count - start, TILE_SIZE), first_index = (uint32_t)start;
        float work[TILE_SIZE], moved[TILE_SIZE];
        for (uint32_t i = 0; i < size; i++) {
            work[i] = parameters[i] - base[i];
            moved[i] = model[i] + work[i];
        }
        for (; position < lookahead.count && lookahead.indices[position] - first_index < size; position++)
            moved[lookahead.indices[position] - first_index] += lookahead.values[position] * lookahead.factor;
        for (uint32_t i = 0; i < size; i++) {
            float new_base = moved[i] - work[i];
            offsets[i] = offsets[i] + parameters[i] - moved[i];
            parameters[i] = moved[i];
            base[i] = is_finite(new_base) ? new_base : model[i];
            checksum += hash_entry(first_index + i, moved[i]);
        }
        offsets += size, parameters += size, base += size, model += size;
    }
    return checksum;
}
