# Ctrl-C in `submit()` lost the work

**Found by** an independent tester of the SDK (a model).

**Symptom.** SIGINT while the outbox was written left the work in neither the outbox nor the residual. An interrupt
during a load or a rebase discarded all of it too. The tester also noted that a failed `fsync` of the directory left the
work in both, so that it could be merged twice.

**Cause.** The payload returned to the residual only after a `VolaryError`, and then without a look at the file. One flag
covered every pass over the tensors, and the only safe reaction to it was to discard everything.

**Fix.** Two layers. `defer_signals` postpones Python's signal handlers while work moves, and during `__exit__`. For any
other exception, each tensor records whether its base is subtracted, so the next call completes the pass. The update is
queued before the parameters change. After a failed write, the file decides: an update that is in it is sent, and
otherwise its payload returns to the residual.

**Cost.** Ctrl-C takes effect up to a submit's duration later, or up to 5 s and a checkpoint later in `__exit__`.

**Test.** `tests/trainer/test_interruption.py` interrupts each tensor access and each function in turn.
