# Full-size runs

## Release 0.8.0

The question: do promises 1 to 5 hold with the final rule and storage nodes? Two runs of 3bdd73d3 on the fresh seed 9951 differ only in whether the 120 attackers flip their signs.
[where-the-time-goes.md](where-the-time-goes.md) has the machines and the phases, and [docs/performance.md](../docs/performance.md#full-size) the main figures. Neither history broke a promise, and no node exited by itself.

| Promise 4 | `sign_flip` | Honest | Loss in points |
|---|---|---|---|
| AUPRC: last version; mean from 200 to 262 s | 0.707; 0.702 | 0.712; 0.705 | 0.5; 0.3 |
| Balanced accuracy, likewise | 0.921; 0.920 | 0.922; 0.921 | 0.1; 0.1 |
| AUPRC at the 180 banks without attackers | | | 0.8 on average, and up to 6.6. 32 banks lose over 2, and 4 gain over 2 |

The attackers sent 12% of the updates, and up to a fifth of a buffer. No run had them absent. A bank's figure rests on 200 frauds, and no second honest run shows its noise.

| Fault | Longest commit gap: `sign_flip`, honest | Acknowledgement p99 on fast links |
|---|---|---|
| One replica killed | 3.8 s, 3.9 s | 1.3 s, 1.2 s |
| 60 trainers killed | 3.3 s, 3.9 s | 0.6 s, 1.0 s |
| One storage node killed | 3.4 s, 4.0 s | 0.6 s, 0.8 s |
| One replica's clock 1 h ahead, then another's 1 h behind, 22 s each | 3.3 s, 3.2 s | 0.7 s, 0.8 s |
| Two replicas killed | 4.3 s, 3.2 s | 0.8 s, 0.6 s |
| Power loss at all five replicas and six storage nodes, at 263 s and 268 s | 56 s, 40 s | No sample, 31 s |

The power loss came late, so the trainers had stopped at 300 s before the next commit. The report ends a gap there, and says 38 s and 33 s. From the restart of a majority, the gaps were 45 s and 31 s.
In the longer one, the replicas waited for the fifth until 289 s, as they must after all went down. They voted at 296 s and were ready at 307 s. One then deferred 32 updates that it could not read yet,
which left version 98 empty at 313 s. Version 99 merged at 318 s, and no acknowledged update was lost. A power loss at the replicas alone cost 25 s in another run.

**Found in the test bed:** the new samples of a machine with a wrong clock would have dated its next outage an hour late. They no longer order other events.

## Before release 0.8.0, with 896 hidden units

The question: do the time to 80% of central and the promises hold with 1,200 real trainers at 50M parameters, also through a power loss
and a wrong clock at replicas? The trainers need 1.1 TB of memory, so one machine cannot answer it. Five small machines first show whether
a launcher resumes after a real power loss and a real clock step, which network namespaces cannot.

`scenarios/full_size.toml`, seed 9550, on 48 machines of 8 cores with 60 ms round trips to the banks. The model had 896 and 448 hidden units.
The replicas' machines lost 0.1 to 2.7 cores to other tenants. Bold marks a missed target.

| | A | B | C |
|---|---|---|---|
| Code of | b26a7705 | 6e0acaeb | dc9f3c3e |
| Attack, storage nodes, duration | `sign_flip`, 0, 900 s | `sign_flip`, 0, 360 s | none, 6 of 6 cores, 250 s |
| Reaches 80% of central; holds it | Not measured | 211 s; **251 s** | 122 s; 135 s |
| Last AUPRC (central 0.731) | 0.681 | 0.625 | 0.622 |
| AUPRC of version 52 | Not measured | 0.608 | 0.622 |
| Banks of 300 with 80% of central on their own records; lowest share | 288; 60% | 230; 36% | 230; 39% |
| Recall on the patterns of four slow banks (central 0.91) | 0.84 | 0.60 | 0.61 |
| Acknowledged updates; merged per second | 95,242; 95 | 37,710; 95 | 26,526; 103 |
| Mean weight: honest, slow honest, attackers | 0.99, 1.00, 0.01 | 0.99, 1.00, 0.04 | 0.99, 1.00, none |
| Longest commit gap | 30 s | 16 s | 21 s |
| p99 from submit to commit; from commit to applied | **28 s**; 4.7 s | **22 s**; 8.6 s | **22 s**; 12.6 s |
| Acknowledgement on fast links, per 30 s, from 60 s to the first kill: median; p99 | 0.4 to 0.7 s; **1.2 to 5.3 s** | 0.9 to 1.0 s; **3.0 to 4.1 s** | 0.3 to 0.4 s; 0.5 to **1.3 s** |
| Its p99 in the first 30 s | **11 s** | **25 s** | **4.0 s** |

No history broke a promise, and no node exited by itself. Updates had 0.35 MB on average. A trainer used 0.10 cores and up to 1.1 GB,
against 0.72 GB in release 0.6.0: `UpdateBuilder` holds a dense copy of the embedding table. An attacker peaked at 1.7 GB.

| Fault | Run | Longest commit gap | Acknowledgement p99 on fast links |
|---|---|---|---|
| One replica's clock 1 h ahead, then another's 1 h behind, 50 s each | A | 7 s | 3 s |
| One replica killed | A, B | 6 s, 8 s | 5.4 s, 5.9 s |
| 60 trainers killed | A | 5 s | 1.8 s |
| Two replicas killed for 90 s | A | 9 s | **9.7 s**, with a median of 3.7 s |
| Power loss at one replica | A | 6 s | 2.2 s |
| Power loss at all five, restarted 10 to 15 s later | A | 30 s | 36 s |
| One storage node killed | C | 6 s | 1.0 s |
| Power loss at all six, restarted 10 to 17 s later | C | 21 s | 9.9 s, and still **5 s** at the end, a minute later |

The clocks were stepped under open connections, so no handshake is known to have met a certificate that was not yet valid.

### Findings

- **The simulator is optimistic.** It gives 129 s under `sign_flip`, on another seed and at 100k parameters. Two causes are visible, and neither was isolated:
  - AUPRC oscillates with a period of about 8 versions, or 35 s. B fell by 3.2 points after version 18 and by 3.8 after version 26, and A by 3.8 after version 22.
    C fell by at most 0.7. It differs in its attackers, its commit and its shorter delays, so it is no clean pair for promise 4.
  - The store is idle before the start, so it asks for work, and 1,140 trainers submit within 4 s. Version 1 came after 12, 16 and 8 s.
- **The attackers sent 10% of the updates, not 25%.** Each waits for its outcome and then trains, which took about 12 s, and a version takes under 5 s.
  The simulator puts them in every buffer, which is the harder case.
- **The time to 80% is sensitive to central**, because the curve is flat there. With a central of 0.715, B holds it from 173 s, and with 0.735 from 251 s.

### Wrong guesses and failed runs

- A's curve ignored the class weights, so it is that of a 2% fraud rate: 80% of central from 130 s, and 95% at the end. The error showed when a
  baseline's validation gave 0.68 and its test 0.81. Only A's last version was scored again.
- Central with Adam's default rate of 0.015 had reached 0.709 on its validation rows when it was stopped after 21 checkpoints, and a rate of 0.002 reached 0.724.
  The figures use the second, which takes 23 minutes on one core; its 25th checkpoint has 0.731 on the whole test set, and later ones gained under 0.001.
  The model of 100k parameters reached 0.678 on the validation rows. No single bank was trained.
  Central has the trainers' 6 million sampled rows, not their streams. New models have 128 hidden units, for which the test bed keeps the default rate.
- B's first attempt started its trainers while A's store still ran at the same addresses. Half of them met the other authority's certificate and exited.
- Its second attempt never formed a store, because the first had left founding records beside the keys in the prepared directory. A launcher now deletes its own.
- `links` in a report counts a machine's traffic only since its last restart.

## Release 0.6.0

These runs had 30,000 records per trainer and no streams, so their times do not compare with those above.

`scenarios/full_size.toml` [on 38 machines](../docs/testbed.md) of 8 cores: 300 banks, 1,200 trainers, the reference model with 50M parameters,
`payments` seed 800, 60 ms round trips to the banks, and crashes. One run each at bb3b6cc, with federated evaluation off.

| | 10% sign flippers | All honest |
|---|---|---|
| Holds 80%; 90% of central | 174 s; 382 s | 176 s; 373 s |
| AUPRC after 15 minutes (central 0.679, best single bank 0.336) | 0.650 | 0.648 |
| Recall on patterns of four slow banks after 15 minutes (central 0.88) | 0.51 | 0.58 |
| Longest commit gap | 18 s | 22 s |
| p99 from submit to commit; from commit to applied | 13.8 s; 5.9 s | 14.4 s; 5.7 s |
| Acknowledgement p99 on fast links (target 1 s) | **1.1 s** | **2.6 s** |

No version was worse than an earlier one after 80%. One replica's machine was lost during the attacked run, for an unknown reason. That
history was checked without its events, and neither history broke a promise.

One real run of `residual` with a dense 50M parameters and 54 trainers reached an AUPRC of 0.42 in 8 minutes, with 1.9 GB per trainer.
It has no central baseline; that of the 1M network is 0.56.

With generated load, the store merged 86 updates/s, where the links allow 106. At 42 updates/s, the acknowledgement p99 was **1.1 to 1.9 s**, and several seconds
during a failover. Those are two runs each at 975736f: 5 replicas on separate 8-core machines at 1 Gbps, with round trips of 60 ms to the banks and 30 ms between replicas.
