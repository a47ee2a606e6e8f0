# One replica hid an alarm from `volary status` by delaying its certificate

**Found by** an independent tester of the guards' fixes (a model).

**Symptom.** A replica removed a `mismatch` from its status, and sent the certified reports at four bytes per second. The command showed no alarm.

**Cause.** After a timeout of 5 s, the command kept the first replica's alarms.

**Fix.** Without a certificate, it shows the mismatches and quality alarms of every current replica that answers.

**Cost.** A replica that delays the certificate can make the command show a false alarm. `volary audit` waits for the certificate.

**Test.** `test_status_shows_an_alarm_although_its_certificate_is_delayed` in `tests/client/test_false_answers.py`.
