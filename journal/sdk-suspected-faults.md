# Suspected faults of the SDK that led to no change

A model tried each of these. Those that led to a change have their own files in [bugs/](bugs).

| Suspicion | Trial | Result |
|---|---|---|
| The SDK drops local work | Separate processes and an embedded store. One submitted, trained on and was killed with SIGKILL. The next trained and exited on SIGTERM. A third submitted | The version held the submitted and the saved work exactly once. Only the killed process's unsubmitted work was missing, as documented. The audit had no finding. Expiry, interruptions and bfloat16 have tests in `tests/trainer` |
| Exports of a PyTorch consortium from 0.5.0 give other outputs | Version 0 written by 0.5.0's `save_initial_model`, for a module with a random projection and a permutation | Confirmed: 3.4 and 16.0 instead of 2.7 and 3.8, with a warning that names both buffers. The chain never held their values, and its layout is fixed, so no release can repair it. A successor from the same module gave equal outputs. docs/sdk.md says so, and `tests/trainer/test_pytorch_export.py` has a test that is expected to fail |
| The window of [small state entries](bugs/small-state-entries-displaced.md) misses, if a buffer's updates were made over four versions apart | The real selection in a simulated schedule of 600 versions, counting those in which over f updates carry a small entry | With the default K of 40% of the trainers, 12 to 16 versions moved it, whether upload times were equal or spread 400-fold: an upload then lasts 2.5 versions on average. With K at 2 to 6% of the trainers and a 20-fold spread, 1 to 10 did, so such an entry converges more slowly there |
| A relay that has spent its grace never regains it, since only successes refill it | An honest relay without grace, with latencies of 0, 0.3 and 1 s at it and at the store | It served 12 blobs with no penalty and at most one duplicate download, and regained half or all of its grace |
| An admin's first command downloads every roster | Read, not measured | It does so once, [on purpose](bugs/recovery-order-drops-revocation.md). With 300 banks added one by one, that is about 300 rosters of up to 123 kB, or 18 MB |
