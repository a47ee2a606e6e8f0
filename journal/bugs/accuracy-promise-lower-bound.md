# No rule keeps the accuracy promise on all data

**Found by** the lead developer (a model), while asking whether [outvoting one bank](attackers-outvote-one-bank.md) can be fixed in general.

**Claim.** A system cannot both learn what f trainers alone know, and stay within 2 points of the honest run against every f attackers. This holds for
any rule, any evaluation and any defence in the trainers, since it uses only what the members send.

**Construction.** Ten banks have two trainers each, so f = 2. All have equally many records, 5% of them fraud. At eight banks, a numeric column separates
the classes and the channel is `a` or `b`. Records of the channel `c` have ordinary numbers, and occur at two banks:

- At bank P, every fraud has channel `c`, and no legitimate record has.
- At bank Q, every legitimate record has channel `c`, and no fraud has.

In world A, P is honest and Q invented its records. In world B it is the reverse. The attackers only run `volary train` on their files, so every
message, timing and holdout report has the same distribution in both worlds, and so has the final model. Let it flag a share p of the records of `c`.

Those records are a ninth of the honest banks' frauds in A, and a ninth of their legitimate records in B. So the balanced accuracy is at most
1 - (1 - p) / 18 in A, and 1 - p / 18 in B. For every p, one of them is at most 1 - 1/36, which is a loss of 2.8 points against a perfect honest run.
If P and Q hold twice as many records as the others, it is 5 points.

**The honest runs are perfect.** With `volary testbed run --data-directory` on such files (10,000 records per trainer, K = 8, 20,000 parameters, 90 s), the
nine honest banks reached a balanced accuracy of 1.000 in B, and in A under `unfiltered`. All ten together reached 0.945 on A's test set and 1.000 on B's.

**The only way out** is an honest run that is no better, because it ignores P's pattern. That gives up the banks' "very different fraud patterns", which
the consortium exists to learn.

**What this does not show.** It bounds the worst case over all data from below, by a few points. It does not show that the far larger losses on the
project's generators are necessary. Those stay open bugs. Only evidence from outside the members' messages, such as records that the consortium has
verified, can tell the two worlds apart.
