"""Runs the step on stored objects: beside a replica, remotely and for an audit."""
