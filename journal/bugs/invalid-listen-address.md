# A replica accepted an invalid `listen_port`, and gave a traceback for an invalid `listen_host`

**Found by** an independent tester of the input files (a model), which ran each case once.

**Cause.** The resolver truncates a port to 16 bits, so `99999` served at another port. A host with an empty label raises `UnicodeError`, not `OSError`.

**Fix.** The configuration limits the port, and the listener reports both errors as bad input.

**Test.** `tests/operations/test_listen_address.py`.
