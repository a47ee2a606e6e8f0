# A proxy that terminates TLS prevented the direct route, and errors showed a proxy's password

**Found by** two independent testers, of the SDK and of the clients (models).

**Symptom.** Behind an inspecting proxy a client failed with `IntegrityError`, although the direct route was open. If the
proxy's answer was not HTTP, the message held its URL with the password. A password outside Latin-1 raised
`UnicodeEncodeError`, and an `https://` proxy was ignored in silence.

**Cause.** Only `UnavailableError` led to the other route. aiohttp received the credentials as part of the URL.

**Fix.** A certificate that fails before the request is sent also leads to the other route. The credentials go in a
header, as UTF-8. A proxy that cannot be used is logged.

**Cost.** A proxy that expects a non-ASCII password in Latin-1 needs it percent-encoded in that encoding.

**Test.** `tests/client/test_proxies.py`.
