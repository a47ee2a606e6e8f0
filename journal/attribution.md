# Who sent which update

## Problem

Every member could read each version's record, which names the trainers. A fraud at a rare merchant changes that
merchant's embedding row, so correlating a row's changes with a bank's presence tells which bank had the fraud.

`python -m benchmarks.attribution` simulates the reference model (1M parameters, `clusters`, rule version 5) and counts
the right guesses among the 500 most confident. The records' column is what every member could do in 0.5.0. The
observer's column uses the store's own redaction function; `tests/operations/test_attribution.py` checks the endpoints.
Figures are percent for seeds 0, 1 and 2. In brackets, the same merchants are all assigned to the largest bank.

| Options | Versions | With records | Observer | Observer that knows home countries |
|---|---|---|---|---|
| Default: 10 banks, 30 trainers, K = 12 | 224 | 69, 75, 73 (18, 21, 11) | 26, 26, 19 (equal) | 42, 48, 49 (15, 20, 10) |
| `--buffer-size 27` | 148 | 40, 23, 25 (16, 19, 13) | 25, 25, 20 (equal) | 25, 17, 19 (18, 19, 15) |
| `--bank-count 25 --trainers-per-bank 4`, K = 40 | 197 | 71, 72, 67 (15, 16, 9) | 28, 30, 25 (equal) | 17, 28, 30 (25, 21, 15) |

The observer's column equals its baseline by construction: it has nothing to correlate with, and names the largest bank
for the merchants whose rows changed most. The last column is the stronger test. It uses the change of a bank's home
country row as a substitute for that bank's presence, and recovers half of the leak at 10 banks. Access control cannot
close this, because every trainer needs the deltas. A larger K or more banks do.

## Options

Only the chosen one was built and measured.

| Option | Verdict |
|---|---|
| Pseudonyms in public records | A stable pseudonym still links a bank's updates. The rule state changes exactly the rows of the buffer's trainers, so it would have to be hidden anyway. Existing records would stay readable |
| A public and a private record, both named by the manifest | A trainer could prove its own inclusion. It changes the manifest, and existing records still need access control |
| Records only for admins, replicas and aggregators, and a redacted view for others | Chosen. It covers existing chains. The cost is that a trainer's audit cannot compare the view with the record's hash, and it says so |

## Routes

| Route | Closed by |
|---|---|
| Record and rule state, directly or through a relay | Other roles get only manifests, the genesis and signed objects. A relay has a trainer's certificate |
| Outcome by ID, also in the head poll | Only state and version. The base version links successive updates, the weight follows trust, and `revoked` matches a roster change |
| Order of IDs | Records are sorted by trainer, and the view by ID |
| Dashboard | Counts per bank at two successive heads differ by one version's trainers. They now cover only the caller's bank |
| Update ID of a predictable payload | A 128-bit nonce in the header. A 0.5.0 replica ignores it and answers `id_mismatch`; the trainer then checks that the ID is unknown and sends the update without one |
| Record hash: under a rule without state, only the trainers are unknown | A salt, derived from the update headers and the parent's salt. Records and IDs from 0.5.0 have neither |
| The Merkle path of a batch signature, which held the hash of another trainer's acknowledgement. In an independent review, each of four concurrent trainers found another's name by hashing guesses with the public IDs | Each statement is paired with a random leaf, which adds 32 bytes to a signature |
| Sealed buffers, status, metrics | Already restricted to aggregators, or free of trainer names |
