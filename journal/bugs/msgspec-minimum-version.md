# With the oldest accepted msgspec, a damaged file gave a traceback

- **Found by** an independent tester of the clients (a model), who ran the tests with the minimum versions. Three tests of the holdout's
  upgrade failed.
- **Cause.** The code catches `ValueError`, and `msgspec.DecodeError` is one only from msgspec 0.21.
- **Fix.** That is now the minimum, which covers every such handler.
- **What remains.** In the same run, seven tests failed with PyTorch 2.4 and one test module with pyarrow 18. The tester attributed those
  to the tests' own code.
- **Test.** `make test-minimum-versions`, which CI does not run.
