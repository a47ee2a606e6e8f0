# A damaged header hid the later payloads of its segment

**Found by** an independent tester of the core (a model).

**Symptom.** The active payload segment of each replica was damaged in turn, and each was `ready` again before the next.
Updates that were acknowledged afterwards became `payload_unavailable` at a restart, although their bytes were intact.

**Cause.** The scan at start stopped at the first damaged header, while a running replica kept appending after it. Reads
did not check headers.

**Fix.** After a damaged header, the scan tries every offset, and indexes a record only if its hash matches. It follows
no length there, because a trainer can put headers with a valid CRC in its payload. Records that contain another header
share a byte budget, which keeps the hashing linear. A read appends a record again if only its header is damaged, and
a segment whose size has changed gets no further record. The format is unchanged.

**Cost.** One more header read per payload read outside the step. A start reads the rest of a damaged segment. After the
damage, a payload that itself contains forged headers may have to come from a peer.

**Test.** The tests of damaged headers, truncation and forged records in `tests/store/test_payload_log.py`.
