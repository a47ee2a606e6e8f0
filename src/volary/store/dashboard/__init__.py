"""The read-only dashboard: a static page and the JSON document that it polls."""

from volary.store.dashboard.routes import add_dashboard_routes

__all__ = ["add_dashboard_routes"]
