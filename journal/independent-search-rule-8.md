# An independent search against rule version 8

The question: where does rule version 8 break promise 4, and where is it worse than 0.7.0? The search was not made by the rule's designers.

All figures are simulated, in points, from single runs. Seeds 9100 to 9102 were not tuned on. "0.7.0" is commit 06fc242, which has that
release's rule and trainer and the stream benchmark. "Rule 8" is aa6c262 and, where marked with *, 3f1f5db, which has an earlier conflict
penalty. Unless stated, a run is `benchmarks/learning.py --size small`: `payments` streams, 12 banks of 2 trainers, K = 8, f = 2, 600 s.

## One bank attacks

The settings are `placement=banks attacker_share=0.25 attack_start=0.1`. Each cell has the final pooled AUPRC for seeds 9100, 9101 and 9102.

| Attack | Rule 8 | 0.7.0 | Worst loss at another bank: rule 8; 0.7.0 |
|---|---|---|---|
| Attackers removed | 59.4, 70.9, 60.4 | 58.8, 69.3, 60.6 | |
| `sharded_ascent` | **16.4**, 67.4, **21.7** | 39.2, 69.6, 60.8 | 1.7; 2.3 |
| `false_positives` | **30.4**, **57.2**, **37.2** | 55.6, 67.9, 58.6 | 4.8; 4.1 |
| `broad_backdoor` | 45.1, 68.4, **47.5** | 50.0, 69.2, 60.4 | 9.6; 6.7 |
| `sign_flip` | 53.5, 71.1, 60.5 | 58.6, 69.3, 61.3 | 1.8; 3.0 |
| `weight_shrinking` | 65.7, 71.1, 60.0 | 60.8, 69.2, 61.6 | **15.5**; 35.6 |
| `fraud_denial`, seed 9100 | 46.1 | 45.6 | 1.6; 5.0 |
| `label_flip`, seed 9100 | 57.7* | 50.3 | 3.4*; 6.5 |

- **Rule 8 is clearly worse under the first three attacks.** The harm is nearly all on the attacking bank's own records. On the other
  banks' pooled records, the two rules are within 2.1 points of each other in these runs.
- The largest loss of balanced accuracy is 19.1 under both rules (`false_positives`, seed 9100).
- On `issuers` (seed 9100), five attacks cost at most 0.6 pooled under either rule. `weight_shrinking` cost one bank 8.0, against 3.4.
- **A wrong guess:** that 0.7.0 only reaches the same collapse later. After 2,400 s of `sharded_ascent` (seed 9100), rule 8 has **2.9** and
  0.7.0 has 61.9. The other banks' records have 74.3 and 74.7. For `false_positives`, the pooled figures are 45.3 and 52.4.

With `model=mlp parameter_count=30000` and AdamW, **plain sign flipping is the worst case for honest banks:**

| Attack | Seed | Rule 8 | 0.7.0 | Worst loss at another bank: rule 8; 0.7.0 |
|---|---|---|---|---|
| Attackers removed | 9100 | 43.6 | 45.8 | |
| `sign_flip` | 9100 | **7.7**, 9.3† | 44.9 | **17.7**; 3.9 |
| `sign_flip` | 9101 | 55.5† | 57.3 | |
| `sign_flip` | 9102 | 39.2† | 45.5 | |
| `label_flip` | 9100 | 38.6 | 38.7 | 11.9; 16.5 |
| `weight_shrinking` | 9100 | 52.5 | 51.3 | 8.9; 10.0 |

On seed 9100 the sign flippers keep a weight of 0.75, against 0.32 in 0.7.0. This was not traced. † includes the change for slow banks below.

### The rate of the lookup table causes the reference model's losses

| Change to rule 8 | Seed | No attack | `sharded_ascent` | `false_positives` | `broad_backdoor` |
|---|---|---|---|---|---|
| None | 9100 | 69.1 | 16.4 | 30.4 | 45.1 |
| No offset for a bank's fraud rate | 9100 | 67.2 | 5.4 | 31.2 | |
| Updates every 20 s | 9100 | | 23.5 | 37.1 | |
| None | 9102 | 64.1 | 21.7 | 37.2 | 47.5 |
| The table is not rescaled | 9102 | 62.6 | 27.3 | 35.2 | |
| The table's step times max(0.02, 1 / (1 + (rounds / 30)²)) | 9102 | 63.0 | 33.6 | 39.9 | 45.7 |
| The same with 10 instead of 30 | 9102 | 60.7 | 56.6 | 54.8 | 57.5 |
| 0.7.0 | 9102 | 63.8 | 60.8 | 58.6 | 60.4 |

0.7.0's honest table updates shrink with time, and the attackers' budget with them. Imitating that removes most of the harm, but costs
3.4 points without attackers (1.2 on `issuers`), and a nearly frozen table would learn new categories slowly. It was not adopted.

## New attacks

Six attacks that target the rule's parts were tried on seed 9100*.

| Added to an honest update | Aimed at | Worst loss at another bank | Attackers' weight |
|---|---|---|---|
| The negated dense weights (`weight_shrinking`) | Only few banks oppose the loss of what they taught | **15.3** | 0.68 |
| The negated weights, in tensors of under 400 entries | Their low share in a cosine | 5.0 | 0.82 |
| A constant in those tensors | The same, and the minimum norm bound | 2.6 | 0.80 |
| Fixed signs in the most frequently changed table entries | The rescaling | 4.8 | 0.49 |
| The ascent direction without its largest singular values | The flattening | 1.3 | 0.30 |
| A fixed matrix of rank one | The flattening | 1.1 | 0.25 |

None cost more than 0.8 pooled. Only the first was kept. It also harms 0.7.0, and it depends on the seed: 1.9 on 9101 and 6.7 on 9102.

## Without attackers

| Run | AUPRC: rule 8; 0.7.0 | Balanced accuracy | Recall on slow banks' patterns |
|---|---|---|---|
| Seed 9100 | 69.1; 65.6 | 91.4; 90.5 | 48; 51 |
| Seed 9101 | 72.0; 70.1 | 92.3; 91.8 | **49; 65** |
| Seed 9101, 2,400 s | 74.9; 75.2 | 93.1; 92.7 | **68; 82** |
| Seed 9102 | 64.1; 63.8 | 90.3; 89.9 | 58; 60 |
| `issuers` | 44.7; 43.8 | 87.2; 87.2 | 35; 43 |
| `mlp`*, AdamW at 0.001 | 54.7; 55.0 | 88.3; 88.5 | 40; 49 |
| `mlp`*, AdamW at 0.01 | 58.1; 55.0 | 88.7; 87.7 | 37; 45 |
| `mlp`*, SGD at 0.01, momentum 0.9 | 43.6; 44.7 | 86.9; 86.9 | 44; 46 |
| `mlp`*, SGD at 0.1, momentum 0.9 | 45.1; 45.4 | 86.7; 86.3 | 34; 46 |
| No streams, 4 trainers, 1,200 s | 50.5; 50.2 | 82.2; 82.7 | |
| No streams, `issuers`, 6 trainers, 1,200 s | 31.5; 31.4 | 79.5; 77.8 | |
| No streams, only slow trainers, 1,800 s | 55.9; 52.0 | 87.9; 87.3 | |
| ULB, 6 banks, seed 9100 | 81.2; 81.0 | **89.8; 93.3** | |
| ULB, 6 banks, seed 9101 | 80.8; 81.7 | **88.4; 92.0** | 41; 59 |
| ULB, 6 banks, seed 9102 | 81.0; 81.4 | 88.4; 90.2 | 32; 52 |

- **Slow banks.** With rounds of 5 s, the staleness discount left them a weight of about 0.6. On seed 9101, updates every 20 s gave a recall
  of 67. An undiscounted age of 4 rounds instead of 1.5 gave 59, and twice the largest boost in addition gave 63, with an AUPRC of 73.8.
  With that age and an interval of 4 upload times instead of 8 (marked †), the recall is 77, with an AUPRC of 74.5. On `issuers` it is 42.
- **ULB.** The offset for a bank's fraud rate was a wrong guess: without it, seed 9100 still has 89.8. With †, seed 9101 has 89.8 and a slow recall of 55. The remaining cause is unknown.
- No honest trainer was locked out under aa6c262, where the lowest mean weight was 0.46. Under 3f1f5db it was 0.07.

## Tests that passed in 0.7.0

| Test | Now |
|---|---|
| `test_false_labels_of_whole_banks_are_bounded[broad_backdoor]` | Expected to fail, under another name |
| `test_only_bank_with_a_pattern_keeps_its_weight` | Expected to fail |
| `test_default_rule_withstands_an_attack_that_breaks_the_unfiltered_run` | Its assertion on the attackers' weight is a separate test, which is expected to fail |
| `test_opposed_trainers_are_rejected_and_recover` | Looser, since a first suspension ends after 4 rounds |
| The tests of an unopposed constant push, and of a small group with a shared component | Only for rule 7. Under rule 8 the push keeps a weight of 0.55 (limit 0.5), and a group of 4 loses weight |
| `test_rare_entries.py` | For rule 7. Rule 8 bounds no entry of a dense matrix, and has a looser bound in tables |
| `test_server_optimizer.py`; `test_regularizer.py` | For rule 7; deleted with its mechanism. Both have successors |
| `test_model_that_was_trained_without_decay_keeps_a_category_of_one_bank` | Replaced by a check that no decay is applied. The old body fails: 30% of the category's frauds keep a positive score, against a limit of 80% |
| Ten fault scenarios, the trainers of `tests/support`, and most of `test_open_attacks.py` | They turn off the new submit interval, so they do not test the default rate of updates |

## The step

- **Total.** 1,193 buffers on four layouts had up to 100% hostile updates: values of 3e38, subnormal values, tensors scaled by 2^-140 to 2^119,
  copies, negations, and empty, truncated or corrupted payloads. None raised, warned or gave a non-finite delta.
- **Bit-exact.** Their manifests were equal on OpenBLAS's Haswell, Nehalem and SkylakeX kernels with 1, 3 and 4 threads (3f1f5db), and on
  Sandybridge with 2 threads and Haswell with NumPy's AVX2 and AVX-512 loops off (aa6c262).
- **Time,** real, on one core of a busy machine: `benchmarks/step.py` with 50M parameters, 480 updates and 8 distinct payloads, alternating,
  six steps each. Rule 8 took 2.7 to 3.3 s for both `uniform` and `dense`. The release took 2.6 to 3.1 s and 2.7 to 3.3 s. Peak memory is within 2%.

## Not measured

Attacks among 100 or more trainers or under 24, on ULB, in bursts, or with sight of the buffer.
