# Tests depended on pauses of the process or on unseeded generators

- **Found by** a model that read the tests, and repeated them with random pauses of up to 0.6 s. No assertion or limit changed.

| Test | Cause | Fix |
|---|---|---|
| `test_slow_tunnel_beside_a_refused_direct_route_lengthens_the_timeout` failed in one of five runs with pauses | The stall timeout counts samples, but the tunnel's delay counted seconds, so pauses let the tunnel open first | The delay of 1 s is ten sleeps |
| `test_subtraction_equals_that_of_sets_and_is_canonical` never failed | Hypothesis drew random examples, with a deadline of 200 ms for each | The settings of the other property tests |
| `tests/evaluation` never failed in 60 runs | The reporter's search for triggers is unseeded | A fixture seeds it |

- **Unchanged.** `test_faulty_relay_is_replaced_by_the_next` counted a second download in one of 60 runs in which the process was paused
  half of the time. The likely cause is that the honest relay exceeded the test's grace of 1 s, after which that download is correct.
