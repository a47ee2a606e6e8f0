# A late registration lost an acknowledged update

**Found by** an independent tester of the core store (a model). A storage node registered an upload two minutes after it had scattered it, and two replicas had restarted meanwhile.
Those two acknowledged the update, and the third then rejected it as `payload_unavailable`, although three nodes held it. Release 0.8.0 has the same code.

**Cause.** A replica releases an unregistered update after 120 s, and forgets its copies at once. The nodes keep it until a majority has released it, and never mention it again.
So that replica's holdings showed no copy, which it took for proof that none existed.

**The same mistake.** A node kept the release of a replica that had restarted, although that replica read the whole inventory again, and could then sign for those copies.
And a paused replica counted the 120 s up to the present instead of the time of its view, so it released updates that were pending by then. A release that met a second write of its update deleted the new record.

**Fix.** Before a replica concludes that an update is absent, it names it to every node. A node that has it reports it again, which cancels all releases. The same happens for a pending update that
a replica cannot read. A node also drops the releases of a replica that starts its inventory anew, and those that arrive during a write.

**Cost.** One optional field in the inventory query. A node of 0.8.0 ignores it, so the bug remains until the nodes are upgraded.

**Tests.** `tests/storage/test_late_registration.py`, and the last of `test_slice_log.py`.
