# Rows of a lookup table left without support, or never left

**Found by** two independent testers (models), of the SDK and of the integrations, on real processes.

**Symptom.** The 20 most changed of 2,000 rows were the 20 merchants with one fraud: in a Flower client, with fraud as class 0 or a penalty on the logit, with a mean over the table, in saved work after a restart,
and after a refused `claim_budget`. With 25 copies of each fraud, `volary train` revealed 36 of 40. A loop that trained a copy sent no row in 15 updates, and logged nothing.

**Cause.** The sign of any gradient passed for a label, and any non-zero gradient for a read. A table was checked only after four gradients of its own. Flower, numpy and saved work had no filter. n equal frauds counted as n / 5.

**Fix.** A table that has changed needs labels and reads, or `submit()` raises.

- Labels are announced, or the gradients are verified to be those of cross-entropy with hard labels, up to a weight for each class. Class 1 must be the rare one.
  Announced labels are matched to the observed records by hash, since a loop may shuffle a batch or announce the next one early.
- If a probe reaches nearly all rows, or more than its records can look up, the records are bisected. One record that reads over four rows for each of its categories is an error.
- A parameter outside PyTorch's own layers is classified by the gradient of 16 records' scores, which a penalty in the loss does not affect. One that changes with neither a gradient nor an observed batch is an error.
- Work is filtered before it is saved, and the file says so. The exemption of tied output layers is deleted, and the guard closes only once a policy applies.
- Flower guards the client's module. Flower and numpy loops name the supported rows of any other tall matrix.
- `volary train` counts a category's frauds with equal numbers once, since a block substitutes identifiers in the copies.

| Option | Verdict |
|---|---|
| Require `augment_batch` of every loop | Not built. The gradients of plain cross-entropy can be verified, and Flower clients cannot make that call |
| Count only rows with a large share of the gradient's norm | Not built. Centring gives each of 2,000 rows a twentieth of a lookup in a group of 100 records, which no threshold separates from a rare row beside a frequent one |
| Refuse every tall numpy matrix | Built, and reduced to a warning for loops that have shown no integer feature: it stopped programs that have no categories |

**Open.** Such numpy loops, and repeated frauds in a schema without numbers. [One-hot layers](unrecognized-tables.md) and [added noise](noisy-fraud-counted-as-several.md) followed later.

**Cost.** On a loaded core, a step of 256 records takes 0.3 to 0.5 ms more (1.2 to 1.5 ms with 2,000 rows, 2.5 to 2.8 with 200,000), and a submit up to 6 ms more. That is the second of two runs; in the first, the new code took up to 4.7 times as long, on a machine with a load average near 90.
Focal, hinge and other losses now need `augment_batch`, and language models `mark_public`. A module with its own parameters has the global forward hook until its first submit. The end of a block runs one more probe.

**Tests.** `tests/privacy/test_table_updates.py` reads the head's rows for nine losses, four kinds of read, copies, restarts, Flower and numpy. `tests/privacy/test_support.py` has the repeated frauds.
