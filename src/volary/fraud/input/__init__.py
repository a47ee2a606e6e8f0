"""The feature schema, and Parquet and CSV files as encoded records."""
