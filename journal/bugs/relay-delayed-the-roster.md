# A lying relay delayed a privacy policy for over two minutes

**Found by** an independent tester of the core (a model).

**Symptom.** A relay reported a rising, false progress for the new roster. Its bank's trainers adopted the policy after 133 s, and sent updates without noise meanwhile.

**Cause.** The roster's size is unknown, so the relay had the time for 8 MiB.

**Fix.** A trainer waits 5 s for the relay, and then downloads the roster itself. `submit()` does not wait for a roster that a poll names, since that hint would let one replica block it.

**Cost.** If the bank's link needs longer than that for a roster, each of its trainers downloads it.

**Test.** `tests/trainer/test_relayed_roster.py`.
