# Rollback

A version must get exactly the parameters of an earlier one. Deltas are lossy and limited to 30 s of the downlink budget,
so no ordinary delta can express that. A 2 Mbit/s bank needs 13 minutes for a snapshot of 50M parameters, which breaks
promise 5 when commits depend on that bank.

## How a trainer gets the parameters

The costs are estimates for 50M parameters and 1.5 MB deltas. Only the last option was built.

| Option | Cost |
|---|---|
| Download the snapshot | 200 MB per bank. It remains the fallback, and the route for models under 5 MB |
| Subtract the deltas, and download corrections for rounding | The deltas must be kept or downloaded again, and the corrections are 1 to 2 bits per changed parameter |
| Keep the overwritten values of each delta | About 12 MB per version, so 6 GB for 512 versions |
| Keep a copy of the model every 256 versions, and the deltas | Up to 3.5 GB with three old pins, and no download |

The seal holds the hash of the restored parameters, so the local files need neither checksums nor fsync. A trainer that
has not yet passed the restored version needs no history: its route skips the undone deltas.

In `scenarios/slow_trainers.toml`, with exactly K trainers and six of them behind 2 Mbit/s, rollbacks from version 19 and
from version 24 to version 11 gave commit gaps of 20.1 and 20.8 s. The run's longest gap was 23.7 s.

## How undone work stays out

- One transaction replaces the seal and adds the rollback to the control key. Submits already compare that key, so each
  update with an earlier base is either inside the cut or refused. Later seals and the rule need no new condition.
- The rule state is that of the restored version. Keeping the newest state would keep its evidence against attackers,
  but also whatever it accumulated from their updates. So the procedure revokes first.
- A residual records the newest rollback before it, also on disk, and is discarded when the store reports a later one.

## Old readers

0.5.0 ignores unknown seal fields. With an empty delta it would have kept the undone parameters under the new version
number. The delta is therefore a marker with format version 2. A 0.5.0 trainer stopped with `payload format version is
2, expected 1`, and a 0.5.0 export took the snapshot and was correct.

## Checks

The interleaving test showed that the transaction's comparisons of head, roster, control and pins are each necessary. 12
rollbacks in the test bed, each with a crash of the replica that received the request, gave commit gaps of 1.5 to 7.1 s
and no violation.

The seal names the admin but carries no signature, so an audit cannot prove who requested a rollback.
