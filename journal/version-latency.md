# The latency of a version and of an acknowledgement

## Question for separate machines
One machine has too few cores for 14 storage nodes at 250 updates/s. Where do the 8 to 13 s of such a version go, do the
changes below shorten it enough to merge 250 updates/s with two nodes down, and what breaks first at three times the capacity?
It needs 5 replicas, 14 nodes and 6 generators.
