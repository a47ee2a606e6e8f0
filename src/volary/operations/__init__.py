"""What operators do: issuing certificates, roster changes, export and audit."""
