# DistributedDataParallel ranks diverge unless the loop broadcasts (open)

- **Found by** trying the docs' remark that the SDK does not broadcast, with two CPU ranks and gloo.
- **Symptom.** The ranks' weights differed by 0.6 from the first `synchronize()` on. In a regression whose true weights are all 1, the version
  ended at 0.66 to 1.27, with no error. With a broadcast before each step the ranks were equal, and the version was within 0.05.
- **Cause.** The wrapper copies rank 0's parameters once, and then only averages gradients. Loading a version changes one rank.
- **Why the SDK cannot do it.** A broadcast is a collective call, and the other ranks run no SDK code. If `synchronize()` made one, every existing
  program that calls it on rank 0 alone would deadlock or pair it with the wrong collective. A trainer cannot see whether the loop broadcasts, so it cannot refuse either.
- **What changed.** docs/sdk.md gives the loop. That is a workaround and no fix.
- **Test.** `tests/trainer/test_distributed_ranks.py` runs that loop, and is expected to fail without the broadcast.
