/* Argument handling shared by the Python entry points. _native.pyi documents each of them. */
#ifndef VOLARY_BINDING_H
#define VOLARY_BINDING_H

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "codec.h"

/* A buffer that is released when it leaves scope. */
#define BUFFER(name) __attribute__((cleanup(PyBuffer_Release))) Py_buffer name = {0}
#define LENGTH(buffer, type) ((size_t)(buffer).len / sizeof(type))

/* Run `statement` without the GIL, with uninitialized memory for one `type` in `scratch`. */
#define RUN_WITH_SCRATCH(type, statement)                                                                              \
    do {                                                                                                               \
        type *scratch = aligned_alloc(_Alignof(type), sizeof(type));                                                                          \
        if (!scratch) return PyErr_NoMemory();                                                                         \
        Py_BEGIN_ALLOW_THREADS                                                                                         \
        statement;                                                                                                     \
        free(scratch);                                                                                                 \
        Py_END_ALLOW_THREADS                                                                                           \
    } while (0)

#define REQUIRE(condition)                                                                                             \
    do {                                                                                                               \
        if (!(condition)) return PyErr_Format(PyExc_ValueError, "%s requires %s", __func__, #condition);               \
    } while (0)

INLINE BlockLayout get_block_layout(Py_buffer offsets) {
    return (BlockLayout){offsets.buf, (uint32_t)LENGTH(offsets, uint32_t) - 1};
}

INLINE bool is_block_layout(Py_buffer buffer) {
    const uint32_t *offsets = buffer.buf;
    size_t length = LENGTH(buffer, uint32_t);
    bool is_valid = length >= 2 && length <= UINT16_MAX + 1;
    for (size_t i = 1; i < length; i++)
        is_valid &= offsets[i] > offsets[i - 1] && offsets[i] - offsets[i - 1] <= BLOCK_SIZE;
    return is_valid;
}

INLINE size_t get_model_size(Py_buffer offsets) { return ((uint32_t *)offsets.buf)[LENGTH(offsets, uint32_t) - 1]; }

/* accumulator_binding.c */
PyObject *call_compute_checksum(PyObject *module, PyObject *arguments);
PyObject *call_add_parameters(PyObject *module, PyObject *arguments);
PyObject *call_subtract_parameters(PyObject *module, PyObject *arguments);
PyObject *call_find_changes(PyObject *module, PyObject *arguments);
PyObject *call_transfer_entries(PyObject *module, PyObject *arguments);
PyObject *call_rebase_parameters(PyObject *module, PyObject *arguments);

extern PyMethodDef batch_methods[], table_methods[]; /* batch_binding.c and tables_binding.c */
extern PyMethodDef whitening_methods[];              /* whitening.c */

/* undo.c */
PyObject *call_save_lines(PyObject *module, PyObject *arguments);
PyObject *call_read_ranges(PyObject *module, PyObject *arguments);

#endif
