# A bit-exact spectrum

**Problem.** The rule flattens the singular values of each merged matrix. The first version used LAPACK's `eigh`, whose
bits depend on the machine, and whose cost is cubic in the matrix's width.

**Decision.** Operands are rounded to so few bits that a float64 BLAS product never rounds. Everything else is built
from such products: the largest eigenvalue by repeated squaring, and the inverse square root by Newton-Schulz. Up to
rank 128 the whole Gram matrix is used. Above it, one subspace iteration finds 60 directions, and the others share one
factor, which four probe vectors measure. The subspace comes from the seal's seed, so no trainer can avoid it.

Two options were rejected without a measurement. An eigensolver in C would be more code. A constant factor outside the
subspace would amplify a flat spectrum five times, where the definition leaves it unchanged.

Relative error against a singular value decomposition, at an amplification of 5:

| Matrix | Error |
|---|---|
| Rank up to 128, five spectra | Under 1% |
| 768 × 768, singular values i^-1, i^-0.5, i^-0.25 | 0.4%, 6%, 15% |
| 768 × 768, Gaussian noise | 35% |
| 133 real merges of 377 × 377 (`residual` on `payments`, 16 trainers) | Median 8%, maximum 15% |

The guess that few singular values matter was therefore only partly right: a wide, slowly falling spectrum is flattened
less than defined. The effect of that on learning is not measured.

50M parameters take 2.0, 1.4, 1.3 and 1.0 s on one core as square matrices of width 512, 1,024, 2,048 and 7,000. Four
threads reduce width 2,048 to 0.4 s, but raised width 512 to 4.2 s, so small matrices run on one thread. These are
single runs on a loaded machine.
