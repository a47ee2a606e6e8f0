# Behind a proxy, one slow replica stopped the commits

**Found by** an independent tester of the links (a model). It was a regression of [the fix for restarted uploads](uploads-through-a-proxy.md).

**Symptom.** The path to one of three replicas fell to 100 kbit/s. Uploads through `HTTPS_PROXY` stayed there for over 60 s each.

**Cause.** Such an upload is not hedged, and any change of its polled offset counted as progress.

**Fix.** The polled offsets give a rate. If the rest would take over 20 s, the client sends 128 KiB of padding to the next replica. If
that arrives at four times the rate, and a restart there would end sooner, the upload moves and its replica counts as slow. On the
bank's own bottleneck both get similar rates, so the upload stays.

**Cost.** An upload that has over 20 s to go sends 128 KiB per trial, one trial at a time and at least 3 s apart. The proxy may
still send the abandoned upload to the slow replica.

**Test.** `test_upload_through_the_proxy_moves_only_to_a_faster_replica` in `tests/client/test_proxies.py`.
