# An older and then a newer backup merge saved work twice (open)

**Found by** an independent tester of the clients (a model).

**Symptom.** One backup of a state directory holds saved work. A later one holds the same work in an unsent update. Both are restored in that order within
S versions, and the work is merged twice.

**Cause.** The two updates have different payloads, and so different IDs. The second cannot [find the first](renumbered-outbox-merged-twice.md) at the store.

**Rejected designs.** None was implemented.

| Design | Why not |
|---|---|
| Derive the nonce from the saved work | An ID also hashes the payload, and the store cannot be searched by nonce |
| Drop an outbox that holds saved work if its number is taken | It loses a submitted update after a single restore, which is the likelier case |
| Drop it only if a merged update of this trainer has the same base version | Unrelated work can have that base too, and the outbox's newer work is lost either way |

**Test.** The last test of `tests/trainer/test_replaced_directory.py`, which is expected to fail.

**Superseded** by the mechanism in [sdk-work-once.md](../sdk-work-once.md), which has its own tests.
