# The persistence limit

[Reversal and dominance](reversal.md) replaced this limit.

**Problem.** A large bank that negated its updates took `mlp` from 44 to 9 points of AUPRC among 24 trainers. Its opposition was 0.9 to 1.2 for the whole run, just below the
[conflict penalty's](conflict-penalty.md) tolerance of 1.3, and its response was 0. The largest honest mean was 0.6. An ascent does not converge, so any tolerated weight accumulates harm.
The same holds for `sharded_ascent` under the alignment limit, which has no memory.

**Method.** As in [anchoring](anchoring.md). The table has `mlp` under `sign_flip` on seed 9100, which has 44.3 with the attackers removed, and 46.4 with the higher dense rates.

| Weight | Former rates | Higher dense rates | No attack, former rates |
|---|---|---|---|
| Unchanged | 9.3 | 8.9 | 51.8 |
| The conflict penalty with a tolerance of 0.7 | 30.8 | | 51.9 |
| Halved per unit of accumulated excess over 0.7, and restored as fast | 29.0 | | 51.8 |
| The same over 0.4 | 34.7 | | 51.1 |
| Over 0.5, and restored slowly | 40.6 | 42.1 | 51.3 |
| That, with alignment counted only after 14 rounds | | 33.2 | |
| **That over 0.45, restored half as fast** | | 40.9 | |

A controller that restores the weight quickly holds the attackers at the tolerance, and the harm continues. Slow recovery makes them overshoot.
Seeds 9101, 9102 and 920 lose 7.6, 0 and 0.2 points. 0.7.0 lost 0.9 on seed 9100, against 5.5 here.

## Failures

- Counting alignment at once, with a low tolerance, cost an honest slow bank 7 to 11 points. Learning a pattern is aligned for many rounds.
- A tolerance of 0.3 gained nothing, and left an honest trainer 12% of its weight. Negative agreement in place of opposition cost honest runs up to 2.3 points.
- Boosted updates of honest slow banks have oppositions of up to 1.4. The tolerance now grows with the square root of the boost, which an attacker that pauses can use too.
- The first version could reject. An honest trainer then had a mean weight of 0.07, so the weight now stays at 0.1 or more. The attack figures predate that change, which moved
  the tests' losses by at most 0.4 points.
- **Wrong guess:** that opposition while the other banks agree separates better. The attackers had 0.2 to 0.5, and an honest bank of six 1.0.

## Cost

Honest trainers keep 91% to 98% of their weight, and the most opposed one as little as 18%. That is usually a large bank. After 1,800 s on two seeds, pooled AUPRC was within 0.2 points
of a run without the limit, and no bank differed by more than 2.

## Not solved

The conflict penalty and the alignment limit stay, since they act within two rounds. Their removal was not measured on the final code.

Label flippers among 40 trainers are opposed only in the first two rounds, and keep 83% of their weight. They cost under 2 points. 0.7.0 suspended them for 50 rounds on that evidence,
and [honest banks with them](bugs/honest-trainer-of-a-skewed-bank-rejected.md). `weight_shrinking` is neither opposed nor aligned enough, and costs one honest bank 17 to 21 points (0.7.0: up to 36).
