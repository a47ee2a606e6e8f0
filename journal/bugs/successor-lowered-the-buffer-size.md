# A successor lowered K and f

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** A consortium of 30 trainers had reached K = 12 and f = 3. Its successor started with K = 4 and f = 1, and four trainers alone committed over 100 versions.

**Cause.** The successor copied the roster's `minimum`, from which K and f rise as trainers start. That field is never cleared, and a new ledger has no started trainer.

**Fix.** `create-successor` raises the minimum to the K and f of the head's seal.

**Cost.** A successor commits only once that many trainers have moved to it.

**Test.** `test_successor_starts_with_the_buffer_size_that_its_predecessor_has_reached`.
