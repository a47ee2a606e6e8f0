# A reverted and a revoked replica form a second store (open)

**Found by** an independent tester of the core (a model).

**Symptom.** C was replaced by D while it was down, and its machine later started again. A was reverted to before the replacement, and started while it reached
neither B nor D. In four of four runs, A and C committed other versions than B and D. After the partition the store halted in one run, A dropped its versions without
a halt in one, and both stores still served after 45 s in two. A client that presents the other store's head does cause a halt.

**Cause.** A and C are a majority of their roster, and their files equal those of a store whose third replica has failed. A `ready` replica never asks for a newer roster.

**Failed attempt.** Sending the log comparison to any serving replica, not only to a majority of the own roster. In a test, a restarted A never got that far, since it first
waits because its entries differ from B's. It would not have stopped a running A either.

**Not tried.** Asking for a newer roster while a listed replica refuses or differs. C could also stop voting once a replica has shown it its revocation.

**Test.** `test_reverted_and_revoked_replica_form_no_second_store` in `tests/store/test_reverted_disk_partition.py` is expected to fail.
