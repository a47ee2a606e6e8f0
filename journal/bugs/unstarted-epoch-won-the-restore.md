# A restore preferred an epoch that never started

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** One replica of three installed an epoch, and the other two cancelled and committed 20 further versions. The next restore, from three intact disks,
continued from the installed epoch, printed no loss, and cost one trainer 27 acknowledged updates. A newer backup that was added after an installation was dropped in the same way.

**Cause.** Heads were ranked by number, and an epoch's first version has 13 digits from the moment it is signed. Another ledger's head was reported only if the selected chain had the same number.

**Fix.** Starting an epoch writes its head again, so a ledger shows whether its epoch has started. An epoch that no source shows as started is ignored, unless it is the only source of the versions that it continues.
Each head of any source is then traced to its newest ancestor in the selected chain, and everything above that is printed as lost. A ledger of a second history no longer supplies the evaluation or the sequence numbers.

If the installed replica was started, the two that had cancelled also retired their data for its epoch. `cancel` now keeps its nonce, which proves that such an epoch cannot start.

**Rejected.** Ignoring every epoch without a second version: readers may have seen the first, and it may hold pins and updates. Such an epoch wins, and the longer continuation is printed with its `--version`.

**Cost.** A loss that an earlier restore accepted is printed again while `retired-*/` still holds its versions.

**Tests.** The first three in `tests/operations/test_restore_selection.py`, `test_restore_sequences.py`, and `test_replicas_that_cancelled_keep_their_data_when_the_installed_one_runs` in `tests/store/test_competing_epochs.py`.
