# Healthy uploads through a proxy were restarted

**Found by** an independent tester of the SDK (a model).

**Symptom.** Six trainers behind a proxy and a 2 Mbit/s link sent each update more than twice, and commits took up to 85 s.

**Cause.** The stall timeout reads the kernel's byte counts. The proxy's buffers take the whole update at once, so the
upload looked stalled, and began again at the next replica. Hedging compared the same counts.

**Fix.** Through a proxy, the client polls `GET /v1/uploads/ID` every second, and a changed offset is progress. Such an
upload is not hedged, since the proxy would send the whole second copy.

**Cost.** Through a proxy, a paused replica is noticed after 6 s instead of 2 s. A slow one is [avoided by a short trial](proxied-upload-stays-at-slow-replica.md).

**Test.** `test_upload_that_the_proxy_buffers_is_not_restarted` in `tests/client/test_proxies.py`.
