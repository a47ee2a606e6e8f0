# Probes and the first start on Kubernetes

The options were compared by reasoning. `scripts/check-chart.py` ran the chosen ones.

## Creating the store once

An empty disk must count as a failure, so `store init` may run only for a new store.

| Option | Outcome |
|---|---|
| An init container | Runs at every start, also on a new volume. Only the founding record would stop it |
| A Helm `post-install` hook, or a value `initialize=true` | Runs again when a destroyed cluster is installed from the same values, which is just when the disks are empty. Tools that only render templates repeat hooks too |
| A mode in which the pod only mounts its volumes, and a command by hand | Chosen. A restore needs that mode anyway, and so does the genesis directory, whose 200 MB fit no Secret |

The founding record lies beside the key, and a Secret is read-only. The key is therefore mounted as one file into a small volume, which holds the record and the genesis directory.
A replica cannot be initialized without the genesis, so losing the record takes a deliberate second step to matter.

## Probes

| Option | Outcome |
|---|---|
| `volary status` | Asks any replica, and reports the store's health. Liveness by it would restart the replicas that wait at the start gate |
| A TCP probe | The kernel accepts connections for a frozen process |
| An HTTP probe | The kubelet has no client certificate. An open route would be the only one without authentication |
| `volary store probe`, with the replica's own certificate | Chosen. It costs one start of Python. A refusal counts as alive, since a new replica is not in its own first roster |

By default a Service routes only to ready pods, and a replica is ready only after its peers have answered, so a cold start would never end. The Service sets `publishNotReadyAddresses`.
