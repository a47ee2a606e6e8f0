"""Uploads, admission and the durability of pending updates."""
