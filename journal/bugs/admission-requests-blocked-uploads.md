# One trainer blocked every upload with admission requests (fixed)

**Found by** an independent tester of the storage nodes (a model). A trainer sent 7 requests a second without a body, with the largest size, a false sequence and a waiting time of 1,000,000 s. Nothing committed in 115 s.

**Cause.** Each request took the front of the queue and reserved its bytes before the replicas refused it.

**Fix.** A trainer has one position in the queue, and its stated wait counts only back to its last turn at that node. A refusal returns the bytes, and a new update takes over an unused admission.
Registering before the queue would have cost the replicas one more request for every retry under overload.

**Result.** The longest gap in the tester's script is 6 s.

**Tests.** The first three of `tests/storage/test_limits.py`.
