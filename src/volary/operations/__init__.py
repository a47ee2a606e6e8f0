"""What operators do: enrollment, roster changes, export and audit."""
