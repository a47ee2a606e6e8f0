# The test bed on separate machines

The [first full-size run](full-scale-run.md) used a benchmark with its own trainer, one attack and one kind of fault. It
changed each machine's forwarding and firewall, left them changed when it was killed, and could not resume after a
power loss. `volary testbed machines` replaces it, and runs the test bed's own cluster, trainers, faults and checker.

| Problem | Rejected | Chosen |
|---|---|---|
| Reaching other machines | Masquerading in the machine's own namespace. It needs `nft`, survives SIGKILL, and hides the site addresses that network faults select on | One VXLAN device in the private router. The kernel removes it with the last process |
| Choosing a fault's nodes | A controller, which would be a service that runs remote commands | `prepare` draws them. For a fault at the leader, each replica's machine asks its own replica 2 s earlier; asking at the fault's time could also find the successor |
| The curve | The monitor's sampling. A skipped version can hide a fall below the target. At 50M with 400,000 test rows, one evaluation took about 8 s on a busy machine | Deltas, about 1 MB each, queue for four copies of the model, which alternate. One copy fell 25 s behind in nine versions |
| Knowing that a machine was down | Writing every event with fsync, which would add the disk's delay to measured latencies | The launcher touches and syncs the history twice a second. A restart dates the outage from that time |
| Size of the chain | Full update IDs: 40,000 take 1.3 MB after any compression, of 1.7 MB for each of 36 machines | 64-bit prefixes, which the report expands from the trainers' submits |
| An attacker's memory at 50M | A second, in-place implementation of `sign_flip` | `Attack.needs_context`, which skips the coalition file and the previous model |

The store starts before the trainers and is idle until then, so the first version may consist of partial work.

A rehearsal with 10 trainers of 50M parameters showed that federated evaluation, which the benchmark lacked, does not
fit 40 trainers in 32 GiB. A trainer has 0.72 GB resident without a holdout. With one it peaks at 1.52 GB, and all
trainers peak on the same version. `scenarios/full_size.toml` therefore turns it off. An attacker has 0.79 GB, and up to
1.4 GB while it encodes.

## Outages and results

After a crash or a power loss, repeat the machine's command. The report lists the outage as the fault `machine_outage`,
which replaces that machine's faults of that time. The history is in the work directory and is synced twice a second;
events lost there can cause false violations. The results total about 60 MiB at most, so full logs and a large model
stay in the work directories.
