# The path of a small update through the storage nodes

## Problem
Real updates have 34 to 44 KB. [At full size](where-the-time-goes.md), upload and acknowledgement took 0.44 s at the median against a limit of about 0.1 s,
and a node's event loop was 33% busy at 200 updates/s.
