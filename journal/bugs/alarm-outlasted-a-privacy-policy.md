# An alarm never ended under a privacy policy (partly fixed)

**Found by** a developer (a model), by reading the code.

**Symptom.** An alarm that was active at `require-privacy` stayed, and stopped `follow`. `rollback --best`, which health recommends, is refused under a policy.

**Cause.** Reports end an alarm, and no trainer reports under a policy.

**Fix.** `require-privacy` refuses to start a policy during an alarm, and names the two remedies. Ending the alarm instead would let `follow` deploy the harmed model. A change of an existing policy is never refused. The store does not check, so an alarm that starts between the command's two requests still stays; that is an expected failure.

During such an alarm, `--best` now applies despite the policy, so the remedy that health recommends ends it. Every later version descends from the harmed one.

**Rejected.** A refusal in the store would also refuse `restore merge` of a roster with a policy and revocations, and other admin commands wait for that merge. Dropping the reports that are due when the policy starts would hide a true alarm.

**Cost.** One more request.

**Test.** `test_privacy_policy_starts_only_without_an_alarm` and `test_usual_remedies_end_an_alarm_from_before_a_privacy_policy` in `tests/operations/test_best_version.py`.
