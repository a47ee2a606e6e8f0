# A command acted on another model than its file named

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Two successors of one model got the same ports. `export` with the second one's file wrote the first one's
model, and `revoke` changed the first one's roster. After `add --role replica` was repeated in a successor with the same
URLs, its trainers failed over to the predecessor's replica and exited.

**Cause.** Successors share their certificates, and no client file named a chain, so a client adopted the chain of the
first answer. `create-successor` compared ports only with its parent's, and `add` with none.

**Fix.** Generated files hold `chain_id`. A client verifies signatures against it and sends it with every request, and a
replica of another chain answers `unavailable`, so the client fails over. `create-successor` and `add` refuse addresses,
etcd's client port included, that the newest known roster of another `genesis*/` uses.

**Cost.** A header of 16 to 81 bytes per request. Release 0.6.0 refuses the new key, so a first model's trainer files omit
it. Files from 0.6.0 lack it too. A command then takes the chain of the successor's genesis directory beside the file,
and other clients keep to the first chain that answers. An admin that lacks a model's `genesis*/`
cannot check its ports.

`store recover` and `aggregate` at first skipped that default, as another independent tester (a model) showed for the former. They apply it now.

**Tests.** `test_command_is_refused_by_a_replica_of_another_chain` and the two port tests in
`tests/operations/test_successor.py`.
