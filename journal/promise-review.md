# Where the manual of 0.8.0 promised less than the requirements

A reader of that manual (a model) listed 18 conditions that narrowed a promise, and 14 contradictions between its pages. Each had three possible ends: a fix of the product,
a row in the [known issues](../docs/known-issues.md), or, where it breaks no promise, a line under [limits of the design](../docs/guarantees.md#limits-of-the-design).
Narrowing the promise was not one. The five promises now have their original wording, and the [guarantees](../docs/guarantees.md#where-the-promises-are-broken) list where they are broken.

## Conditions

| Condition in 0.8.0 | End |
|---|---|
| With storage nodes, a payload is on three of them; two that collude can forge a version | Promise 1 states where the payload is. The forgery is open |
| Reverts with memory, and second stores | Open, with a [proof](start-gate.md#faults-that-no-replica-can-detect) that no replica can tell |
| An update whose only copy is stopped can end `stale`; a restore can leave updates without an outcome | A rejection with a reason keeps promise 1. A restore follows a majority's loss, and now prints what it gives up |
| One replica that lies in the ledger | It can no longer readmit a member, change pins or roll back. Buffers, withdrawn numbers and stopping the store are open |
| Numbers that name two models after a majority's revert | Open |
| A reverted trainer reads a lower version | Fixed if its clock is behind, and otherwise open |
| A trainer states its own base and age | A limit of the design. A lie gains at most a fresh update's weight |
| Promise 4 is broken within f | Attackers in turn are bounded. The rest is open, with its sizes in the README |
| Banks that are added one by one exceed f | [Open](participation.md) |
| Promise 5 needs recent versions and a loop that calls the SDK | Open, as broken cases instead of conditions |
| A replica that waits "counts as down" | The checker counts it as running. A process restart no longer waits, and [the rest is open](bugs/running-majority-waits.md) |
| Under a privacy policy, versions commit for one hour in 90 days | Open, as a broken case |
| An upgraded store before `require-certificates`; a client without a saved roster | The client needs a majority of its URLs. See the known issues for the rest |
| Updates reveal records; unrecognized tables | Many tables are now recognized or refused. The rest is open |
| The model declines without attackers; honest banks lose weight | Both are partly fixed, and open |
| Only replicas commit | A limit of the design: any replica can |
| Updates are sparse; full-size runs had no evaluation | The first is a limit of the design. `full_size.toml` has the default settings |
| `standin.toml` exits with 1 | Fixed. All 20 minutes passed on seeds 83117 and 29473, with longest commit gaps of 19 and 11 s and final AUPRCs of 0.775 and 0.799 (central 0.80) |

## Contradictions

| Pages | End |
|---|---|
| The README and the guarantees stated flatly what later sections called broken | Both say so beside the promises |
| The README's and the security page's claims about one replica, and about two models under one number (two cases) | The README lists what it can do |
| Operations tolerated one failure of three, and its table waited | Its first paragraph says that they can wait |
| The SDK page's versions never decreased | It links the exception, which has a row |
| A restore "uses no number again" | It links the exception |
| What storage nodes read | They are named as readers, of whole uploads too |
| Admins "read no update" | An admin can enrol an aggregator, and the page says so |
| `best` was "the version to deploy" | It is a candidate, and the harm that it misses has a row |
| The help of `follow` and of `revoke` (two cases) | Each states its exception. `require-privacy` needs `require-certificates`, so no trainer of 0.7.0 remains to ignore it |
| The holdout was "never trained on" | Most changes of the split are fixed, and the page links the open ones |
| Privacy held "against any attack" | The page names the budget's conditions, and a copied trainer has a row |
| The changelog said that everything opens | It names the exceptions |
