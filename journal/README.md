# Journal

One file per design decision: the problem, each option with its numbers, and what failed. An entry describes the code of its time, and
[the manual](../README.md#documentation) describes today's. [bugs/](bugs) has one file per bug, and the [known issues](../docs/known-issues.md) list the open ones.

## Learning and the rule

- [A benchmark with 1 to 40 million records per trainer](stream-benchmark.md)
- [A benchmark that behaves like payments data](realistic-benchmark.md)
- [The normalized step of rule version 8](normalized-step.md)
- [The gap to the central model](gap-to-central.md)
- [The reference trainer's update](local-update.md)
- [How often trainers submit](submit-interval.md)
- [The submit interval follows the store's capacity](submit-pacing.md)
- [Longer updates in the first versions](first-updates.md)
- [The server optimizer of rule version 6](server-optimizer.md)
- [Step-size control](step-size.md)
- [The server rate, and the delay of an update](server-rate.md)
- [The oscillating table, and the slower start of rule version 8](table-step.md)
- [The merge: dividing by contributors](merge.md)
- [A bit-exact spectrum](exact-spectrum.md)
- [State tensors](state-tensors.md)
- [Staleness, submission rates and norm bounds](staleness-and-rates.md)
- [Delay compensation: rebasing local work](rebasing.md)
- [Lookahead and staleness in the SDK](lookahead-mechanics.md)
- [Local drift and embedding rows](local-drift.md)
- [The local loss and optimizer](local-loss.md)
- [Speed of the local step](local-step-speed.md)
- [Weight decay in the reference trainer](weight-decay.md)
- [The reference model and its input](reference-model.md)
- [Baseline](baseline.md)
- [Adapting the shared version to a bank](adaptation.md)

## Attacks and privacy

- [Anchoring the rows that few banks read](anchoring.md)
- [The conflict penalty](conflict-penalty.md)
- [An independent search against anchoring and the persistence limit](independent-search-anchoring.md)
- [The persistence limit](persistence.md)
- [Reversal and dominance](reversal.md)
- [An independent search against reversal and dominance](independent-search-reversal.md)
- [Only responses repay a penalty](repayment.md)
- [The bound on what f updates move together](joint-bound.md)
- [An independent search against repayment and the turn test](independent-search-responses.md)
- [The limit on rare table entries](rare-entry-limit.md)
- [Trust: which updates to down-weight](trust.md)
- [The response test, and bounded scores](response-test.md)
- [Attacks that know the rule](adaptive-attacks.md)
- [Defending a pattern against a backdoor](backdoor.md)
- [An independent search for attacks on rule version 6](independent-search.md)
- [An independent search against rule version 8](independent-search-rule-8.md)
- [Rule version 9 gives a trainer nothing for its schedule](bugs/attackers-in-turn.md)
- [An L1 penalty against the memorization of few frauds, and failed attempts](bugs/few-frauds-were-memorized.md)
- [Measurements of rule version 6](robustness-matrix.md)
- [K and f follow the trainers that take part](participation.md)
- [Who sent which update](attribution.md)
- [Updates omit the categories with few frauds](category-support.md)
- [Differential privacy, with time as the budget](differential-privacy.md)
- [Secure aggregation is deferred](secure-aggregation.md)

## The store

- [Commit protocol: an inbox and a seal instead of one compare-and-swap per update](commit-protocol.md)
- [Quorum certificates: no single replica is trusted](quorum-certificates.md)
- [What a client reads from other members](fields-that-clients-read.md)
- [Fields that replicas and storage nodes read from other members](fields-that-replicas-read.md)
- [A majority computes the evaluation](certified-evaluation.md)
- [Start gate and supervision of etcd](start-gate.md)
- [Backups and restores](restore.md)
- [Readiness, deletion, deferral and rejoin](replica-durability.md)
- [Rollback](rollback.md)
- [Knowing which versions were verified](verification.md)
- [Metadata back end](metadata-back-end.md)
- [etcd's peer connections and versions](peer-connections.md)
- [Identity and membership](identity.md)
- [Reusing certificates: after expiry, and for a successor model](successor-and-expiry.md)
- [One health for the dashboard, the status and the metrics](health.md)
- [Probes and the first start on Kubernetes](kubernetes.md)

## Speed and scale

- [Where the time goes](where-the-time-goes.md)
- [The stand-in's speed](standin-speed.md)
- [The time of a version and of an acknowledgement](version-latency.md)
- [The speed of the step](step-speed.md)
- [Who drives the rounds of a step](step-driver.md)
- [Which replicas sign, commit and publish a version](first-signers.md)
- [The replica's event loop at 400 updates a second](replica-loop.md)
- [Following the ledger with a watch](ledger-watch.md)
- [The path of a small update through the storage nodes](upload-path.md)
- [Uploads while storage nodes are late or down](late-nodes.md)
- [Sharding the payloads and the step](sharding.md)
- [The throughput of a storage node, and the step after two failures](storage-throughput.md)
- [The step on slices](sliced-step.md)
- [Checkpoints and archived segments](archive.md)
- [The control path at 5,000 trainers](control-path.md)
- [The cost of a request on a replica's event loop](request-cost.md)
- [One failover policy, and no timeouts at a live replica](failover-policy.md)
- [The sparse format](codec.md)
- [The step's kernels](step-kernels.md)
- [Store throughput: payload log, overload and download pacing](store-throughput.md)
- [Acknowledgement latency over long round trips](acknowledgement-latency.md)
- [Misuse, slow replicas and overload](overload.md)
- [Comparing with Flower and APPFL](peers.md)
- [The whole consortium at 50M parameters](full-scale-run.md)
- [Full-size runs](full-size-runs.md)
- [Faults at full size, after the speed work](full-size-faults.md)
- [What the fixes of release 0.7.0 cost](cost-of-the-fixes.md)
- [The figures of release 0.9.0, measured again](figures-0.9.0.md)

## The SDK

- [How the SDK holds local work](sdk-local-work.md)
- [The trainer's passes over a large model](trainer-passes.md)
- [A trainer's cost and latency for each version](trainer-latency.md)
- [Telling a jump to other weights from training](sdk-jumps.md)
- [Merging saved work once, and other ranks](sdk-work-once.md)
- [Client timeouts and failover](sdk-failover.md)
- [Sharing a bank's link](sdk-relay.md)
- [Suspected faults of the SDK that led to no change](sdk-suspected-faults.md)
- [Which PyTorch tensors a version determines](pytorch-buffers.md)

## Data, evaluation and scoring

- [Holdout split, late labels and the record source](holdout-split.md)
- [Strict input](strict-input.md)
- [Columns that do not fit the model](range-check.md)
- [Federated evaluation](federated-evaluation.md)
- [What an evaluation costs a trainer](evaluation-cost.md)
- [The holdout alarm](holdout-alarm.md)
- [Scoring in an authorization path](scoring.md)

## Testing

- [Test bed: processes, links and measurement](testbed.md)
- [Any model and loop in the simulator and the test bed](any-model.md)
- [Fault testing](fault-testing.md)
- [Interleaving test: the store's own code on a seeded event loop](interleaving-test.md)
- [The test bed on separate machines](separate-machines.md)
- [Independent check of the promises](promise-check.md)
- [Where the manual of 0.8.0 promised less than the requirements](promise-review.md)
- [Review of changed tests](test-review.md)
