"""The reference pages cover every command, option and key, and their examples load."""

import re
import typing
from pathlib import Path

import msgspec
import pytest
import typer

from volary.cli.main import create_app
from volary.configuration import ClientConfig, Section, load_config
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.training.node import TrainConfig
from volary.operations.chain_checker import FindingCode
from volary.protocol.errors import Reason
from volary.protocol.monitoring import ProblemCode, TrainerState
from volary.protocol.roster import Parameters
from volary.storage.config import StorageConfig
from volary.store.config import StoreConfig

ROOT = Path(__file__).parents[2]
CONFIG_TYPES = [ClientConfig, TrainConfig, StoreConfig, StorageConfig, FeatureSchema]


def list_commands(command, name="volary"):
    if not hasattr(command, "commands"):
        return {name: command}
    return {k: v for key, child in command.commands.items() for k, v in list_commands(child, f"{name} {key}").items()}


def list_keys(annotation):
    if isinstance(annotation, type) and issubclass(annotation, Section | Parameters):
        return [key for field in msgspec.structs.fields(annotation) for key in list_keys(field.type) or [field.name]]
    return [key for argument in typing.get_args(annotation) for key in list_keys(argument)]


def test_cli_page_names_every_command_and_option():
    page, commands = (ROOT / "docs/cli.md").read_text(), list_commands(typer.main.get_command(create_app()))
    options = {name for command in commands.values() for option in command.params for name in option.opts}
    expected = [*commands, *(name for name in options if name.startswith("--"))]
    assert [name for name in expected if not re.search(f"{name}(?![a-z-])", page)] == []


def test_configuration_page_names_every_key():
    page = (ROOT / "docs/configuration.md").read_text()
    keys = [key for config_type in [*CONFIG_TYPES, Parameters] for key in list_keys(config_type)]
    assert "snapshot_interval" in keys
    assert [key for key in keys if not re.search(f"[`.]{key}`", page)] == []


@pytest.mark.parametrize(
    ("page_name", "code_type"),
    [("deployment", ProblemCode), ("deployment", TrainerState), ("security", FindingCode), ("http-api", Reason)],
)
def test_page_names_every_code(page_name, code_type):
    page = (ROOT / f"docs/{page_name}.md").read_text()
    assert [code for code in code_type if f"`{code}`" not in page] == []


@pytest.mark.parametrize(("index", "config_type"), list(enumerate(CONFIG_TYPES)))
def test_configuration_example_loads(tmp_path, index, config_type):
    examples = re.findall(r"```toml\n(.*?)```", (ROOT / "docs/configuration.md").read_text(), re.DOTALL)
    (tmp_path / "node.toml").write_text(examples[index])
    assert isinstance(load_config(tmp_path / "node.toml", config_type), config_type)


@pytest.mark.parametrize("path", sorted((ROOT / "deploy").glob("*.service")), ids=lambda path: path.name)
def test_unit_runs_an_existing_command(path):
    name, paths = re.search(
        r"^ExecStart=/opt/volary/bin/(volary .*) (/etc/volary/.+)$", path.read_text(), re.M
    ).groups()
    command = list_commands(typer.main.get_command(create_app()))[name]
    assert sum(option.required for option in command.params) == len(paths.split())


def test_help_explains_every_argument_and_option():
    commands = list_commands(typer.main.get_command(create_app()))
    assert [(name, item.name) for name, command in commands.items() for item in command.params if not item.help] == []
