# DistributedDataParallel ranks diverged silently unless the loop broadcast

- **Found by** trying the docs' remark that the SDK does not broadcast, with two CPU ranks and gloo.
- **Symptom.** The ranks' weights differed by 0.6 from the first `synchronize()` on. In a regression whose true weights are all 1, the version
  ended at 0.66 to 1.27, with no error. With a broadcast before each step the ranks were equal, and the version was within 0.05.
- **Cause.** The wrapper copies rank 0's parameters once, and then only averages gradients. Loading a version changes one rank.
- **Why the SDK cannot broadcast.** That is a collective call, and the other ranks run no SDK code. If `synchronize()` made one, every existing
  program that calls it on rank 0 alone would deadlock or pair it with the wrong collective.
- **Fix.** Gloo and NCCL count each process group's collective calls. The trainer reads the counts of the wrapper's group and the default group
  whenever it loads a version. If they are unchanged at the wrapper's next forward pass in training mode, nothing was broadcast, and that pass raises
  `InputError`. Refusing every wrapper of several ranks was rejected, because it also stops the programs that do broadcast.
- **Still open.** The count does not say which call was made, so a loop that makes another one there at every step, such as a barrier, is not stopped. Neither is a
  trainer that is given `model.module`, or a backend without a count. Only a comparison of the ranks' weights would be conclusive, and that is a collective call again.
- **Also tried.** A broadcast leaves the version counter of the sender's tensor unchanged. PyTorch's flight recorder does name each call, but it is
  private, keeps only the last 2,000 calls and took 29 ms to read. It also cannot show whether an `all_reduce` copied parameters, so it could stop valid loops.
- **Cost.** A loop that copies the parameters through a third group, or with NCCL's `send`, must pass `model.module`. The counter is a private method of PyTorch. NCCL was not run.
- **Test.** `tests/trainer/test_distributed_ranks.py`. The loops with a barrier and with `model.module` are expected to fail.

**Superseded** by the mechanism in [sdk-work-once.md](../sdk-work-once.md), which has its own tests.
