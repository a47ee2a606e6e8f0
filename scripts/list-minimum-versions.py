"""Print a requirements file that pins each run-time dependency in pyproject.toml to its minimum version."""

import tomllib
from pathlib import Path

project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
extras = project["optional-dependencies"]
for requirement in project["dependencies"] + extras["full"] + extras["torch"] + extras["lightning"] + extras["privacy"]:
    name, minimum_version = requirement.split(">=")
    print(f"{name}=={minimum_version}")
