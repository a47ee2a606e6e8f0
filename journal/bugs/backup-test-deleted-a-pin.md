# A trainer from a test of a backup halted the store, and a pin was deleted

**Found by** an independent tester of the operator's tools (a model). Release 0.6.0 halted too, but kept the pin.

**Symptom.** A copy of the store ran on other ports. When its replica stopped, its trainers fell back to the roster's URLs and presented their heads to the
real store. That halted, and withdrew the numbers that the copy had used. A pin among them was gone for good. A head that an admin saved at the copy did the same.

**Cause.** Two models had that number, so it must name none. But retention also dropped the pin, although its version was intact.

**Fix.** Retention keeps a withdrawn pin until an `unpin`. An admin saves it with `export --withdrawn`, which the refusal and `store recover` name.
The manual describes how to test a backup in isolation.

| Rejected | Reason |
|---|---|
| Do not halt | The copy has the replicas' keys, so its heads equal those of a history that the store has lost |
| Let the admin resume without withdrawing | The copy's clients hold other models under those numbers |
| Never fall back to the roster's URLs | Trainers behind a failed forwarder need that, and a copied state directory or `admin.changes/` carries the head anyway |

**Cost.** One option. A withdrawn pin takes disk space until it is unpinned.

**Test.** `tests/operations/test_withdrawn_pins.py`.
