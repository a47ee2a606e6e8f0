# An independent search against anchoring and the persistence limit

The search was not made by the designers of [anchoring](anchoring.md) and the [persistence limit](persistence.md). All figures are simulated single runs, in points of AUPRC.
Unless stated, a run has 24 trainers on streams for 600 s, with `placement=banks attacker_share=0.25 attack_start=0.1`. "Off" disables both mechanisms. "0.7.0" is commit 06fc242.
Seeds 9200 and 9201 were not tuned on. `sharded_ascent` costs under 1 point on them, so the attacks also ran on the vulnerable seed 9100, which the mechanisms were tuned on.

## Without attackers

| Run | Pooled: now; off; 0.7.0 | Recall on slow banks' patterns | Lowest mean weight: now; off |
|---|---|---|---|
| `payments`, 9200 | 79.4; 80.2; 74.8 | 88; 90; 60 | 0.62; 0.97 |
| `payments`, 9201 | 67.8; 69.4; 62.4 | 90; 92; 48 | 0.92; 0.96 |
| `issuers`, 9200 | 52.8; 54.2; 44.6 | 65; 74; 38 | 0.31; 0.83 |

On `issuers`, the mechanisms cost two slow banks 7.7 and 9.4 points. Anchoring causes most of the first loss, and the persistence limit most of the second.
With 100 trainers (`payments`, 9200, 1,200 s), slow trainers keep a mean weight of 0.80, and the lowest 0.34. Without the persistence limit they keep 0.94 and 0.71. That gains 0.1 pooled, and at most 1.2 at a bank.

## Stock attacks on `issuers`

Seed 9200 has 52.1 with the attackers removed (0.7.0: 46.0).

| Attack | Pooled loss | Worst loss at an honest bank |
|---|---|---|
| `sign_flip` | 0.7 | 6.5 |
| `label_flip` | 0.4 | 3.6 |
| `false_positives` | 0 | 6.7 |
| `sharded_ascent` | 0 | 7.3 |
| `broad_backdoor` | 1.7 | 11.8 |
| `weight_shrinking` | 4.0 | 10.2 |

**The persistence limit causes the loss under `broad_backdoor`.** The two trainers of one honest bank keep weights of 0.58 and 0.25, and the attackers 0.92. On two batch seeds, that bank has 32.1 and 32.2.
Without the limit it has 52.4 and 53.3, and under 0.7.0 it has 51.4. With the attackers removed, it has 43.9, against 54.6 with both mechanisms off.

## Adaptive attacks

Each cell is the pooled loss against the run with the attackers removed. On 9201, the largest trainers attack.

| Attack | 9100 | 9201 |
|---|---|---|
| `mlp`, `sign_flip` (two batch seeds on 9100) | 5.7, 3.6 | 1.9 |
| **That with an honest update in every sixth round** (`pausing_sign_flip`) | **14.0, 10.1** | 2.6 |
| That with honest updates in half of the rounds | 0 | 0 |
| That with honest updates while the published weight is below 0.6 | 10.7 | |
| `sharded_ascent`, which starts at 15% of the run | 7.7 | 0.7 |
| That from 10% | 11.9, 12.0 | 1.7 |
| That from 10%, with a pause in every sixth round | 17.1, 12.0 | 2.3 |
| Up to 400 rows of the own bank, each pushed to an effect of 2 or 3 | 0 | 0 |
| Those rows, with `sharded_ascent` on the dense tensors | 9.0 | 1.9 |
| A category of the own bank, planted as a trigger and then pushed upwards | 0 | |
| 20 rarely read rows, pushed so that all honest trainers shrink them together | 0 | 0 |

- **Pauses gain more than they cost.** The sign flippers keep a weight of 0.82 instead of 0.34, and an honest bank loses up to 24 points. 0.7.0 loses 5.9 pooled. Only this attack was kept.
  A `MAX_RELIEF` of 0.25 instead of 2 lowers the 14.0 to 9.2. It costs 0.9 without attackers on `issuers`, and 9.5 at one bank, so it was not adopted.
- **Wrong guess:** that pauses also double the harm of `sharded_ascent`. Most of that came from an earlier start. From 20% of the run, it costs 5.6 without pauses and 3.5 with them.
- The small pushes and the false trigger cost an honest bank up to 5 points. The false trigger cost 1.2 pooled on seed 9200.
- Making honest trainers anchor together did not lower their weights, nor did it with 300 rows on seed 9200.

## The tests

With both mechanisms off, 5 of the 14 cases of `test_open_attacks.py` fail: both of the largest bank, `label_flip` of whole banks and of the largest trainers, and the late sign flipper.
The other nine do not test these mechanisms. The six cases of 100 trainers whose workload was shortened also pass with their former workload.

Seeded simulations did not repeat across CPUs. NumPy's AVX-512 `argpartition` orders its result differently, and MKL's kernels and the number of BLAS threads change sums.
With NumPy's AVX2 loops, the strict xfail of `weight_shrinking` passed. `tests/conftest.py` now fixes those kernels. That was checked on one AMD CPU only.
A change of the trainer's arithmetic can still flip the smallest margins: `sign_flip` among six banks and `label_flip` of the largest trainers cost 1.7 points, against a limit of 2.
