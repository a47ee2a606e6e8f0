"""Reference fraud model, tabular input and metrics."""
