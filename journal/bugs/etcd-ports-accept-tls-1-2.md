# etcd's ports accepted TLS 1.2

**Found by** an independent tester of access control (a model).

**Symptom.** The peer port and the client port answered over TLS 1.2, although the manual promises TLS 1.3.

**Cause.** The peer proxy allowed it for the etcd 3.4 members of an earlier upgrade, and etcd's default is 1.2.

**Fix.** Both require TLS 1.3.

**Cost.** A store that still runs etcd 3.4 must upgrade through release 0.6.0.

**Test.** `test_both_ports_require_tls_1_3`.
