# Holdout scoring exceeded the limit of recompilations

**Found by** an independent tester of the clients (a model). The same program ran with release 0.6.0.

**Symptom.** With `torch.compile(fullgraph=True, dynamic=False)` and a holdout, `synchronize()` raised `FailOnRecompileLimitHit`.

**Cause.** Scoring adapts its batch size to the measured time. Each size was compiled, and PyTorch allows eight.

**Fix.** The score function runs under `torch.compiler.set_stance("force_eager")`. Unwrapping the module would miss compiled submodules and custom score functions.

**Cost.** Scoring has the speed and memory use of the uncompiled module. The stance is global, so other threads also run uncompiled during a batch, and
the PyTorch trainers of one process score one batch at a time.

**Still open.** PyTorch 2.4 and 2.5 have no `set_stance`. They were not run; an expected failure removes that function instead.

**Test.** `test_scoring_compiles_no_graph_and_training_still_does`.
