# A replica accepted an invalid `listen_port`, and gave a traceback for an invalid `listen_host`

**Found by** an independent tester of the input files (a model), which ran each case once.

**Cause.** The resolver truncates a port to 16 bits, so `99999` served at another port. A host with an empty label raises `UnicodeError`, not `OSError`. A trainer's relay gave the same traceback for such a host.

**Fix.** The configuration limits the port, and the listeners of the replica and the relay report both errors as bad input.

An independent tester of the latest fixes (a model) then found that an invalid `etcd.listen_client_url` was only logged, while etcd failed at every start.
The replica now exits with an error unless it is `https://`, an IP address or `localhost`, and a port. An occupied port is still retried, since it can become free.

**Test.** `test_invalid_client_url_is_refused`, `tests/operations/test_listen_address.py` and `tests/client/test_relay_listen_host.py`.
