# `volary export` overwrote the key that it had just used

**Found by** an independent tester of the file connectors (a model).

**Symptom.** With the member's private key as its output, the command replaced it with the model and exited with 0.

**Cause.** Unlike `score` and `calibrate`, it did not compare the output with its inputs.

**Fix.** It refuses its configuration file and the three files of `credentials`. An independent tester of the operator's tools (a model) then overwrote
`authority.key`, so it also refuses any existing `.key` or `.crt` file. So do `score`, `calibrate` and `export-onnx`, after a later tester (a model) did the same with those.

**Cost.** None.

**Tests.** `test_export_never_overwrites_its_configuration_or_credentials` and `test_scoring_commands_never_overwrite_a_key_or_certificate` in `tests/fraud/test_commands.py`.
