# With conda-forge's Python, a replica accepted no connection

- **Found by** an independent tester of the deployment (a model), in step 4 of the walkthrough.
- **Cause.** That Python is built with old kernel headers and has no `socket.TCP_NOTSENT_LOWAT`, so each accepted connection raised
  `AttributeError`.
- **Fix.** The store defines the constant, which is part of Linux's ABI. The other socket constants in the source are older.
- **Test.** `tests/store/test_socket_constants.py`.
