"""A replica's use of the storage nodes, and the calls that the nodes also make to each other."""
