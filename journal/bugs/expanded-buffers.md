# A buffer from `expand()` raised RuntimeError, or loaded wrong values

- **Found by** reading the PyTorch adapter, and reproduced for three types.
- **Symptom.** Scoring a holdout, or loading a bfloat16 or integer buffer, raised PyTorch's `RuntimeError`. A float32 buffer silently received the version's last row in every row.
- **Cause.** The rows of such a tensor are one piece of memory, but a version holds a value for each element.
- **Fix.** The tensor gets its own contiguous memory before the first write. One that views a trained tensor is still an `InputError`.
- **Test.** `tests/trainer/test_expanded_tensors.py`.
