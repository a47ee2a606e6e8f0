"""The storage node: it receives uploads, holds slices of updates, computes the step on them and serves downloads."""
