# A trainer never connected through a slow proxy

**Found by** an independent tester of the clients (a model).

**Symptom.** If the proxy took 3 s to open a tunnel and the firewall rejected direct connections, every attempt ended with "no progress for 2.0 s".

**Cause.** The stall timeout grows after each stall. Of the two routes' errors, the caller saw only the type of the second, which was no stall.

**Fix.** A stall of either route is reported as a stall.

**Cost.** None.

**Test.** `test_slow_tunnel_beside_a_refused_direct_route_lengthens_the_timeout` in `tests/client/test_proxies.py`.
