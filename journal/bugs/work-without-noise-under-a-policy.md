# Work without noise was sent under a privacy policy

**Found by** three independent testers (models): of the SDK, of the integrations, and of the code. All used real processes.

**Symptom.** At ε = 0.1, an export held one record's exact amount, 48213.57, in the buffer of a `MinMaxObserver`. A BatchNorm without parameters or running statistics let one outlier move
the clipped sum by 33,400, under noise of 723, and 50 of 50 guesses of the data set were right. After any call of `claim_budget`, even one that returned None, an ordinary epoch was submitted.

**Cause.** `PrivateOptimizer` refused layers by two attribute names, in its own argument only. `submit()` asked only whether the process had ever called `claim_budget`.

**Fix.** `ClaimCheck` keeps a checksum of each shared tensor. A granted claim opens one step, which the first observed change closes. `PrivateOptimizer` and `volary train` open it only around the write of the noisy sum.
Any other change, and any change of a state tensor, makes the next claim or submit discard the work and raise. `IndependenceCheck` repeats each step's forward pass with the other records replaced,
by copies and by outliers, and compares one record's values at every trained layer. The test of attribute names is deleted. `PrivateOptimizer` also resets moments from earlier training.

| Option | Verdict |
|---|---|
| Compare only the module's output | Not built. A last layer of zeros, as in the tester's module, hides the coupling. The check reads the trained layers' inputs, and fills parameters of zeros |
| Keep the first record, and replace the others | Not built. A layer that reads the batch as a sequence leaves it alone, so the middle record is kept |
| Yield probe batches from `iterate_batches`, and compare the records' gradients | Not built. It would cover the loss too, but a loop that takes one batch from each generator would never train, and schedulers would count the probes |

**Open.** Code outside the module is not verified, so a mean loss passes. With `claim_budget` and another library, the SDK cannot tell whether the one step has noise.

**Cost.** Under a policy, each step has four more forward passes without gradients, and each claim, step, submit and new version reads all tensors once or twice. One such pass took 17 and 48 ms of CPU time at 50M parameters, in two runs.

**Tests.** `tests/privacy/test_private_work.py` reads the head for 13 kinds of layer and four histories of claims.

## Why a step of `claim_budget` without noise cannot be refused

The caller computes the step, and the trainer sees its result. Loop A adds secret Gaussian noise z to the clipped sum. Loop B adds no noise, but a fixed, public vector that equals z, outside autograd. Records, gradients and parameters are equal bit for bit.
A is private and must pass, while B's update determines the clipped sum. Since z can have any value, every step is a possible step of a private loop. A statistical test needs the clipping norm, the learning rate and the optimizer, which the trainer is not told.

**Failed attempt.** Refusing a step that is parallel to autograd's gradient would catch the plainest mistake. These are its cosines for a logistic regression with 100 features, 4,096 records and a noise multiplier of 1, over 200 seeds:

| Step | Cosine |
|---|---|
| SGD without noise | 1.00 |
| Signs, as in Adam's first step, without noise | 0.59 to 0.72 |
| Clipped, without noise | 0.53 to 0.71 |
| Clipped, with noise | 0.54 to 0.71 |

Only plain SGD is separable. The fix is to remove `claim_budget` from the public interface, and to take each record's gradient, so that the trainer clips, adds the noise and writes the step, as `PrivateOptimizer` does.
`test_step_of_a_claim_without_noise_is_refused` is the expected failure.
