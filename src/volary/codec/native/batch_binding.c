/* The Python entry points of the batch kernels. */
#include "batch.h"
#include "binding.h"

/* A Batch together with the buffers that keep its memory alive. */
typedef struct {
    Batch batch;
    Py_buffer offsets, blocks, positions, spans, *buffers;
    Payload *payloads;
    size_t table_size;
} BoundBatch;

static void release_batch(BoundBatch *bound) {
    for (size_t update = 0; update < bound->batch.update_count; update++) PyBuffer_Release(bound->buffers + update);
    PyMem_Free(bound->buffers);
    PyMem_Free(bound->payloads);
    PyBuffer_Release(&bound->offsets);
    PyBuffer_Release(&bound->blocks);
    PyBuffer_Release(&bound->positions);
    PyBuffer_Release(&bound->spans);
}

#define BOUND_BATCH(name) __attribute__((cleanup(release_batch))) BoundBatch name = {0}

static bool is_consistent(const BoundBatch *bound) {
    const Batch *batch = &bound->batch;
    bool is_valid = is_block_layout(bound->offsets) &&
                    LENGTH(bound->positions, uint32_t) == batch->update_count * batch->block_count;
    for (size_t index = 0; index < batch->block_count; index++)
        is_valid &=
            batch->blocks[index].index < batch->layout.count && batch->blocks[index].tensor < batch->tensor_count;
    for (size_t index = 0; batch->spans && index < batch->block_count; index++)
        is_valid &= batch->blocks[index].value_offset <= get_value_stop(batch, index);
    return is_valid;
}

static bool holds_blocks(const Batch *batch, Py_buffer values) {
    bool is_valid = batch->stop <= batch->block_count;
    if (batch->spans) return is_valid && batch->span_count * SPAN_SIZE == LENGTH(values, float);
    for (size_t index = 0; index < batch->block_count; index++)
        is_valid &= batch->blocks[index].value_offset + get_block_length(batch, index) <= LENGTH(values, float);
    return is_valid;
}

/* An "O&" converter from (block_offsets, blocks, tensor_count, payloads, positions, spans, start, stop). */
static int convert_batch(PyObject *object, BoundBatch *bound) {
    PyObject *payloads, *spans;
    unsigned int tensor_count, start, stop;
    if (!PyArg_Parse(object, "(y*y*IO!w*OII)", &bound->offsets, &bound->blocks, &tensor_count, &PyTuple_Type, &payloads,
                     &bound->positions, &spans, &start, &stop))
        return 0;
    if (spans != Py_None && PyObject_GetBuffer(spans, &bound->spans, PyBUF_SIMPLE) < 0) return 0;
    size_t count = (size_t)PyTuple_Size(payloads);
    bound->buffers = PyMem_Calloc(count, sizeof *bound->buffers);
    bound->payloads = PyMem_Calloc(count, sizeof *bound->payloads);
    if (!bound->buffers || !bound->payloads) return PyErr_NoMemory(), 0;
    bound->table_size = count * tensor_count;
    bound->batch = (Batch){get_block_layout(bound->offsets),
                           bound->blocks.buf,
                           bound->payloads,
                           bound->positions.buf,
                           LENGTH(bound->blocks, BatchBlock),
                           count,
                           tensor_count,
                           start,
                           stop,
                           bound->spans.buf,
                           LENGTH(bound->spans, uint16_t)};
    for (size_t update = 0; update < count; update++) {
        Py_buffer *buffer = bound->buffers + update;
        if (PyObject_GetBuffer(PyTuple_GetItem(payloads, (Py_ssize_t)update), buffer, PyBUF_SIMPLE) < 0) return 0;
        bound->payloads[update] = (Payload){buffer->buf, (size_t)buffer->len};
    }
    if (is_consistent(bound)) return 1;
    PyErr_SetString(PyExc_ValueError, "block_offsets, blocks, tensor_count, positions and spans are inconsistent");
    return 0;
}

static PyObject *call_index_updates(PyObject *module, PyObject *arguments) {
    BOUND_BATCH(bound);
    BUFFER(header);
    BUFFER(entry_counts);
    BUFFER(is_valid);
    if (!PyArg_ParseTuple(arguments, "O&y*w*w*", convert_batch, &bound, &header, &entry_counts, &is_valid)) return NULL;
    REQUIRE(bound.batch.stop <= bound.batch.update_count && LENGTH(is_valid, uint8_t) == bound.batch.update_count);
    REQUIRE(LENGTH(entry_counts, uint16_t) == LENGTH(bound.positions, uint32_t) && header.len == HEADER_SIZE);
    Py_BEGIN_ALLOW_THREADS
    index_updates(&bound.batch, header.buf, entry_counts.buf, is_valid.buf);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *call_decode_updates(PyObject *module, PyObject *arguments) {
    BOUND_BATCH(bound);
    BUFFER(indices);
    BUFFER(values);
    if (!PyArg_ParseTuple(arguments, "O&w*w*", convert_batch, &bound, &indices, &values)) return NULL;
    REQUIRE(bound.batch.stop <= bound.batch.update_count && indices.len == values.len);
    Status status;
    RUN_WITH_SCRATCH(Workspace,
                     status = decode_updates(&bound.batch, scratch, indices.buf, values.buf, LENGTH(values, float)));
    REQUIRE(status == STATUS_OK);
    Py_RETURN_NONE;
}

static PyObject *call_scan_updates(PyObject *module, PyObject *arguments) {
    BOUND_BATCH(bound);
    BUFFER(statistics);
    BUFFER(is_valid);
    BUFFER(is_marked);
    BUFFER(marks);
    if (!PyArg_ParseTuple(arguments, "O&w*w*y*w*", convert_batch, &bound, &statistics, &is_valid, &is_marked, &marks))
        return NULL;
    REQUIRE(LENGTH(is_marked, uint8_t) == bound.batch.block_count && marks.len == is_marked.len * BLOCK_SPAN_COUNT);
    REQUIRE(bound.batch.stop <= bound.batch.update_count && LENGTH(is_valid, uint8_t) == bound.batch.update_count);
    REQUIRE(LENGTH(statistics, Statistics) == bound.table_size);
    RUN_WITH_SCRATCH(Workspace,
                     scan_updates(&bound.batch, scratch, statistics.buf, is_valid.buf, is_marked.buf, marks.buf));
    Py_RETURN_NONE;
}

static PyObject *call_measure_updates(PyObject *module, PyObject *arguments) {
    BOUND_BATCH(bound);
    BUFFER(transforms);
    BUFFER(statistics);
    if (!PyArg_ParseTuple(arguments, "O&y*w*", convert_batch, &bound, &transforms, &statistics)) return NULL;
    REQUIRE(bound.batch.stop <= bound.batch.update_count && LENGTH(transforms, Transform) == bound.table_size);
    REQUIRE(LENGTH(statistics, Statistics) == bound.table_size);
    RUN_WITH_SCRATCH(Workspace, measure_updates(&bound.batch, scratch, transforms.buf, statistics.buf));
    Py_RETURN_NONE;
}

static PyObject *call_sketch_updates(PyObject *module, PyObject *arguments) {
    BOUND_BATCH(bound);
    BUFFER(transforms);
    BUFFER(hashes);
    BUFFER(rows);
    BUFFER(units);
    BUFFER(squared_norms);
    BUFFER(probe);
    BUFFER(products);
    unsigned int stored_count;
    if (!PyArg_ParseTuple(arguments, "O&y*y*Iy*(w*w*w*w*)", convert_batch, &bound, &transforms, &hashes, &stored_count,
                          &probe, &rows, &units, &squared_norms, &products))
        return NULL;
    REQUIRE(bound.batch.stop <= bound.batch.update_count && LENGTH(transforms, Transform) == bound.table_size);
    Sketches sketches = {.count = LENGTH(hashes, SketchHash),
                         .stored_count = stored_count,
                         .rows = rows.buf,
                         .units = units.buf,
                         .squared_norms = squared_norms.buf,
                         .probe = probe.len ? probe.buf : NULL,
                         .products = products.buf};
    size_t stored_width = 0;
    REQUIRE(LENGTH(products, int32_t) == bound.batch.update_count);
    REQUIRE(LENGTH(squared_norms, int32_t) == LENGTH(units, double));
    REQUIRE(sketches.count <= MAX_SKETCH_COUNT && LENGTH(units, double) == sketches.count * bound.batch.update_count);
    for (size_t i = 0; i < sketches.count; i++) {
        SketchHash hash = sketches.hashes[i] = ((const SketchHash *)hashes.buf)[i];
        REQUIRE(hash.width > 0 && hash.width <= MAX_SKETCH_WIDTH && (hash.width & (hash.width - 1)) == 0);
        REQUIRE(i + 1 < sketches.count || !probe.len || LENGTH(probe, int16_t) == hash.width);
        sketches.total_width += hash.width;
        stored_width += i < stored_count ? hash.width : 0;
    }
    REQUIRE(LENGTH(rows, int16_t) == stored_width * bound.batch.update_count);
    RUN_WITH_SCRATCH(Workspace, sketch_updates(&bound.batch, scratch, transforms.buf, sketches));
    Py_RETURN_NONE;
}

static PyObject *call_merge_updates(PyObject *module, PyObject *arguments) {
    BOUND_BATCH(bound);
    BUFFER(transforms);
    BUFFER(floors);
    BUFFER(merged);
    if (!PyArg_ParseTuple(arguments, "O&y*y*w*", convert_batch, &bound, &transforms, &floors, &merged)) return NULL;
    REQUIRE(holds_blocks(&bound.batch, merged) && LENGTH(transforms, Transform) == bound.table_size);
    REQUIRE(LENGTH(floors, double) == bound.batch.tensor_count);
    Status status;
    RUN_WITH_SCRATCH(Workspace, status = merge_updates(&bound.batch, scratch, transforms.buf, floors.buf, merged.buf));
    if (status) return PyErr_NoMemory();
    Py_RETURN_NONE;
}

static PyObject *call_clip_rare_entries(PyObject *module, PyObject *arguments) {
    BOUND_BATCH(bound);
    BUFFER(transforms);
    BUFFER(merged);
    BUFFER(bounds);
    unsigned int max_count, group_count;
    if (!PyArg_ParseTuple(arguments, "O&y*IIy*w*", convert_batch, &bound, &transforms, &max_count, &group_count,
                          &bounds, &merged))
        return NULL;
    REQUIRE(group_count > 0 && LENGTH(bounds, RareEntryBound) == bound.batch.tensor_count);
    REQUIRE(holds_blocks(&bound.batch, merged) && LENGTH(transforms, Transform) == bound.table_size);
    RUN_WITH_SCRATCH(Workspace, clip_rare_entries(&bound.batch, scratch, transforms.buf, max_count, group_count,
                                                  bounds.buf, merged.buf));
    Py_RETURN_NONE;
}

PyMethodDef batch_methods[] = {
    {"index_updates", call_index_updates, METH_VARARGS, NULL},
    {"decode_updates", call_decode_updates, METH_VARARGS, NULL},
    {"scan_updates", call_scan_updates, METH_VARARGS, NULL},
    {"measure_updates", call_measure_updates, METH_VARARGS, NULL},
    {"sketch_updates", call_sketch_updates, METH_VARARGS, NULL},
    {"merge_updates", call_merge_updates, METH_VARARGS, NULL},
    {"clip_rare_entries", call_clip_rare_entries, METH_VARARGS, NULL},
    {NULL, NULL, 0, NULL},
};
