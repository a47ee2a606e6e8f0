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
