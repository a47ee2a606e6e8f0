# An SDK call removed signal handlers that C code had installed

- **Found by** reading `defer_signals`, and reproduced with `faulthandler.register` on a signal that also had a Python handler.
- **Cause.** Python does not know of such a handler. `signal.signal` replaced it with Python's own, and reset the flag of `signal.siginterrupt`.
- **Fix.** The process's `sigaction` is copied and written back after each `signal.signal`, so only the Python function changes.
- **Limit.** A C handler is not postponed. It cannot raise an exception in Python code.
- **Test.** `test_handler_that_c_code_installed_over_pythons_is_kept` in `tests/trainer/test_signal_handlers.py`.
