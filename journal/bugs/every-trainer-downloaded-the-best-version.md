# A few missing pairs made nearly every trainer download the model

**Found by** an independent tester (a model), in a run of 1,200 trainers, and then with 14 on one machine.

**Symptom.** A version that only 248 fast trainers had scored became the best, with a quorum of 241. When a few of them missed an evaluation, about 950 others downloaded 200 MB.

**Cause.** Any quorum could make a best version, although slower trainers skip versions. And one flag in the receipt addressed all trainers.

**Fix.** A version needs as many reports as the fullest of the last 16 evaluations, less f. A plain majority would have stopped these downloads too, but a slow minority,
which tends to have the largest holdouts, would never have had a pair. Evaluations below that count also leave the means' alarm counter alone, since three of four would
otherwise decide it without the slow trainers. Each replica sets `needs_pairs` per trainer, for twice the missing pairs. The number grows while the best version stays,
so that f trainers which claim huge holdouts and never finish cannot occupy the selection. Trainers of release 0.8.0 obey it unchanged.

**Result.** With one of three fast trainers stopped, the 11 slow ones received 0.3 model sizes instead of 9.5.

**Cost.** The best version and the means' alarm advance at the interval of the slowest f + 1 trainers. If more than f trainers leave, both wait for 16 evaluations.
f attackers that report only now and then can raise the required count to that of a full honest evaluation.

**Test.** `test_fast_trainer_that_stops_causes_no_download`, `test_downloads_are_in_proportion_to_the_missing_pairs` and their neighbours in `tests/evaluation/test_present_banks.py`.
