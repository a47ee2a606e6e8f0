# Adding trainers left f = 0

**Found by** an independent tester of administration (a model).

**Symptom.** After `set -K 1 -f 0`, 18 added trainers trained without protection.

**Cause.** f rose only when its default rose, and the default is 1 from 0 to 19 trainers.

**Fix.** f = 0 also rises with the fourth trainer, and with every trainer from the tenth on. Raising it earlier would
stop commits, since K = 4 needs four trainers. An admin that sets f = 0 among 4 to 9 trainers keeps it until the tenth.

**Cost.** None.

**Test.** `test_adding_trainers_raises_a_byzantine_count_of_zero`.
