# K and f follow the trainers that take part

## Problem
K and f followed the roster. Five trainers were running with K = 4. Enrolling 16 more, which had not started, raised K to 8, and nothing
committed for the 62 s that were observed (real processes). Enrolling 300 banks took 300 commands and 348 s, and raised K to 480 at once.

## Options
These were decided by argument, not by measurement.

| Rule | Verdict |
|---|---|
| Leave K and f to the admin | Commits continue, but f silently stops covering the trainers |
| Count the trainers that were connected lately | Not in the chain, so no audit can check it, and a replica could claim any number |
| Count the trainers of the last N versions | Auditable. But whoever delays honest trainers for N versions lowers f, while all attackers stay |
| Hold back the new trainers' updates until the new K are pending | The only rule whose f always covers a tenth of all enrolled trainers. But the first bank of 300 would wait weeks for an outcome |
| **Count the roster's trainers that have ever had an update acknowledged** | Chosen. The count only rises, and an audit finds it in the records |

The roster keeps the K and f for all of its trainers as a ceiling, and the earlier values as a `minimum`. A roster without a `minimum` means what it always did,
so stored rosters and the test bed's fixed parameters are unchanged. An earlier plan took the floor from the previous seal and needed no new field. It could not tell
an admin's `set -f` from an enrolment, and would have delayed that too.

The count must include the buffer itself, or 1,195 trainers that start together would be merged under f = 1. A seal normally cuts the inbox at its own revision, which can hold
updates that the sealing replica has not seen. While f is below the ceiling, it cuts at the revision that it has counted. A test sends 17 first updates between the count and the seal.

## Enrolments that wait
Counting started trainers left two holes. If the compromised tenth of the enrolled trainers started first, it was more than a tenth of those that had started: 10 of 15,
under f = 1. And 20 trainers that sent one update and left raised K to 8 above five running ones, which stopped the commits.

Five honest trainers and ten compromised newcomers look the same as five and ten honest ones, so no rule can merge the second group and not the first. Newcomers must wait.

| Rule | Verdict |
|---|---|
| At most the old f newcomers per buffer | Safe, but merges one of 600 new trainers per version |
| Lower K and f again when a buffer starves | Whoever cuts off the honest trainers gets the model |
| Each trainer needs the f of the roster that added it | One bank that is added after 1,000 absent trainers would wait for those |
| Keep waiting updates pending | Each version would have to rewrite up to K inbox keys, and the updates become stale anyway |
| **A joint enrolment counts in full or not at all, and its updates are rejected while it waits** | Chosen |

It takes part once the started trainers reach K + f, so the f compromised ones can leave. A rejected update is still acknowledged, so the ledger and the audit learn of a start as before.
The seal lists the waiting enrolments, which keeps the step a function of the seal and the roster. They share the field `deferred_ids`: a 16th field, even an unset one, made msgspec write a longer map header and changed the golden hashes. The cost is that the first half of a large enrolment trains for nothing. A single bank never waits, so for
banks that are added one by one both holes remain, and the admin's timing decides. An enrolment of which over 60% stop after it has taken part still stops the commits, as any crash of that size does.

An independent check found that this rule was not monotone. In a new consortium, 42 of 100 jointly enrolled trainers committed under f = 10. Once the four trainers of a later bank had started,
the margin applied: the 42 were rejected, and that bank alone filled the buffer under f = 1. Now the margin is waived where waiting would lower f below that of the newest seal.
A threshold of exactly half is monotone without the seal, but would stop a new consortium with 40 to 49% of its trainers, which 0.7.0 served.
The check also found that one pass in roster order ignored the trainers of later enrolments, and that 0.7.0 cannot decode integers in a seal's `deferred_ids`.

## Results
Real processes on two loaded cores, one run: one command enrolled 1,200 trainers of 300 banks in 22 s, with one roster. The five running trainers kept committing 58 versions a minute
with K = 4, and the audit passed.

On five replicas, 100 of 120 newly enrolled trainers sent their first update at one instant. K and f went from 4 and 1 to 40 and 10, and the audit had no finding. When they left after up to three updates,
the commits stopped and `status` was critical, until `consortium set -K 4 -f 1`.

The limit of 10,000 members is twice the goal for scale. It is not a measured capacity: a roster of 40,000 stalled, and none between the two was run.
