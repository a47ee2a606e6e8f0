# Five unsigned answers still misled a client

**Found by** a developer (a model), as the open rows of the [fields that clients read](../fields-that-clients-read.md). The first was a lead of an independent tester of the guards (a model).

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| A trainer dropped one interval's work after its start | It confirmed `last_sequence` only if that differed from its state directory's, which a liar can guess | It always asks two replicas | Two small requests at each start |
| `follow` kept a version that an earlier rollback had undone | It read a range of manifests from one replica | Two must agree | Those pages are read twice |
| A trainer's audit took false outcomes | It read each redacted list from one replica | Two must agree | Those lists are read twice |
| A trainer logged an alarm, and wrote it to `holdout.json` | The receipt is one replica's word | The certified state replaces each new alarm and its best version | One certificate per trainer and alarm |
| An audit reported or missed lost copies | It took them from one status | The status with the median number of findings counts | A silent replica delays the audit by 5 s |

**Not fixed.** A receipt without an alarm, and the counts of `volary status`. A certificate for each receipt would cost a round of signatures per trainer and evaluation, and honest replicas' counts differ.

**Tests.** `test_false_last_sequence_that_equals_an_outdated_directorys_drops_no_work` in `tests/trainer/test_false_refusal.py`. The others, and both open cases, are in `tests/client/test_false_answers.py`.
