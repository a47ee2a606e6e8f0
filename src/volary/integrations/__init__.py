"""Connects existing training frameworks to a consortium. Each module imports only its own framework."""
