# `--help` did not explain every argument

- **Found by** a developer (a model), while comparing the manual with the commands.
- **Symptom.** `consortium set --max-trainers-per-bank` and the arguments of nine commands had no description, although docs/cli.md promises one.
- **Cause.** Their declarations had no `help`, and no test checked for it.
- **Fix.** Each has one now.
- **Test.** `test_help_explains_every_argument_and_option` in `tests/operations/test_references.py`.
