"""The server learning rate (journal/step-size.md)."""

MAX_LEARNING_RATE = 1.3
