# Full-size runs

## Release 0.8.0

The question: do the time to 80% of central and the promises hold with 1,200 real trainers at 50M parameters, also through a power loss
and a wrong clock at replicas? The trainers need 1.1 TB of memory, so one machine cannot answer it. Five small machines first show whether
a launcher resumes after a real power loss and a real clock step, which network namespaces cannot.

## Release 0.6.0

These runs have not been repeated with rule version 7, which [learns more slowly](../docs/robustness.md#cost-without-attackers). Bold marks a missed target.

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
