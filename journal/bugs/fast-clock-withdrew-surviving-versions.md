# A clock that had been ahead made a recovery withdraw surviving versions

- **Found by** an independent tester of the recovery fixes (a model). `store recover` reported versions 1 to 109 as lost, with a pin, although 1 to 29 were intact.
  It was a regression of the fix for reused version numbers.
- **Cause.** The signed head carried the latest seal time of only its last 64 versions. The store takes a version with a later time for a reused number, so
  older versions from a fast clock looked like that.
- **Fix.** [Branch points](lost-version-numbers-name-second-model.md) replaced the seal times. A first fix, the latest time of all ancestors, missed reused numbers under a slow clock.
- **Not chosen.** Ancestor hashes at doubling distances need no clock, but locate the divergence only within a factor of two, and so withdraw surviving versions too.
- **Test.** `test_surviving_version_from_a_fast_clock_is_not_lost`.
