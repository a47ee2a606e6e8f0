# Some refusals differed from the documented ones

- **Found by** an independent tester of the HTTP API (a model).

| Request | Before, and why | Now |
|---|---|---|
| One header of 9 KB | Refused, by aiohttp's default of 8,190 bytes | Accepted |
| 21 KB of headers | Accepted, because the limit applied only between reads | `bad_request` |
| Parser error, unknown `Expect` | Plain text, since aiohttp answers before any middleware | `bad_request` as JSON |
| Holdout report with a wrong signature | `bad_request`, since one exception type covered signature and body | `signature_invalid` |
| `Range` at or past the end | 206 with an invalid `Content-Range` | 200 with the whole blob |

- **Not chosen.** 416 for the last: a released client sends that range when it received every byte of an interrupted response, and would retry it
  for ever.
- **Tests.** The last two in `tests/store/test_connections.py`, and `test_report_with_a_wrong_signature_is_signature_invalid`.
