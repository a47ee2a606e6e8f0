# A later xz stream was dropped

**Found by** an independent tester of the data connectors (a model).

**Symptom.** An appended `.csv.xz` with stream padding, or with a flipped bit early in its second stream, gave half of
its records without an error. An empty bz2 stream and Spark's `.csv.lz4` were refused with wrong causes.

**Cause.** `lzma.open` ignores trailing data that it cannot decode. pyarrow fails on an empty bz2 stream, and does not
read Hadoop's LZ4 framing.

**Fix.** One reader decodes each xz or bz2 stream in turn, skips xz padding and raises for anything else. Hadoop's LZ4
is named in its error. pyarrow reported every truncation of a later gzip, zstd or LZ4 stream, so those stay with it.

**Cost.** A zstd or LZ4 file that was written without a checksum can still be damaged unnoticed.

**Test.** `test_later_stream_is_read_or_is_an_error` and `test_hadoop_lz4_is_refused_as_such`.
