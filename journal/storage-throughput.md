# The throughput of a storage node, and the step after two failures

## Problem
[Twelve nodes](sharding.md#separate-machines) merged 175 updates/s, 49% of their links' roofline, with each node's one event loop busy.
After two failures at 150 updates/s, no version committed for 42 to 50 s.

## Question for separate machines
One machine has too few cores, and one disk, for 3.1 GB/s of TLS and 830 MB/s of fsynced writes. With two processes per node and the new order of
copies, do 14 nodes at 1 Gbps and 60 ms merge 250 updates/s from 5,000 trainers after two are cut off, and with which commit gap and
acknowledgement delay? What limits them above that rate, the links or the processors? The second answer decides whether parity can gain.
It needs 5 replicas, 14 nodes, and generators for 5,000 clients.
