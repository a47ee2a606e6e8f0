# Client timeouts and failover

## Problem

A paused replica must cost under 5 s, but an honest upload takes 4 s on a 2 Mbps link, and 25 s when six trainers
share it. No limit on duration satisfies both.

## Options

| Option | Result |
|---|---|
| aiohttp's `sock_read` timeout, or counting the bytes written | Rejected on inspection: the TLS and socket buffers accept most of a 1 MB update at once, so the upload looks like silence |
| Probe the upload's progress on a second connection | Not built. It needs a TLS handshake on the saturated link, and says nothing about a connection that was silently dropped |
| **Sample `TCP_INFO` (bytes acknowledged and received)** | Chosen. One timer per request, and no system call unless the request takes over 0.5 s |

The watchdog counts four idle samples instead of seconds, so a trainer that was suspended does not blame the replica.
Each stall multiplies that call's timeout by 1.5, so an overloaded store is not met with endless reconnections.

`python -m benchmarks.sdk_client`, three runs each, on a shared AMD EPYC machine at a load average of 31:

| Fault of the preferred replica | Duration of the call |
|---|---|
| Killed | 0.03 to 0.05 s |
| Paused, ordinary request | 2.5 s |
| Paused during a 2 s long poll | 4.0 s |
| Paused during a 5 s long poll | 7.0 to 7.1 s |

The last row is above 5 s. Polls last 2 s wherever one trainer can hold up a commit: when K is at most 128, and when
the head is over 8 s old and the trainer has nothing pending. Otherwise they last 5 s, which takes 60% off the idle
load on the replicas. A poll cost 0.54 ms of client CPU and a 1M submit 1.1 ms. The profile is flat across aiohttp,
and its largest item is the acknowledgement's signature check.

## Mistakes

- Resuming did nothing at first: a cut upload sent 1.75 times its size. aiohttp repeats an idempotent request with its
  whole body after a disconnect, before the caller sees the error. The transport now converts that error for bodies
  of 64 KiB or more.
- Roster URLs first ranked equally with configured ones, so clients bypassed the proxies that they were configured
  with. They are now only a fallback, unless the configuration and the roster agree on some address.
- Failed replicas were first retried in the order in which their penalties ended. During an election all replicas
  fail, so the paused one could be tried first again. Replicas that stalled now go last.
- Replica choice first used the global `random`, which training scripts seed identically at every bank.

## The client's current behaviour

- Each client prefers the replicas in its own random order, keeps its connections, and follows the roster's replicas.
- A request fails over after 2.5 s in which no byte was acknowledged or received. Transfers resume where they stopped.
  Upload progress comes from Linux's `TCP_INFO`; on other systems a slow upload is retried with longer timeouts.
- It checks the peer's role in the TLS handshake, and every signature and hash. It never returns a head below one
  that it has seen, and presents its newest head and acknowledgement on start and after each failure.
