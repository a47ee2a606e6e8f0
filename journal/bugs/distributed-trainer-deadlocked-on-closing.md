# Closing a `DistributedTrainer` could deadlock with PyTorch 2.4

**Found by** the test suite with the oldest supported packages, in which `test_errors_and_score_functions_block_no_rank` hung once. Release 0.8.0 has the same code.

**Cause.** A stack dump of the hung rank showed it. The trainer dropped the last reference to its process group, whose destructor joins gloo's threads while it holds the GIL.
One of those was freeing the tensors of the last broadcast, for which it needs the GIL. PyTorch 2.13 releases the GIL in that destructor, and 2.4 only in the backend's.

**Fix.** The trainer keeps a reference to the backend until the group is gone. That uses the private `_get_backend`, which both versions have.
A bare loop of `new_group`, one broadcast and `destroy_process_group` hung within 100 iterations in 3 of 3 runs, and with that reference in none of 1,300 in 3 of 3.

**That was incomplete.** An independent tester of the fix (a model) still hung the surviving rank of a failed pair, within 3 and 21 errors. The traceback of the failed broadcast kept the group beyond the trainer's end.
After a `KeyboardInterrupt` that also blocked the other rank, in both versions. The trainer now clears those frames, as the tester proposed, and the tester's loop ran 80 errors without a hang.
`test_exception_from_a_broadcast_does_not_keep_the_group_open` shows that part.

**Open.** If the loop destroys the default group and initializes another inside the block, closing raises `ValueError`. Nothing is lost, and no fix was tried.

**Test.** `test_closing_right_after_a_broadcast_does_not_deadlock` fails without the fix in 3 of 3 runs, under `make test-minimum-versions` only.
A first version without the pinned core and the long switch interval passed without the fix.
