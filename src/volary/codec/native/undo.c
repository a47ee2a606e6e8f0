/* The kernels of client/undo_log.py, with their Python entry points. A line is LINE_SIZE consecutive values. */
#include "binding.h"

enum { LINE_SIZE = 16 };

/* Line i is row `slots[i] - 1` of `saved`, or is unchanged in `values` if that slot is 0. */
typedef struct {
    const float *values;
    uint32_t *slots;
    float *saved;
    size_t size, capacity;
} UndoLog;

static bool is_undo_log(Py_buffer values, Py_buffer slots) {
    return LENGTH(slots, uint32_t) == (LENGTH(values, float) + LINE_SIZE - 1) / LINE_SIZE;
}

static UndoLog get_undo_log(Py_buffer values, Py_buffer slots, Py_buffer saved) {
    return (UndoLog){values.buf, slots.buf, saved.buf, LENGTH(values, float), LENGTH(saved, float) / LINE_SIZE};
}

static Status save_lines(UndoLog log, const uint32_t *indices, size_t index_count, size_t *line_count) {
    for (size_t i = 0; i < index_count; i++) {
        if (indices[i] >= log.size) return STATUS_MALFORMED;
        size_t line = indices[i] / LINE_SIZE, start = line * LINE_SIZE;
        if (log.slots[line]) continue;
        if (*line_count >= log.capacity) return STATUS_NO_MEMORY;
        memcpy(log.saved + *line_count * LINE_SIZE, log.values + start, MIN(LINE_SIZE, log.size - start) * sizeof(float));
        log.slots[line] = (uint32_t)++*line_count;
    }
    return STATUS_OK;
}

static Status read_ranges(UndoLog log, const uint64_t *starts, size_t range_count, size_t width, float *output) {
    for (size_t i = 0; i < range_count; i++, output += width) {
        if (starts[i] > log.size || width > log.size - starts[i]) return STATUS_MALFORMED;
        size_t start = starts[i], end = start + width;
        memcpy(output, log.values + start, width * sizeof(float));
        for (size_t line = start / LINE_SIZE; line * LINE_SIZE < end; line++) {
            if (!log.slots[line]) continue;
            if (log.slots[line] > log.capacity) return STATUS_MALFORMED;
            size_t first = MAX(start, line * LINE_SIZE), last = MIN(end, (line + 1) * LINE_SIZE);
            const float *saved = log.saved + (size_t)(log.slots[line] - 1) * LINE_SIZE;
            memcpy(output + (first - start), saved + first % LINE_SIZE, (last - first) * sizeof(float));
        }
    }
    return STATUS_OK;
}

PyObject *call_save_lines(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    BUFFER(slots);
    BUFFER(saved);
    BUFFER(indices);
    unsigned int previous_count;
    if (!PyArg_ParseTuple(arguments, "y*w*w*y*I", &values, &slots, &saved, &indices, &previous_count)) return NULL;
    REQUIRE(is_undo_log(values, slots));
    size_t line_count = previous_count;
    Status status;
    Py_BEGIN_ALLOW_THREADS
    status = save_lines(get_undo_log(values, slots, saved), indices.buf, LENGTH(indices, uint32_t), &line_count);
    Py_END_ALLOW_THREADS
    REQUIRE(status != STATUS_MALFORMED);
    return status ? Py_NewRef(Py_None) : PyLong_FromSize_t(line_count);
}

PyObject *call_read_ranges(PyObject *module, PyObject *arguments) {
    BUFFER(values);
    BUFFER(slots);
    BUFFER(saved);
    BUFFER(starts);
    BUFFER(output);
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*w*", &values, &slots, &saved, &starts, &output)) return NULL;
    REQUIRE(is_undo_log(values, slots));
    size_t range_count = LENGTH(starts, uint64_t), width = LENGTH(output, float) / MAX(range_count, 1);
    Status status;
    Py_BEGIN_ALLOW_THREADS
    status = read_ranges(get_undo_log(values, slots, saved), starts.buf, range_count, width, output.buf);
    Py_END_ALLOW_THREADS
    REQUIRE(status == STATUS_OK);
    Py_RETURN_NONE;
}
