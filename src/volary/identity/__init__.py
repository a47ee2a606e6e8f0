"""Certificates, roster and signatures."""
