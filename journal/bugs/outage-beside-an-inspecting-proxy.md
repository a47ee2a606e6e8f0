# Beside a proxy that terminates TLS, an outage ended the trainer

- **Found by** an independent tester of the links (a model). `volary train` used the direct route, and exited with `IntegrityError` when that was down for 12 s.
- **Cause.** If both routes failed, a rejected certificate on either made the error final. An inspecting proxy's certificate is always rejected.
- **Fix.** The error is final only if both routes present a rejected certificate. Otherwise it is `UnavailableError`, and names both causes.
- **Cost.** With `HTTPS_PROXY` and one blocked route, a wrong authority certificate is reported after the timeout instead of at once.
- **Test.** `test_proxy_that_terminates_tls_is_bypassed` in `tests/client/test_proxies.py`.
