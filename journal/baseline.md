# Baseline

Tag `baseline`, commit `79089cd3a07c747c714e3adc539b6fafa4e3bf2e`: the first commit on which the replicated store, the
default rule, the SDK and the test bed train a model together. It already has rebasing during local work and the
automatic step size, so later gains are measured against a working system, not a naive one.

## Main benchmark

`python benchmarks/time_to_target.py`: 60 trainers in 20 banks, 1M parameters, links of 2 to 1,000 Mbit/s, 6 sign-flipping
attackers in every buffer, a replica and 6 trainers killed; 120 s, seed 0. Otherwise idle AMD EPYC virtual machine,
etcd 3.4.23, restricted with `taskset`. Three runs each, alternating; median (range).

| Figure | 8 cores | 2 cores |
|---|---|---|
| Time to target, s | 32.1 (30.2 to 33.6) | 39.5 (37.7 to 39.7) |
| Merged updates/s | 22.6 (22.3 to 22.7) | 20.9 (20.8 to 21.3) |
| Submit to commit p99, s | 1.29 (1.28 to 1.31) | 1.61 (1.46 to 2.06) |
| Acknowledgement p99, s | 0.23 (0.23 to 0.24) | 0.77 (0.43 to 0.85) |
| Commit to applied p99, s | 0.76 (0.74 to 0.78) | 0.92 (0.85 to 0.96) |
| Longest commit gap, s | 3.4 (3.4 to 4.2) | 5.5 (5.5 to 5.7) |
| Final AUPRC (central 0.809) | 0.733 (0.732 to 0.738) | 0.738 (0.736 to 0.745) |
| Rare-pattern recall (central 0.686) | 0.34 (0.32 to 0.35) | 0.35 (0.34 to 0.37) |
| CPU seconds: replicas, honest trainers | 93, 133 | 64, 105 |

The work periods set the update rate in this scenario, so merged updates/s is a guard here, not the store's capacity.
Time to target moves with learning per update, and on 2 cores also with CPU cost.

## Other runs on this commit

Single runs, on a 32-core machine with a load average of 40 to 60.

| Run | AUPRC | Central | Best single bank | Time to target |
|---|---|---|---|---|
| `make demo` in a fresh clone (2 min 40 s with the installation) | 0.723 | 0.798 | 0.312 | 55.7 s |
| `volary demo` on 2 cores (1 min 54 s) | 0.710 | 0.798 | 0.312 | 62.8 s |
| `scenarios/demo.toml --seed 1` | 0.685 | 0.776 | 0.295 | 39.9 s |
| `scenarios/demo.toml --seed 2` | 0.705 | 0.780 | 0.362 | 40.6 s |
| `scenarios/demo.toml` on ULB, 24 banks (`benchmarks/split_ulb.py`) | 0.811 | 0.804 | 0.787 | 4.1 s |

Central logistic regression scores 0.705 on the same ULB test rows. That test set has about 100 frauds, so 0.811 against
0.804 is noise, and one bank's data already gets close.

`scenarios/attack.toml`, seed 0, mean AUPRC over the last fifth: no attack 0.789, `sign_flip` 0.774, `label_flip` 0.785,
`alie` 0.787. Under `sign_flip` the attackers keep a mean weight of 0.31 and time to target rises from 25 s to 39 s.

`scenarios/standin.toml` (then with 100,000 test rows), on 14 of the loaded machine's cores, of which it used 6.6: no promise
broken; target at 161 s; AUPRC 0.796 (central 0.811, best single bank 0.304); 38.5 merged updates/s; submit to commit p99
11.8 s; commit to applied p99 3.4 s; longest commit gap 14.2 s; each bank received 42 to 49 MB for 116 versions, whatever
its number of trainers. Misses:

- Recall on the two rare patterns, each held by 4 slow banks of 300, was 0 (central 0.19), on about 20 test rows.
- Acknowledgement p99 was 2.7 s. The median is 1.3 s in the first second after a commit, when 1,000 trainers on one machine
  fetch and apply the version at once, and 0.03 s from the fourth second on. The link rate makes no difference.
- Sign-flipping attackers kept a mean weight of 0.51.

## Release 0.6.0 against 0.5.0

Reference model with 1M parameters, 60 trainers, shaped links, 10% sign flippers and crashes. Each release ran three times in turn
on 16 cores; 0.6.0 was at 9750892.

```sh
python benchmarks/time_to_target.py    # clusters
python benchmarks/write_data_directory.py benchmarks/time_to_target.toml DATA --generator payments --seed 800
volary testbed run benchmarks/time_to_target.toml --seed 800 --data-directory DATA --output-directory DIR
```

| | 0.5.0 | 0.6.0 |
|---|---|---|
| `payments`: seconds to 80% | Over 120 | 17.5, 17.2, 17.8 |
| `payments`: AUPRC at 120 s | 0.366 to 0.376 | 0.575 to 0.576 |
| `clusters`: seconds to 80% | 11.6, 14.0, 13.5 | 7.9, 8.8, 9.3 |
| `clusters`: seconds to 90% | 18.3, 16.3, 18.1 | **24.2, 18.9, 20.2** |
| `clusters`: honest trainers' mean weight | 0.99 or more | **0.82**, 0.98, 0.92 |

On `clusters`, versions fell up to **5.7 points** below an earlier one. Release 0.6.0 uses about 30% more CPU here, and twice the memory
per trainer.

## Rule version 8 with real processes

With 60 trainers that already submit every 2 to 3 s on easy data, rule version 8 is **no faster** (`benchmarks/time_to_target.py`, seeds 9300 to 9302, alternating, on 32 idle cores):

| | Holds 80% | Final AUPRC | Slow banks' recall | Replicas' CPU time |
|---|---|---|---|---|
| Release 0.8.0.dev0, at 3f1f5db | 13.8 to 15.2 s | 0.818 to 0.821 | 0.51 to 0.74 | 269 to 283 s |
| Release 0.7.0 | 11.4 to 14.4 s | 0.802 to 0.805 | 0.27 to 0.53 | 183 to 200 s |

### After the changes of the filter and the schedule

With the source of cf90f4ae, rule version 8 is **slower than release 0.7.0 on all three seeds**: a median of 21.4 s against 15.1 s.
Both sides ran `benchmarks/time_to_target.py --seed SEED` with the same scenario, shortened to `duration_seconds = 60`, on 32 virtual AMD EPYC cores
that ran nothing else. The table has every run, in order, and there was no warm-up. No run broke a promise.

| Seed | Release | Holds 80% | AUPRC at 60 s | Central | Share of central | Slow banks' recall (central) | Attackers' mean weight | Merged updates/s | Replicas' CPU time | Wait for the host's CPUs |
|---|---|---|---|---|---|---|---|---|---|---|
| 9800 | 0.7.0 | 15.0 s | 0.770 | 0.799 | 96.3% | 0.18 (0.75) | 0.05 | 16.8 | 100 s | 68 s |
| 9800 | 0.8.0.dev0 | **25.7 s** | **0.760** | 0.805 | 94.5% | 0.49 (0.78) | 0.09 | 19.1 | 113 s | 0 s |
| 9801 | 0.7.0 | 15.1 s | 0.805 | 0.824 | 97.6% | 0.43 (0.76) | 0.01 | 16.6 | 80 s | 0 s |
| 9801 | 0.8.0.dev0 | **20.3 s** | **0.779** | 0.808 | 96.5% | 0.55 (0.72) | 0.12 | 18.6 | 125 s | 216 s |
| 9802 | 0.7.0 | 18.6 s | 0.793 | 0.806 | 98.3% | 0.45 (0.80) | 0.11 | 16.3 | 108 s | 357 s |
| 9802 | 0.8.0.dev0 | **21.4 s** | **0.761** | 0.808 | 94.2% | 0.71 (0.81) | 0.15 | 19.0 | 119 s | 69 s |

- Slow banks' recall is higher on every seed. Acknowledgement p99 is 0.18 to 0.36 s, against 0.65 to 1.28 s.
- The last column sums over all cores. Other tenants of the host do not explain the loss: the slowest run had no wait.
- Each release trains its own central baseline, and the two differ by up to 0.016 at the same seed. The cause was not examined.
- Since 3f1f5db, the filter, the rate schedule and the discount of steps on superseded versions have changed.
  The runs at 3f1f5db had other seeds, and the scenario's default duration is 120 s, so their final AUPRC does not compare with this table's.

A bisection with real processes gave these means. [The table's step](table-step.md) has the causes and their removal.

| Source | Holds 80% | Final AUPRC |
|---|---|---|
| All changes | 21.9 s | 0.756 |
| Without the discount of superseded steps | 19.1 s | 0.768 |
| With the previous filter | 20.8 s | 0.755 |
| With both of those | 18.1 s | 0.769 |
| b680ace6 | 18.6 s | 0.773 |
| Without anchoring | 22.4 s | 0.783 |
