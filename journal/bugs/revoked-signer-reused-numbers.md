# A late trainer's lost versions were ignored after their signer was revoked

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a restore and `store recover`, the admin revoked a replica. A trainer then returned with version 16 of the lost history,
which that replica had signed. Nothing was withdrawn, and `export --version 12` wrote a second model.

**Cause.** The store accepted a witness only under a certificate of the current roster, so that a revoked key cannot halt it.

**Fix.** A recovery records its roster and the first number after the lost ones. A head of the ended epoch counts if that roster lists its signer.
The store cannot tell it from one that the revoked key signs today, so its effect is limited:

- It never halts the store, and withdraws no version from before the recovery.
- It withdraws only among the first 1,024 numbers after the recovery, which take about two minutes to skip.
- It counts only from an admin or a trainer of that roster, and from a trainer only until it submits work on a later version.

| Rejected | Reason |
|---|---|
| Accept it like any witness | A revoked key and any member could withdraw every version, and make the store skip numbers for ever |
| Only report it to the admin | The second model could be exported meanwhile, and the admin cannot verify the claim either |
| Refuse to revoke a replica until all trainers have returned | A stolen key must be revoked at once |

**What remains.** A head is still ignored if it is beyond those numbers, or if its signer was revoked between the restore and the halt. The second cannot
be fixed: a store that was restored looks like any other, and the revoked replica knew everything that a lost head contains. Accepting its head would
let every revoked replica halt the store.

**Cost.** A key that was revoked after a recovery, together with a dishonest trainer that has been silent since, can withdraw up to 1,024 versions,
with their pins. Until its revocation, that key could withdraw all of them. A loss in the ledger has two more fields.

**Tests.** `tests/operations/test_revoked_signer.py`, whose expected failure shows what remains.
