# Under the shipped unit, an upgraded replica saved no founding record

**Found by** an independent tester of the recovery fixes (a model).

**Symptom.** A founder from 0.6.0 lost its disk after the upgrade, while the later replicas were down. A repeated `store init` created a second store.

**Cause.** The running replica saves the record of an existing store. `ProtectSystem=strict` made its directory read-only, and the failure was
logged at DEBUG.

**Fix.** The unit creates `/etc/volary/store.founded` and makes only that directory writable. A failure is a warning that names the remedy.
The upgrade must install the new unit: under the old one, the service can write nothing that outlives its data disk.

**Tests.** `test_replica_that_cannot_save_its_founding_record_logs_a_warning` and
`test_shipped_unit_creates_a_writable_directory_for_the_founding_record`. The tester's script imitates the unit with bind mounts, and passes
once it has the new writable directory too. The unit was not run under systemd.
