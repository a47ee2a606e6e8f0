import re
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.integration


@pytest.mark.parametrize(
    ("key", "value", "expected_text"),
    [("listen_port", "99999", "listen_port"), ("listen_host", '"a..b"', "cannot listen on a..b")],
)
def test_invalid_listen_address_is_an_error(create_consortium, run_volary, key, value, expected_text):
    create_consortium()
    path = Path("consortium/store.toml")
    run_volary(f"store init {path}")
    path.write_text(re.sub(f"(?m)^{key} = .*", f"{key} = {value}", path.read_text()))
    command = [sys.executable, "-m", "volary", "store", "run", path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 1
    assert expected_text in result.stderr
    assert "Traceback" not in result.stderr
