# An expired residual made a large model's new work too stale

**Found by** an independent tester of the clients (a model), by reading the code. It was shown in a test that lowers the size limit and removes the deltas,
not on separate processes.

**Symptom.** Above 8 million parameters, `submit()` discarded work that was one version old, with a warning. It took an old residual, as after a
restart, and then a snapshot download or a long gap between two calls of `synchronize()`.

**Cause.** Such a model keeps no copy of its base, so only the recent deltas separate the residual from the work. The residual expired only at the next submit.
If the deltas were gone by then, the work had joined it and taken its age.

**Fix.** Such a model drops an expired residual whenever it loads a version.

**Still open.** A residual that has not yet expired when the deltas are lost still joins the work, and ages it by up to S/2 versions. Separating them needs another copy of
the model in memory. Ignoring the residual's age would merge work that is too stale.

**Tests.** The two tests `..._does_not_age_work_whose_deltas_are_gone` in `tests/trainer/test_work_age.py`. The open case is expected to fail.
