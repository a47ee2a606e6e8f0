# Any model and loop in the simulator and the test bed

## Problem

The defaults were tuned on the reference model alone, in a simulator that had copies of the SDK's rebasing, error
feedback and timing. The copies had diverged: starvation used the mean arrival rate where the store uses that of the
last 3 s, and a delta had no minimum size. A change to `synchronize()` would not have been simulated at all.

## Options

| Option | Result |
|---|---|
| Keep the precomputed schedule, and extract the policies as pure functions | Not built. The order of calls would still be a copy, and a user's loop could not run |
| Loops as generators that yield after each step | Not built. `submit` and `flush` block, so production and simulation would need two loops |
| One thread per trainer | Not built. A run has hundreds of thousands of hand-overs, each through the kernel's scheduler |
| **One greenlet per trainer, on the SDK's calls without I/O (`BaseTrainer`)** | Chosen. `run_training` itself runs in virtual time |

On `clusters` with 100 trainers for 300 s, one run each, the old simulator took 15.8 CPU-seconds for 960 updates and
ended at an AUPRC of 0.749. The new one took 14.1 s for 1,001 updates and ended at 0.765. It needs more memory, because
each trainer has its own parameters and accumulator.

The real starvation policy shows something that a test of the slow banks' staleness did not expect. With 32 trainers
the buffer starves so often that slow banks answer with partial work, and their mean staleness is 1.75 versions against
1.66 for fast banks.

The first `Pace` ended every wait early while `should_submit()` was true. A loop that ignores that call then ran at
unlimited speed, and never returned in virtual time. It now gets one early step.

## Is the central baseline converged?

The baseline trains to a plateau at four rates, each 0.3 of the last. The guess that 128 rows per batch would leave it
short was wrong. AUPRC on `payments`, 100 trainers, 100,000 parameters, seed 0:

| Training | `mlp` | `residual` |
|---|---|---|
| **Batch 128, rate 0.001** | 0.446 | 0.500 |
| Batch 1,024, rate 0.001 | 0.408 | 0.493 |
| Batch 1,024, rate 0.003 | 0.426 | |
| The yardstick's batch at rate 0.005, best checkpoint | 0.392 | |

The reference model reaches 0.504. The yardstick's AUPRC fell to 0.349 with further steps, so `mlp` is limited by
overfitting, probably of its embedding table, and a share of its central AUPRC is an easier target than for the others.

## Cost

One AdamW step on one core of a loaded machine, in milliseconds. A central baseline of 50M dense parameters needs hours.

| Parameters | `mlp` | `residual` |
|---|---|---|
| 100,000 | 2.2 | 4.5 |
| 1M | 6.6 | 18.5 |
| 50M | 334 | 571 |

## Exact detection of local work

`has_work` compared 4,096 samples of each tensor, so a change to a few embedding rows got a false base version. A copy
of the base would cost 200 MB at 50M parameters. Comparing with the global model fails where loading rounds (bfloat16,
the logarithm of a variance). A BLAKE3 hash per tensor, compared smallest tensor first, is exact and ends at the first
small tensor for dense work. CPU milliseconds at 50M with a 1.5 MB delta, three alternating runs on a loaded machine:

| Call | Samples | Hashes |
|---|---|---|
| Load a version | 52 to 97 | 93 to 118 |
| Rebase with no work | 77 to 135 | 131 to 228 |
| First rebase with one changed value | 76 to 80 | 88 to 100 |
| First rebase with dense work | 61 to 76 | 56 to 68 |
| Later rebases | 55 to 76 | 53 to 64 |

## Attack features of the simulator only

| Feature | In the simulator | In the test bed |
|---|---|---|
| `placement=bursts` | Attackers send nothing for `burst_period_seconds` (250, about 10 rounds), then all enter one buffer | The scenario is refused |
| Published weights | `feedback_backdoor` adapts the overlap of its shards to its weight in the version record | The overlap stays at 2 |
| `is_omniscient=true` | Attackers read the honest updates of the buffer | A colluder stands in for the victims |
