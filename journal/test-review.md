# Review of changed tests

An independent reviewer (a model), who wrote none of the changes, compared each test, fixture and fault injector that changed after
release 0.6.0 with its earlier form, and did the same for four older commits. No test file was removed, and no scenario changed.
Files that only gained tests, or followed a new name or signature, are not listed.

## Checks that had become weaker

| Test | Change | Now |
|---|---|---|
| `test_f_opposed_updates_and_an_unusual_one_do_not_mask_each_other` | Four buffers instead of one | See below |
| `test_trainers_undo_a_trigger_backdoor_that_the_rule_lets_through` | Passed by its seed. For a time, a looser test replaced it | Its author restored the limit, for each of five seeds. Stricter |
| `test_only_frauds_carry_the_trigger_that_the_probe_found` | 24 probes instead of one, a wide range for the share, and some triggers allowed in an honest run | Restored in `test_defence_starts_with_the_first_probe_that_finds_a_trigger`. Passes |
| `test_chain_continues_from_the_state_of_an_earlier_rule_version` | `>=` instead of `>`, for the earlier files too | Restored. Passes |
| `test_negligible_values_do_not_dilute_a_coordinate` | d200980 dropped it for the whole rule | Restored unchanged. Passes |
| `test_negligible_updates_do_not_erase_the_evidence` | d200980 made it a unit test. Its later form in `test_response.py` covers only the response penalty | Restored for the direction penalty, after two buffers, since a third suspends the attackers. Passes |
| `test_attackers_cannot_raise_the_quality_of_a_fluctuating_model_step_by_step` | 82001d6 dropped the bound of 0.03 on the best version. Liars reached 0.036 | Restored. Passes with the new combination of reports (0.013) |
| `test_probe_finds_a_new_trigger_and_ignores_an_existing_evasion` | 82001d6 moved it from version 20 to 200, and dropped the median of 0.9 | The median is restored. See below |
| `test_transfer_moves_from_a_slow_replica_to_a_fast_one` | 81d326b switched resumable uploads off, which large updates use | They are on again, and the replica reports no held bytes, as another replica would. Passes |

**The rule rejects opposed updates later (open).** Release 0.6.0 rejected ten opposed updates among 40 in their first buffer. The rule now
merges them at a weight of about 0.17 in two buffers, and rejects them in the third. That is the cost of the
[bound on one buffer's score](response-test.md), without which honest trainers were suspended by chance. The original case is expected to
fail. A second case requires rejection in the third buffer, and a weight below 0.25 before it.

**The probe early in training.** On versions 22 to 39 without an alarm the median is 0.79, because the allowance for honest learning grows
with the version. That test was wrong, since its first report raises the alarm that ends the allowance.
`test_probe_finds_a_trigger_early_in_training` has the original versions and limit, with that alarm.

## Changes that are as strict

| Test or fixture | Verdict |
|---|---|
| `shorten_cold_start`, `FAST_SETTINGS` | They set new waits of the product to 0, and no limit of a test changed. The 58 tests of the seven earlier files that restart a replicated store also pass with the real wait. No test covered the real wait in a store, so `test_cold_start.py` now does |
| `test_attack_run.py` | The default rule must meet the earlier check and a new one. Only the control, `mean`, is judged by a median instead of its last version. One run had 0.05 against a limit of 0.33, and 0.77 for the default rule |
| `test_slow_banks_send_fewer_and_staler_updates` | The same factor of 2, on the age by which the rule discounts. `base_version` now includes the residual's age, which does not measure a bank's speed |
| `test_scheduler.py` | Two cases expected a minority to adopt its rule version, which was the bug. They now forbid it, and a new case keeps the takeover after the timeout |
| `test_extreme_values_do_not_add_weight_to_the_largest_honest_one` | The same tolerance, around a value that is closer to the honest majority |
| `test_accumulator.py` | The decay is checked with new work before each update, and `test_idle_submits.py` has the case without. An interruption must now keep the work |
| `test_warm_start.py`, `test_column_types.py`, `test_tabular.py`, `test_reporter.py` | The expected values follow fixes. The earlier category formats keep tests of their own |
| Golden hashes in `test_step.py` | They changed together with the rule version |
| Interleaving invariants | Stricter: a halted store may not change its pins either. The stub of `Archive` reports every version as present |
| `copy_directory`, `copy_live_directory`, the launchers in `machines.py` | They remove races of the fixtures. Faults and limits are unchanged |
| Fault injectors | Each needs the same evidence. A delayed fault now extends the run or fails it, instead of being skipped. A faulty aggregator no longer verifies versions, so these faults do not cover its verification |
| 3ce6d99 | The same count, over all URLs. It misses a cancelled download, and its cases that expect a download show that the counter works |

Two tests of `test_lost_blobs.py` are newer than 0.6.0, but were changed afterwards. `test_head_moves_back_to_the_last_complete_version` has the
same assertions on a narrower workload: it now deletes the later snapshot too, since the store refuses to move its head back past one.
`test_damaged_record_discards_no_later_version` checks that refusal, and the case that was removed for the embedded store has its own test.
`test_recovery_fails_while_a_stopped_replica_may_hold_a_lost_delta` lets the message name other replicas beside the stopped one.

## Races in new tests

These were found by reading, and none was seen to fail. About 200 new tests of the store, the operations and the trainer also ran once on three
oversubscribed cores, with random delays in pushes, ledger reads, retention and downloads. None failed; time ran out before the last 45.

| Test | Race | Fix |
|---|---|---|
| `test_revoked_replica_can_be_stopped_as_soon_as_the_request_returns` | It read one replica's etcd members, but only the replica that answered must have applied the removal | It reads all of them at once |
| `test_one_corrupt_blob_ends_readiness_until_all_are_checked` | Readiness does not wait for the delta of a version that has a snapshot | That delta may be absent at first, but not corrupt |
| `test_full_replica_keeps_half_of_its_reserve_and_recovers_with_a_lower_retention` | A delta could arrive after the disk usage was measured | It fetches the deltas first |
| `test_cold_start_waits_for_the_replica_that_may_hold_a_newer_log` | It allowed the inspection of the directory 4 s | The 4 s begin with the wait |

The four expected failures of `test_open_attacks.py` lose 5 to 20 points of AUPRC with the Sandy Bridge kernels of OpenBLAS, against a limit of 2.

**Fixed later.** The download case of `test_transfer_moves_from_a_slow_replica_to_a_fast_one`, which is older, failed in one of three runs with
twelve test processes on three cores: the transfer stayed at the slow replica for 44 s. Its trials last 0.3 s instead of the product's 1.5 s,
and [included the second transfer's setup](bugs/setup-outlasted-the-trial.md). Its timing was left as it is.

## Second review

Another independent reviewer (a model) compared the tests that changed after that review, and the repairs above, with their earlier forms.

| Test or fixture | Change | Verdict |
|---|---|---|
| `test_attack_costs_at_most_two_points` | The expected failures `label_flip` and `broad_backdoor` were removed. A new test has another seed and a limit of 5 points | **Weaker.** On the original seed `label_flip` still costs 2.4 points, and `broad_backdoor` 0.9 to 1.8, by OpenBLAS kernel. Both are back with the limit of 5. The reviewer also restored `label_flip` as an expected failure at 2, which could not be strict; the lead developer (a model) removed it, since it could never fail |
| `test_attack_on_the_records_of_few_banks_is_bounded` | New | It holds for its seed only: `false_positives` costs 0.6 points there, and 14 on the seed that is expected to fail |
| `test_trainers_undo_a_trigger_backdoor_on_other_data` | This expected failure was replaced by one with a numeric trigger | Accepted, but its case is not fixed with a margin. Its worst batch seed lost 11.8 or 9.0 points, by kernel, against a limit of 10. The new case loses 18 or 36 |
| `test_ten_digit_date_is_never_a_unix_time` | One text value is no longer refused by `Scorer` | **Weaker**, because [the product changed](bugs/ten-digit-date-was-unix-time.md). The case is an expected failure |
| `test_default_rule_withstands_an_attack_that_breaks_the_unfiltered_run` | The unfiltered control gets an attack of scale 10 instead of 3 | As strict: the default rule must withstand both. The earlier control still loses 14 points, against a required 10 |
| `test_long_scoring_is_spread_over_calls_and_gives_the_same_figure` | Batches have no fixed size | As strict: one batch per call, each row once, and the same figure |
| `test_foreign_categories.py` | Most tests were removed with [the code that was undone](bugs/ruined-version-became-best.md) | The case of the open bug is an expected failure again, with its earlier assertions |
| `test_crash_during_a_catch_up_resumes_at_no_lower_version` | It disables the detection of copies | As strict, since its copy stands for the original directory |
| Expected failures in `test_restart.py` and `test_warm_start.py` | Replaced | The first case passes in `test_lagging_trainer.py`. The second now uses trained models, and still fails |
| `test_recovery.py`, `test_replica_membership.py`, `test_evaluator.py` | Expected failures now pass | The same assertions, or more. A timeout of 5 s, which only shortened the failure, is gone |
| `halt_store`, `classify_transaction`, `test_later_replicas.py`, `test_local_data.py`, `test_model.py`, the golden hash | They follow a new field, record or signature | As strict. The hash belongs to the unreleased rule version 7 |
| `test_continuity.py`, `test_evaluator.py`, `test_sdk_evaluation.py` | They expect the rounded AUPRC | As strict for what a report holds. `test_report_privacy.py` fixes the rounding with literal values |

**Expected failures.** Those of the changed files, outside `tests/testbed`, ran without their marks. Each of the 19 failed for its stated reason.

**New tests can fail.** Against the source before these fixes, 135 of 160 new or changed cases failed. The others are controls, or describe
behaviour that did not change. Eight files import new modules. For six of them a function of the fix was disabled instead, and each file then failed.

**Intermittent failures.** The changed files outside `tests/aggregation` and `tests/testbed` ran eight times, and two tests failed.

`test_running_optimizer_follows_added_replaced_invalid_and_removed_files` failed once with ten test processes on five cores.
It overwrote a data file in place, and the sampler, which polls every 5 ms in that test, saw the empty file as a removal. A pause inside the write
reproduces that. The test now replaces the file atomically, with the same assertions.

**Cause unknown (open).** `test_store_is_reached_through_the_proxy_and_errors_omit_the_password` once counted two tunnels instead of one, although
every request succeeded. By its files' times it took 0.5 s, which is less than any stall timeout. It then passed over 2,000 times: alone, in new
processes, with pauses of the event loop, and with forced garbage collections. One run with such collections failed, but its message was lost and it did not recur.
Delays in the proxy and in the replica produced no second tunnel.

An independent tester (a model) saw the same assertion fail once on oversubscribed cores. It did not recur in 670 runs beside six busy processes on two cores, or with a pause
of 0.55 s or 2.1 s, or a garbage collection, before each of the exchange's 178 callbacks. The client promises no single tunnel, however: aiohttp silently repeats an idempotent request
on a closed connection, and the roster's URL is tried through the proxy if its direct route fails. Nor did the count prove that the update took the tunnel, since that URL is reachable directly.
The test now requires the update's bytes at the proxy, and allows one more tunnel for its four requests.
The client has since replaced aiohttp with a pool of its own, which opens a second tunnel only after a stall or beside a concurrent request. The test excludes stalls and requires one tunnel again.

**A deadlock instead of a failure.** Without its fix, `test_training_without_a_broadcast_is_refused` ran a forward pass on one rank, whose collective call waited for the other.
A later hook now fails that pass first. The test fails in seconds if the check is removed.

## Third review

An independent reviewer (a model) compared the tests of f6582bf with those of 61c4455. No limit, seed or expected hash changed.

| Test or fixture | Change | Verdict |
|---|---|---|
| Two restart tests in `test_reverted_disk_partition.py` | Removed | **Weaker.** The first was wrong, since the wait that it forbade [prevents a loss](bugs/reverted-disk.md). But both also checked that a restart beside a running replica serves again. `test_restart_beside_a_running_replica_serves_after_its_wait` restores that |
| `test_start_is_unvouched_if_it_completes_a_majority_while_a_replica_is_silent` | Replaces a test of the same exemption | The earlier test expected the bug |
| `test_continuity.py`, `test_reporter.py` | They reset the scoring budget for each version | As strict. `test_time_limit.py` checks the budget with a simulated clock, at four speeds instead of one |
| `test_title_in_the_first_field_is_skipped_with_a_warning` | The title `t1` was replaced | That case contradicted an expected failure, whose row is now refused |
| `test_delta_has_the_same_bytes_everywhere` | The native kernel has no part size to set | The same hash and thread counts |
| Expected failures in `test_branch_points.py`, `test_distributed_ranks.py` and `test_score_output.py` | Narrowed | Each earlier case passes or is refused, and each remaining one is strict |
| `test_late_false_labels_of_whole_banks_cost_at_most_two_points` | Removed | It could not fail. The limit of 5 points remains |

**Files in `/dev/shm`.** Each trainer's state directory left a directory there. `tests/conftest.py` now deletes it, unless the test has
deleted or moved the state directory.

**New tests can fail.** For 32 of the 33 fixes, a new test failed without the fix. Three of those tests need new names, so only the behaviour
was undone. Without the check for a broadcast, `test_training_without_a_broadcast_is_refused` had not ended when its run was stopped after 100 s.

## Fourth review, after release 0.7.0

Another reviewer (a model), who wrote none of them, read the late changes to the tests of the archive, the audit, access, halts, adaptation,
storage nodes, updates and submit intervals.

| Change | Verdict |
|---|---|
| Two audit tests waited for a started replica's first inventory | Weaker: `volary audit` itself failed just after a start. The audit now waits, and the tests do not |
| `tests/storage/conftest.py` lifted the stall timeout of every call | Weaker: no test needed that timeout any more. `test_the_stall_timeout_excludes_two_nodes_that_send_no_response` does |
| An adapted module's shared outputs were compared with a tolerance | Weaker than needed. Every tensor but the running variances must now be equal |
| The audit test altered a signature at the replica instead of the client | As strict. The code that it tests took a majority of the client's URLs, so a forwarder hid a forgery. It now counts replicas |
| Two open attacks moved to other seeds and data | As strict: the limits are the same, and both still fail. A fix must be checked on the earlier seeds too |
| `test_norms_of_an_update_do_not_depend_on_its_step_count` raises `MAX_LAYER_SCALE` | The cap is intended, and has a test of its own |
| A starving store's smaller update is tested with a long submit interval | As strict: `test_submit_interval.py` has the short one |
| Shorter chains in the archive's tests, and at least three copies of a slice instead of exactly three | The same faults and assertions. A fourth copy is allowed while nodes leave |
| New routes in the access and halt tests; a halt keeps its pins | Additions, and a stricter expectation |

## Fifth review, before release 0.8.0

Another reviewer (a model), who wrote none of them, read every removed or changed line in `tests/` from b680ace6 to 980b31f5, and all changes of
`test_normalized_step.py`. It read the diffs, and mutated no code.

Still less strict than at b680ace6:

| Test | Change | What remains of the earlier limit |
|---|---|---|
| `false_positives` of the largest bank | A loss of 10 points instead of 2 | A strict expected failure |
| The only bank with a pattern | A weight of 0.5 instead of 0.7. The earlier limit [held on one seed](table-step.md) | The same, on three seeds |
| Former sign flippers, and a trainer with private coordinates, regain their weight | After 100 rounds instead of 25, and 210 versions instead of 70 | The same |
| An unopposed group, and a lone trainer with a mild opposition, keep their trust | No passing test | The same |
| `new_pattern` in `test_no_steady_request_keeps_a_trainer_excluded` | It fails, with a weight of 0.055 against 0.1 | The same. A push that ignores the model now [stays excluded](repayment.md). `test_only_responses_repay_a_penalty` has the honest case |
| A steady push is never rejected; a first suspension is short and a relapse is long | Removed with their mechanisms | Nothing |
| Honest trainers beside an opposed minority | Their mean weight is checked, instead of each one's penalty | Nothing |
| `tests/storage/conftest.py` sets `MIN_SLOW_SECONDS` to an hour | No test there replaces a slow node at the real 5 s | `test_a_slow_node_is_replaced_for_its_slices` uses 0.05 s, and `storage_faults.toml` the real value |

The limits of which nothing remained now have expected failures in `tests/aggregation/test_penalty.py`, but for the length of a relapse, which no longer differs from a first rejection's.

Six limits had been loosened or removed, and are restored: the late sign flipper, the numeric trigger, the framed trainer's weight, the pausing attacker, a mildly opposed group,
and the trigger backdoor under the default rule. That one holds by its batch seed, and another seed is an expected failure.

| Other change | Verdict |
|---|---|
| `test_a_node_whose_reads_fail_is_asked_last` disables `is_overdue` | As strict: the late heartbeat has its own test |
| The storage nodes' role test offers the ALPN name for `/v1/storage/` | As strict. It omits the gateway's new route, which only closes the connection |
| `test_normalized_step.py` expects other rates | They follow the new schedule, with the same tolerance. The final rates are an addition |
| A replica that restarts while the nodes are unreachable first waits for `ready` | Stricter: it was an expected failure |
| The interleaving test advances the chain from local reads | Stricter: its views can be older |
| A restore's read-error test stops retention; an etcd test crashes only after an applied step; the false step runs before the honest ones | As strict: each removes a race, and keeps its assertions |
| A penalty's evidence is the larger of two fields; rare entries are scaled by 2^-7; an expected failure's attackers claim 200 frauds | The same limits. The earlier count of 50 is now a passing test |
| Tests for processes of release 0.6.0 | Removed with that code |

## Review of the tests that the speed changes touched

An independent tester (a model) read every changed line of the existing tests up to 8fbf9d7d, and found no changed seed, workload or limit of a fault test. Two changes are weaker:

- `tests/storage/conftest.py` runs the step driver inside the test, and turns off the handling of late nodes. Only dedicated tests and the test bed cover those defaults.
- `test_disk_writes.py` allows one temporary copy of the model for a reference under dense changes. That copy was an uncounted file before.

After that review, `test_an_inventory_arrives_in_pages_and_a_partial_one_proves_no_absence` reads the same count from a field instead of a return value.
The joint bound starts at round 10 because two seeded tests failed with an earlier start. `test_sign_flips_of_the_largest_trainers_are_bounded` has 2.8 points against its limit of 3.

Two intermittent tests were fixed last, and reviewed [later](#review-of-the-last-bug-fixes). `test_mutated_answer_changes_no_result` now asks for unstreamed inventories, as it did before, because its lying server cannot read a stream.
The test that a commit frees a node's child now waits for the session of the first node to finish, instead of all sessions of the last: a session that starts after the commit ends only when it is idle.

## Review of the last bug fixes

An independent reviewer (a model) read the tests that were changed at the end of the speed work and by the later fixes. No limit, seed or duration of a fault test had changed.

| Finding | Result |
|---|---|
| The fixtures deleted the record of a restart within one boot, so no older fault test took that path | Five now run both ways. `test_wal_scrub.py` does not |
| The test bed's kill of every replica no longer passed the start gate | It deletes the records |
| An expected failure raised another error if the honest signers were 1 s late | The adversary no longer takes its turn |
| A comparison was switched off for the interleaving test, and its invariant let an amendment remove any mark | Both are restored, without a second review |
| `test_step_overlap.py` accepted any ended session, and the mutation test had lost streamed inventories | Restored |
| `test_full_disk.py` requires one replica to evict instead of two, and no longer that the head's updates stay | Open. Eviction takes whole segments |
| No preloading below K = 32, and the replica's earlier mid-step point | Open, and recorded with those changes |

`test_promises_hold_under_faults` passed 20 of 20 times on busy cores.

## Before release 0.9.0

Two independent reviewers (models) found no changed limit, seed or workload in the last changes of existing tests. One expected failure accepted a second error type, and is restored.
Two tests are weaker because a fix was undone: the forged update before `require-certificates` is an expected failure again, and a single holder's unsigned update must now be fetched instead of refused.

The walkthrough's test failed once, although both audits passed. It did not know a trainer's verdict for a chain that the aggregator has verified up to its head, which happens only if no version commits just before the audit.
It now checks each role's verdict separately, and still accepts no finding.
