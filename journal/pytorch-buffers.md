# Which PyTorch tensors a version determines

## Problem

Only parameters and running statistics were shared. A model with `spectral_norm`, a random projection or a permutation
in a buffer loaded without an error and computed other outputs. `torch.compile` around a part also changed its names.

## Options

| Tensor | Option | Verdict |
|---|---|---|
| Finite float buffers | Constants | Wrong for moving averages, and version 0 cannot show which buffers will change |
| | **Merged** | A buffer that nobody changes stays exact. Like a frozen parameter, it is open to poisoned updates |
| Integer buffers | Merged as floats | float32 loses 64-bit keys, and one poisoned index would crash every trainer |
| | **Constants in `Genesis.application`** | Exact and immutable. Changing one is an error, since no export could reproduce it |
| One integer that starts at 0 | A constant | Would refuse ordinary step counters and `initialized` flags |
| | **Merged and rounded** | |
| Vectors of `spectral_norm` | Merged | Sparse updates of a vector and of its matrix arrive separately, so they need not match |
| | **Recomputed on load, from a fixed start** | Equal in every module |

Only the chosen options were built. After 50 power iterations the normalized weight of a random square matrix has a
spectral norm of 1.000, 1.004 and 1.006 at widths 64, 512 and 2,048; PyTorch's initial 15 give 1.008, 1.022 and 1.023.
They take 4, 7 and 134 ms per layer and version.

The consortium's layout, not the module, decides which buffers are shared. An older consortium therefore keeps working,
but its buffers cannot be repaired: version 0 never held them.

Two exports of one version differed because safetensors writes its metadata in a random order. The header is now sorted.

## Handling of each tensor

| Tensor | Handling |
|---|---|
| Parameters | Shared as float32 and changed in place. Rounding to bf16 or float16 never counts as work |
| Tied parameters | Shared once, under the first name |
| Frozen parameters | Part of the global model. This trainer sends no change to them |
| Persistent `running_mean`, `running_var` | Shared. The variance is stored as `running_log_var`, so no merge can make it negative |
| Other floating-point buffers, and a single integer or boolean that starts at 0 | Shared, as `NAME:state` |
| Other integer buffers, and buffers with infinite values | Constants of version 0, up to 7 MiB when compressed. Changing one is an `InputError` |
| The vectors of `spectral_norm` | Recomputed from the weights whenever a version is loaded |
| Buffers with `persistent=False`, `num_batches_tracked`, extra state, optimizer state | Local, never changed |

Shared buffers are sent as values, with no residual, and each version moves towards their robust mean.

If release 0.5.0 or earlier wrote version 0, it holds only parameters and running statistics. The other buffers then stay
local, and a warning names them.
