# A resumed trainer downloaded the best version from an older head

**Found by** an independent tester of the evaluation (a model), which paused a trainer while it scored.

**Symptom.** `synchronize()` raised `ValueError`.

**Cause.** The first receipt after the pause named a best version above the trainer's head. A download is planned from that head, which does not lead to it.

**Fix.** Such a receipt starts no download. A later one does, once the head has caught up. That also covers a replica that names a version which does not exist.

The tester's script pauses four of nine trainers, after which a new best version now takes 16 evaluations. A copy that waits for it, with the same verdict, passes.

**Test.** `test_best_version_above_the_trainers_head_is_not_downloaded` in `tests/evaluation/test_counted_reports.py`.
