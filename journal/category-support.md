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

The SDK sees no records, except in `augment_batch`. A rule without labels was rejected on paper: it could withhold a row that one record dominates, but a popular row that is missing then shows the fraud.

A forward hook on each `nn.Embedding` detaches the entries of unsupported rows, so Adam's moments never hold them. Each row has 31 marks, and a fraud sets the one that its hash selects, which counts repeated draws once.
Five marks are needed. The hook uses only tensor operations, so it compiles without a graph break and does not wait for a GPU; it was run only on a CPU. It adds 0.7 ms to a step of 256 records with 8 categories on a loaded core.

On `mlp` with seed 1, the attack finds 26% without the hook and 18% with it, against 17 to 18% from the other banks. AUPRC is 69.3 and 69.4, and slow recall 34 and 32.

A loop without `augment_batch` used to get only a warning. The labels are available all the same: a loss's gradient by a record's score is negative exactly for a fraud. Hooks on the modules around an
embedding record that sign, and the mask moves to the backward pass. Global hooks would have kept `torch.jit.script` working, but they slow every module of the process. Compiled modules still need `augment_batch`.

| Seed, with [anchoring](anchoring.md) in the reference model | Attack | Other banks only | AUPRC |
|---|---|---|---|
| Reference, `clusters` 71 | 18.5% | 17.1% | 77.8 |
| Reference, `payments` 72 | 15.0% | 14.0% | 72.6 |
| `mlp` 73, no guard | 24.4% | 16.8% | 71.6 |
| `mlp` 73, labels from `augment_batch` | 18.1% | 17.1% | 72.9 |
| `mlp` 73, labels from the gradients | 18.2% | 16.9% | 73.0 |
