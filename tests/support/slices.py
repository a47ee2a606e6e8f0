"""A layout with several slices."""

from volary.codec.layout import Layout

SLICED_LAYOUT = Layout(
    [
        ("table", (230_000, 8)),
        ("empty", (0, 3)),
        ("small.weight", (50, 41)),
        ("large.weight", (401, 500)),
        ("large.bias", (401,)),
        ("norm.running_mean", (40_000,)),
        ("narrow.weight", (2000, 5, 7)),
        ("scalar", ()),
    ]
)
"""Four slices. `large.weight` spans three, and `narrow.weight` two."""
