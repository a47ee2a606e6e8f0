# Compiled, sparse and parametrized one-hot layers sent every column

**Found by** an independent tester of the SDK (a model). The first two had been [fixed](sparse-inputs-trained-nothing.md) and [undone](compiled-module-ran-twice.md) once.

**Symptom.** Updates had 389 to 400 of 400 columns, and showed 19 or 20 of the 20 merchants with one fraud, without a warning. So they did after dropout or standardization of one-hot columns beside an embedding.

**Cause.** The guard needed an eager call with strided inputs, a parameter named `weight`, and beside a trained output the values 0 and 1.

**Fix.**

- Sparse inputs are counted, hashed and split by their indices.
- The weight of a parametrized or pruned layer is its only parameter with that shape.
- Beside a trained output, two columns that have only 0 and the same value up to 2 are indicators after dropout. Two hidden units do not have equal values. So are two whose two values have the product -1, as after standardization.
- The hook on a weight's gradient also runs for a compiled layer. A column of zeros there, in a layer that no `Linear` of that width precedes, makes the next `submit()` repeat about 1,000 records eagerly.
  The first attempt repeated every compiled model, between the loop's forward and backward pass. Now a model with dense inputs is usually not repeated, and the attributes are restored. After `module.compile()`, the same evidence wraps the compiled call, so that it is observed.

| Option | Verdict |
|---|---|
| Take an argument of the compiled module that has the layer's width for its input | Not built. A padding mask can have that width, and `forward` often builds the columns |
| Repeat whenever a quarter of a gradient's columns are zero | Built and dropped. A hidden layer after inactive units has that too, and caused a false warning |
| Without any observed call, omit the columns that most gradients lack | Not built. A large batch has every category, and a small one lacks frequent ones |

**Open.** Without an observed call, every column is sent, with a warning. Standardized columns leave no zero in a gradient. Copies, and the buffer of `spectral_norm`.

**Cost.** With 402 columns and 256 records, a compiled step takes 5.7 ms instead of 2.1, and a submit 45 ms, about as without the compiler (4.4 and 17). A sparse step with 131,072 columns takes 3.2 ms and a submit 31. Single runs on a loaded core.
A sparse layer with a loss other than cross-entropy now needs `augment_batch` for its rare columns, as a dense one does.

**Tests.** In `tests/privacy/test_torch_support.py`, those with `compiled`, `sparse_inputs` or `parametrized` in their names, and the cases `joined dropout` and `joined standardized`.
