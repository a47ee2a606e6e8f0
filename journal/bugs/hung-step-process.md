# A hung step process stopped commits for two minutes

**Found by** an independent tester of the core store (a model). One replica's step process was stopped, and another of three crashed. The next version needed the first one's signature, and so waited for its step.

**Cause.** The step had only its timeout of 120 s, which has to cover the largest buffer on a busy machine.

**Fix.** A child that has not answered, and has used no CPU time for 15 s, is killed, and the step is repeated. That also covers the storage nodes' children.

**Limit.** A child that spins still has 120 s. A step whose disk delivers nothing for 15 s starts again.

**Test.** `tests/store/test_hung_step.py`.
