# Small running means never reached a version

**Found by** an independent tester of the clients (a model).

**Symptom.** A BatchNorm over raw columns had amounts in cents beside ratios near 0.5. After 150 versions the exported
means of the ratios were still 0, and the export scored at chance. Training did not notice.

**Cause.** The encoder omits entries that are over 7.5 octaves below their block's largest, or 15.5 in a delta, and
leaves them to the residual. State tensors have none, and the large columns' differences never shrink.

**Fix.** A block of a state tensor that spans more is encoded over the format's whole range, with at least 9 bits per
value. Decoders of earlier releases read it, since the header already holds the step. The bytes of a delta change, which
is part of rule version 7.

**Rejected.** Sending large and small entries in alternate versions would leave every single version partly out of date.

**Cost.** Up to 4 more bits per entry of such a block. The format still limits an entry to 2^32.

**Test.** `tests/codec/test_state_blocks.py`.
