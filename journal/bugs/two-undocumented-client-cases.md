# Two cases that the manual omitted

- **Found by** an independent tester of the clients (a model).
- **`flush()` after discarded work** returns the previous update's `Outcome`, as in release 0.6.0. That is the documented "last `Outcome`",
  and returning None would break programs that read it. docs/sdk.md now says so, and that `discard_count` shows the discard.
- **A title row that names most of the columns** is refused as a second header, with the remedy. Release 0.6.0 skipped it. The changelog's
  upgrade step and docs/data.md now include it.
- **No code changed.**
