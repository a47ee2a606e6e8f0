# A second history made an intact store withdraw the versions that both share

**Found by** an independent tester of the operator's tools (a model). It was a regression of the fix for
[reused numbers](lost-version-numbers-name-second-model.md).

**Symptom.** A reverted and a revoked replica formed a second store at version 10. The intact store halted, and `store recover` withdrew versions 1 to 11
with a pin. A replica or a trainer from a test of a backup did the same.

**Cause.** A loss began after the head with which the halting replica had last started or regained its quorum. That is the divergence only if this replica
was restored. If the other history ran elsewhere, it is too early. After a later restart it is too late, and reused numbers stayed.

**Fix.** A witness carries 32 bits of the manifest hashes of sampled versions. An equal hash proves that all earlier versions are common, and a different one
that all later ones differ. The earlier rules now decide only between those bounds.

| Witness | Sampled versions |
|---|---|
| A signed head | Each of the 16 newest branch points and its parent, and others with gaps of half their distance from the head |
| A replica's log | The last 512, and others with gaps of 1/256 of their distance |

| Rejected | Reason |
|---|---|
| Sign only the versions of the branch points | A VM that is reverted with its memory records none, so reused numbers would stay |
| Always start after the last equal hash | A plain restore of an old backup would withdraw surviving versions |
| Always start at the first different hash | A number in the gap would name two models |

**What remains.** The divergence can fall into a gap: for a head after 16 later branch points or without one at the divergence, and for a log after 512 later
versions. The common versions in that gap are then withdrawn too. A head of bounded size cannot list every version. A replica could find the exact one in further
requests, but the halt would then depend on their success. A head from 0.6.0 has no hashes, so it still withdraws every version since the replica's start.

So does an acknowledgement whose base version is above the head, if no trusted head comes with it. The SDK presents both, so this takes another client of
the HTTP API, or a head whose signer the roster does not list. Without hashes, the store cannot tell a second history from its own restore, after which those
versions do reuse numbers. Hashes in each acknowledgement would add the cost below to every submit.

**Cost.** A signed head is up to about 700 bytes longer, and its publication reads up to 70 rows of the index. A starting replica reads and sends about 2,600
hashes at a million versions.

**Tests.** `tests/operations/test_common_versions.py`, whose expected failure shows what remains.
