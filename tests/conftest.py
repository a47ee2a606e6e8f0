import logging

import pytest


@pytest.fixture(autouse=True)
def restore_root_logger():
    """A command that runs in this process logs to a captured stream, which is closed when the command ends."""
    root = logging.getLogger()
    handlers, level = list(root.handlers), root.level
    yield
    root.handlers[:] = handlers
    root.setLevel(level)
