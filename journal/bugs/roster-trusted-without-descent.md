# A roster was trusted without descent, and without proof that it was committed

**Found by** an independent tester of the guards (a model), who played one replica of three with only that replica's key.

**Symptoms.**

- The replica showed `consortium set` an old roster, refused the signed child as a conflict, and showed that child in turn. The admin thus signed an old roster under a number
  above the store's. With it, the founder of a grown store certified forged parameters alone, and `verify` passed. In another run a privacy policy vanished.
- With a revoked admin's key, the replica replaced a current `NAME.roster`, and the saved roster of a restarting replica, which then stayed down.
- `verify` skipped its check if the file named an unknown `chain_id`, or if no roster was saved.

**Cause.** Clients, replicas and `verify` each had their own rule, and each took a higher number and a known signer for descent. None asked whether the store had committed the roster.

**Fix.** `identity/roster_descent.py` holds the one rule: consecutive numbers, the parent's hash and an admin of the parent, or the authority's signature on an epoch.
A client also needs a fresh `StateStatement` that names the roster, so an admin edits only a committed one. `verify` accepts only the saved roster's quorum, and fails without one.
`NAME.roster` now has the roster's hash. A file without it is accepted, and gets it at the next command. `follow_roster` renews its proof every 30 s, since a storage node
otherwise learned of a revocation only from the hint of the one replica that it polls.

**Options that lost.**

- Always walking the chain. A bank that joined first, in a consortium of 300 that were added one by one, would download about 20 MB of rosters. If the trusted quorum certifies
  the roster and a trusted admin has signed it, an honest replica has already checked each step, so the client skips them.
- Descent alone. An admin that was revoked after the saved roster can sign a valid chain that removes one replica at a time, until the liar is a quorum. So whenever fewer than two
  trusted replicas have signed, the client asks every other URL, and first adopts the roster with the most support. The fork then no longer descends from the trusted roster.
- Refusing to run without a saved roster. A consortium from 0.7.0 has none. Such a client needs a majority of its URLs and the whole history instead. With a single URL and
  a revoked admin's key, that history can be forged from its first roster, and nothing on the client's disk can tell.
- A certificate for every roster. When a sole replica adds a second, no quorum can sign until that one starts, and the admin must be able to undo it.

**Cost.** One more certified request at a client's start and at each roster change, and one every 30 s from a storage node. `consortium show` needs a quorum.
An offline `verify` needs a newer `NAME.roster` once most signers have changed.

**Tests.** `tests/client/test_roster_trust.py`, `test_admin_signs_no_child_of_an_old_roster` and `test_replica_cannot_hide_a_roster_change_from_a_polling_client` in
`tests/client/test_false_answers.py`, `test_listed_url_cannot_present_a_roster_that_does_not_descend_from_the_own_one` and `test_verify_needs_the_quorum_of_the_saved_roster`.
