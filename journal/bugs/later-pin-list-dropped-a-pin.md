# A later pin list dropped a pin that had been hidden from its admin

**Found by** the author of the [merge of pin lists](failed-pin-replaced-a-confirmed-one.md) (a model), as its limit.

**Symptom.** A pin was confirmed while one honest replica was stopped. While the other was stopped, a lying replica hid it from the first, and the admin changed the pins twice. The second replica returned, and dropped the pin.

**Cause.** A list with a higher number replaced a lower one, although it need not descend from it.

**Fix.** A replica keeps a pin that the later list lacks, unless that version's unpin count has risen. It writes both signed lists back under the current roster, and each replica derives the same pins from them.
The counts cover the last 256 unpinned versions, so the merge applies only within 256 numbers, and ignores a count that may have started again.

**Rejected.** A hash of the parent in each list: a replica that has missed some changes cannot check it without all lists in between.

**Limit.** The pin is still lost after 256 changes, or if the admin who signed either list has been revoked, since no other replica would accept the proof.

**Cost.** A lying replica can make a failed `pin` take effect for 256 changes instead of two. That only keeps a version, and `unpin` ends it.

**Tests.** `test_pin_that_was_hidden_from_later_lists_is_kept` and its two neighbours in `tests/store/test_admin_signatures.py`.
