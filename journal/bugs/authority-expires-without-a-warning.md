# The authority's certificate expires without a warning (open)

**Found by** an independent tester of the operator's tools (a model), on real processes with a backdated authority. Release 0.6.0 has it too.

**Symptom.** The authority expires 20 years after `consortium create`. A minute earlier, `status` reported `HEALTHY`, and the replica had logged no warning.
Afterwards `status` blamed the replica's certificate, and `consortium extend` reported success.

**Cause.** `ExpiryMonitor` and `Contacts` read only members' certificates.

**Attempt.** Check the authority in `extend` and whenever a TLS context is created. On real processes, nodes then warned at their start, and `status` and `extend`
named the expired authority. But the health stayed `HEALTHY`, so the tester's script still failed, and the change was not merged. The health, the metrics
and the dashboard need a new field in the replica's status, which was not tried.

**Test.** `test_status_reports_the_authority_expiry` in `tests/operations/test_authority_expiry.py` is expected to fail.
