# One damaged or unreadable file kept a replica down

**Found by** an independent tester of the disks (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A truncated `roster` ended every start | The file was decoded without a fallback, and its signature was not checked | The replica keeps two copies, verifies both, takes the newer and repairs the other. With neither, it starts from the genesis roster |
| A flipped bit in the schema of `index.sqlite` or `locations.sqlite` left it `starting` | Every `OperationalError` counted as a full disk | SQLite's result code decides. Only a full disk, a lock, a failed open and a failed write are retried |
| `EIO` on a payload segment or a snapshot's description ended or blocked the start | These reads did not treat it as a missing file | They do |

The genesis roster alone would not do as the fallback, since it may name no replica that still runs.

Flipping random bits of `locations.sqlite` showed two more cases, which now cause a rebuild: a location with a wrong
type or range, and a row that cannot be deleted.

**Cost.** One more small file, `roster.copy`, which 0.6.0 ignores.

**Tests.** `tests/store/test_file_damage.py`, and `test_damaged_file_never_gives_a_wrong_answer` in
`tests/store/test_index_damage.py`.
