# Updates omit the categories with few frauds

All figures are simulated, and each is one run unless it says otherwise.

## Problem

A balanced batch weights a fraud about 100 times as much as a legitimate record. One fraud therefore decides the direction of its merchant's embedding row, and a
competitor that hosts a replica reads that row.

`benchmarks/merchant_leak.py` runs 30 trainers with 200,000 records and 1M parameters for 400 s. The attacker knows which merchants occur at a trainer. For each row it sums, over all
updates of the trainer and of its bank, how often the row is present, its signs and magnitudes along the direction that raises scores, its norms and its raw values. LightGBM is fitted on the true answers
of half of the banks. A result is the share of merchants with fraud that it finds at the other banks, at 1% false positives.

The fair baseline is not popularity alone. The other banks' updates show which merchants are compromised everywhere, which is no leak of this trainer.

## Options

Seed 0 was the tuning seed. In this table, a row is sent if its category has k frauds, observed or expected.

| k | `clusters` | AUPRC, slow recall | `payments` | AUPRC, slow recall |
|---|---|---|---|---|
| Every row | 63% | 82.3, 74 | 44% | 64.8, 82 |
| 3 | 20% | 82.3, 74 | 18% | 64.7, 79 |
| 5 | 18% | 82.4, 74 | 16% | 64.7, 79 |
| 10 | 16% | 82.3, 75 | 16% | 64.9, 78 |
| Other banks' updates only | 15 to 16% | | 15 to 18% | |
| Popularity only | 12% | | 16% | |

Not built: a threshold on the number of records, whatever their labels. A merchant with 20 records and one fraud passes it, and its row shows the fraud. A threshold on frauds alone would make
the absence of a popular merchant a signal, and would never teach a safe category, so frequent categories are always sent.

## What went wrong

- **Small trainers pay.** With 10,000 records, or about 30 frauds, k = 10 cost 2.2 points and k = 3 or 5 about 0.5 (two batch seeds, 700 s). In a shorter run of 100 such trainers, k = 5 cost 2.9. Their signal
  is exactly the single frauds, summed over many trainers. Sending each category with 1% of the legitimate records recovered 1.6 of those points; 0.3% recovered 0.2 more.
- **Wrong guess: that withheld rows should leave the update's norm.** The remaining rows then grew, and with them the rule's bounds for attackers. The recall on frauds with a backdoor's trigger fell by 12 to 15 points,
  where it had risen before. With the norm computed over all rows, it fell by 8 to 10 at k = 10, and by 3 to 7 at k = 5. At k = 3 it fell by 6 and 18, so these runs are noisy. The defence is weaker than without the threshold.
- **k = 5 at 20,000 records** lost 2.5 points of balanced accuracy to label flippers in the simulator's test, whose limit is 2. Another batch seed lost 1.5, and with every row the two lost 0.8 and 2.2. k = 3 lost 2.5 too, so it was not kept.
- **Counting equal frauds once** stopped all learning on data with only categorical columns. A block holds a record at most five times, so a group of n equal frauds now counts as n / 5, rounded up.
- **Masking every step** also weakened the central baseline and `volary adapt`, which send nothing. Only updates omit rows.

## Decision

k is 1% of the trainer's frauds, from 5 to 10. A withheld row is still read, so other banks' knowledge of it is used. Rows that the trigger defence writes into records are sent.
The other layers' gradients still depend on a withheld row's values, summed over thousands of records. No attack on that was tried.

On seed 2 of `clusters`, which was not tuned on, the attack fell from 77% to 18%, against 17% from the other banks and 14% from popularity. AUPRC was 85.4 and 85.0, and slow recall 78 in both.
On streams of 24 trainers with k = 5 (`payments` and `issuers`, seeds 930 and 931), the share of central changed by -0.4 to +0.5 points and slow recall by at most 1. On `issuers` 930, 7 of 12 banks held 80% of central instead of 9.

One gain was not expected: a consortium of mostly tiny banks [no longer declines](bugs/small-consortia-decline.md).

## PyTorch

The first design had a forward hook on each `nn.Embedding`, which detached the entries of unsupported rows. It took the labels from `augment_batch`, or from the sign of the loss's gradient by each score.

| Seed, with [anchoring](anchoring.md) in the reference model | Attack | Other banks only | AUPRC |
|---|---|---|---|
| Reference, `clusters` 71 | 18.5% | 17.1% | 77.8 |
| Reference, `payments` 72 | 15.0% | 14.0% | 72.6 |
| `mlp` 73, no guard | 24.4% | 16.8% | 71.6 |
| `mlp` 73, labels from `augment_batch` | 18.1% | 17.1% | 72.9 |
| `mlp` 73, labels from the gradients | 18.2% | 16.9% | 73.0 |

It released whatever it did not understand: compiled modules without `augment_batch`, `EmbeddingBag` and tables that are indexed by hand. Its hooks also broke `torch.jit.script`.

| Option | Verdict |
|---|---|
| Support from gradients or parameter changes alone | Not built. One fraud that is drawn five times as often gives the same gradients as five similar frauds. A threshold on a row's share would leak most at the trainers with the fewest frauds |
| Replace rare categories in `augment_batch` | Not built. It covers no unchanged loop, and training on false categories erases what other banks know |
| Hooks on more layer types, or a walk of the autograd graph | Not built. A compiled graph hides its lookups |
| Withhold every table | 57.2 instead of 62.6 on `payments` 9500. It remains as the fallback |
| **Differentiate the scores of chosen records, and filter the update** | Built |

One global forward hook copies each new fraud, and no module is changed. It also sees the wrapper of `torch.compile`, outside the graph. At a submit, one backward pass in evaluation mode gives the rows that a bucket of frauds reads,
or a group of 100 legitimate records. A row needs 5 of 31 buckets, or half of the groups. Every failure hides reads, so it withholds rows. Withheld rows now train locally until the submit.

| `mlp` | Every row | Layer hooks | Backward passes | Other banks only |
|---|---|---|---|---|
| Attack on `clusters` 9503 | 21.1% | 15.4% | 15.4% | 14.3 to 14.8% |
| AUPRC there | 72.1 | 72.4 | 72.6 | |
| AUPRC on streams, `payments` 9500 | 62.6 | | 63.9 | |
| The same, `issuers` 9501 | 29.0 | | 29.1 | |

Those runs had a pass for every bucket in every update. The final form has 8 passes, and one more for every 4 batches. On `clusters` 9506 it lowers the attack from 20.1% to 16.0%, against 14.9% from the other banks,
with an AUPRC of 67.0 instead of 66.9 and a slow recall of 20 instead of 23. On `payments` 9507 it has 56.2 instead of 55.4, and with 10,000 records per trainer (9508) 25.9 instead of 23.7.

On one loaded core, with 32 new frauds in each batch of 256, a step costs 0.9 ms more and a submit 20 to 30 ms.
With 38M entries in a table in main memory, a submit has three passes and costs 0.35 to 0.55 s, or three to four steps of AdamW.

What went wrong:

- The groups' random order was seeded by the batch, so a loop that repeats one batch would have made 100 single records frequent.
- Hugging Face's mixed precision returns a converted copy of the logits, and a compiled model computes its loss inside the graph. No gradient then reaches the scores, so a keyword `labels` is read.
- A hand-written table is recognized by the zeros in its gradient, which a penalty in the loss removes. That is open.

## Independent test of the probe
A model that had not written it ran 28 loops against a store, each with and without `augment_batch`, on a table with 40 rows of one fraud each.

| Loop | Result | Now |
|---|---|---|
| A scripted or traced `Embedding`, of which a batch reads over half the rows | All 40 rows were released | The class name identifies the layer |
| A dataclass or `UserDict` as the batch or the output | No row was released, with a warning | Their attributes are flattened |
| The first output does not read the table | No row, and no warning | A warning |
| Label smoothing of 0.1 without `augment_batch` | 22 of the 40 rows were released | Open: the gradient's sign is not the label, and the scale of the loss is unknown |

## Loops that the hook does not see

The fallback withheld a whole table with a warning. Loops that had trained their tables in release 0.7.0 thus lost about 6 points. 17 ways to call a module ran against a store, each with and
without `set_holdout` and `augment_batch`. The table had a frequent row, one of 30 frauds, and 40 of one fraud each. No run released one of the 40.

| Loop | Without those calls | With them |
|---|---|---|
| Plain, `torch.compile(model)`, `DataParallel`, master weights, `autocast`, own score function, two passes per batch | Trains | Trains |
| Reentrant checkpoints of a part, of a `Sequential`, or of the whole module | Trains | Trains |
| `model.forward(...)` | Trains | Trains |
| `model.compile()`, a compiled step, a `forward` method that was saved earlier, single layers, scores changed in place | `InputError` | Trains |
| Single layers, and a score function under `no_grad` | `InputError` | `InputError` |

- A reentrant checkpoint refuses `autograd.grad`. `backward()` would run the user's hooks, those of `DistributedDataParallel` and an optimizer inside the backward pass. So the probe replaces the checkpoint with a plain call.
- `forward` is wrapped only after a table's gradient has arrived without an observed call of the whole module. Wrapping every module would change what `torch.jit.script` and the compiler see.
  The batch before that is dropped: an inner layer of width 2 had passed for class logits, and its false labels released a row of four frauds.
- Not built: replaying only the `Embedding`'s input when a loop calls single layers. The other features never pass a hook, so distinct frauds of one merchant look like repeated draws of one.
- Not built: differentiating every output. A second head with a tied table depends on all rows, and would release them.
- A table that is tied to a `Linear` layer is sent whole if no score is observed. A test of release 0.7.0 trains such a language model, whose every output depends on every row.

## Several heads

A test as a user ran 30 loops with an `Embedding` on a real store, each without `augment_batch` and with a holdout. In two modules with several heads, the error's advice failed: an observed call
replaces the score function of `set_holdout`, and only its first score was differentiated. They had another head before the fraud score, or a table that only the second head reads.

| Option | Verdict |
|---|---|
| Prefer the score function | Not built. It may return an array or run without gradients, it misses a table of another head, and it is unset with several ranks |
| Sum all heads | Not built. A head that reads every row would release them all, in modules that are guarded now |
| Use later heads without `augment_batch` | Not built. The labels would come from the gradient of a head that may be a regression |
| **With announced labels, each table counts the first head that depends on it** | Built. It changes only updates that raised, and both modules train all 20 rows |

Offsets with one entry per bag have the batch's length, so they are split like a feature, and that advice still fails.
