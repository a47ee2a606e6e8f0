# Any member could exhaust a replica's memory

- **Found by** an independent tester of the guards and a reviewer (both models).
- **Symptom.** Three trainers with 32 unfinished bodies each grew a replica from 92 to 1,600 MiB. An endless answer of a revoked or listed
  replica grew one to 1,096 MiB in 4 s, where the script stops. So did an endless push.
- **Cause.** Calls to peers had no size limit and no deadline, and request bodies had no timeout. Nothing summed what one member held.
- **Fix.** Each call to a peer takes `CallLimits`: 1 MiB and 10 s for a message, 32 MiB and 20 s for a roster or a checkpoint, 256 MiB and 120 s for a blob.
  A peer's unfinished responses share 320 MiB. So do the requests of a replica or a storage node with their responses, on at most 1,024 connections.
  A member's rosters in transit share 16 MiB. `read_chunks` reads every body but an update's, with a size limit, a stall timeout of 20 s and a deadline of 300 s.
  Lists with small items have a maximum length, since decoding multiplies their size. At most 8,192 statements of a type wait for one signer.
- **Rejected.** A deadline alone: one that a slow link can meet lets a trickling peer delay a commit by over 60 s. So a blob is also requested from a second
  peer after 3 s, and a peer that holds a batch for 20 s gets none for 5 minutes. A minimum rate: at any usable one, 256 MiB still take an hour.
- **Cost.** A blob that takes over 3 s may be transferred twice. A fetch now fails after 120 s, so an 8 MiB page needs 0.6 Mbit/s between replicas.
  A small call between replicas takes 315 to 406 µs of CPU time for both ends, against 332 to 409 µs before (6 runs each, on busy cores).
- **Result.** The tester's scripts now end at 143 MiB, 139 MiB and, with a listed replica, 106 MiB.
- **Open.** A part of a segment may still decompress to 1 GiB, two at a time. A replica can fill the others' disks with chain blobs that no version names.
- **Test.** `tests/store/test_mutated_answers.py`; `test_unfinished_bodies_of_a_member_are_bounded` and its neighbours in `tests/store/test_connections.py`.
