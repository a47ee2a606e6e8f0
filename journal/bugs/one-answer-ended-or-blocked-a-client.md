# One replica's answer ended or blocked a client

**Found by** independent testers of the guards, of the core and of the code (models).

| Symptom | Cause | Fix |
|---|---|---|
| A false `bad_request` ended a trainer, and a false `too_stale` dropped its work | The first final refusal was raised | Two replicas must give the same reason and `expected` value. A replica whose refusal another contradicts goes last |
| A changed page of manifests ended a trainer with `ForkError` | The page was compared with the head after the call | The attempt compares it. The same holds for every JSON body, which was also decoded after the call |
| Zeros from one replica failed the downloads from both others | All attempts shared one buffer | Each has its own. A resumed download that fails its hash starts again at the same replica |
| `100 Continue` once a second blocked a trainer for as long as it lasted | TCP bytes counted as progress, and a failed URL waited for the next pass | Failed URLs return to the race after 2 to 10 s. Framing counts up to 32 KB. A request ends after 120 s, plus 1 s for each 250 bytes of its bodies |
| Any response could have 256 MiB | One limit for all | 4 MiB for messages, 16 for a roster, 32 for a status or a list, and 1.25 for a chunk. Other blobs and pages of manifests keep 256 |
| With one replica running, `status` showed three as `ready` | One answer was printed | Every URL is asked, and most answers decide. In a tie `ready` loses. Pins and alarms come from certificates |
| Behind TCP proxies, 3 of 20 exports failed without trying a running replica | A late close looked like overload, which ended the call at that URL | It counts as overload twice for each call, and no call fails while a URL is untried |

The trainer also takes S from the roster instead of the poll, and the pins for its history from the certified state.
[The list of fields](../fields-that-clients-read.md) has the rest.

**Options that lost.** Ending a pass as soon as only waiting attempts remain would cancel the requests that an overloaded store has queued, whenever one replica is down.
A majority for each refusal would cost three requests with five replicas, although only one may lie.

**Cost.** A refused request is sent to two replicas. While only one of three or more answers, its refusal is reported as an outage. `status` waits up to 2 s for a silent replica.

**Tests.** `tests/client/test_false_answers.py`, where one seeded test changes a random field of every answer, the tests of refusals and endless answers in `tests/client/test_failover.py`,
and `test_endless_response_ends_at_its_deadline`.
