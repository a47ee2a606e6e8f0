# The documented ONNX key differed from Scorer's

**Found by** a review of the known limits, and reproduced by an independent tester of the data connectors (both models).

**Symptom.** A caller who followed the documentation computed other keys for `Joe’s Diner` and for Greek names that end
in a capital sigma.

**Cause.** The documentation omitted the mapping of typographic punctuation and of sigma, and nothing tested it.

**Fix.** The page holds the complete function, and the differences of each older format. The property test executes the
function from the page.

Making the old three-step recipe true was rejected: it separates `Joe's` from `Joe’s`, and `ß` from `SS`. The tester's
script has that recipe built in, so a copy that executes the page's function replaces it.

**Cost.** ONNX callers must update their key function.

**Test.** `test_every_route_gives_one_key`.
