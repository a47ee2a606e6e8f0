# A founder's crash while the store grew blocked the new replicas

**Found by** an independent tester of the core store (a model). Three replicas grew to five, and a founder crashed before the new ones started. Four of five ran, and nothing committed.

**Cause.** A learner was promoted only after three voters had saved its ID, and only two served. That number made sure that one list leads to the learner after two disks are reverted.

**Fix.** A majority of the voters suffices. Where that majority could be reverted as a whole, which is with three voters of five replicas, a cold start instead waits for the whole roster.
Counting the learner's own list was the tester's suggestion. It adds no safety, since a gate that does not know the learner never asks it.

**Cost.** If all three founders restart at once before either new replica has joined, they wait until both have been started.

**Tests.** `test_added_replicas_join_although_a_founder_has_crashed`, and the gate's model.
