# A clock that had been ahead made a recovery withdraw surviving versions

- **Found by** an independent tester of the recovery fixes (a model). `store recover` reported versions 1 to 109 as lost, with a pin, although 1 to 29 were intact.
  It was a regression of the fix for reused version numbers.
- **Cause.** The signed head carried the latest seal time of only its last 64 versions. The store takes a version with a later time for a reused number, so
  older versions from a fast clock looked like that.
- **Fix.** The value covers all ancestors. A replica scans 1,024 manifests per publication, about 10,000 a second, and omits the value until it has reached the head.
- **Not chosen.** Ancestor hashes at doubling distances need no clock, but locate the divergence only within a factor of two, and so withdraw surviving versions too.
- **Still open.** A reused number is missed if its seal time is not above that maximum, or if the value is absent, and the store restarted before it halted.
- **Test.** `test_surviving_version_from_a_fast_clock_is_not_lost`.
