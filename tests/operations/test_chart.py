"""What can be checked of the Helm chart and the Containerfile without helm. scripts/check-chart.py runs the pods."""

import json
import re
from urllib.parse import urlsplit

import pytest
import typer

from tests.operations.test_references import ROOT, list_commands
from volary.cli.main import create_app
from volary.configuration import load_config
from volary.fraud.training.node import TrainConfig
from volary.storage.config import StorageConfig
from volary.store.config import StoreConfig

DATA_TABLE = '[data]\npath = "/data"'
TEMPLATES = "".join(path.read_text() for path in sorted((ROOT / "deploy/helm/volary/templates").iterdir()))


def get_definition(name):
    return re.search(rf'define "volary\.{name}" -}}}}\n(.*?)\n{{{{- end -}}}}\n(\n|$)', TEMPLATES, re.DOTALL)[1]


def test_every_command_is_valid_and_none_initializes_a_store():
    commands, names = list_commands(typer.main.get_command(create_app())), set()
    for key, text in re.findall(r"^[ -]*(args|command):(.*)", TEMPLATES, re.MULTILINE):
        arguments = ["volary"] * (key == "args") + json.loads(text)
        if arguments != ["tini", "--", "sleep", "infinity"]:
            path_index = next(index for index, item in enumerate(arguments) if item.startswith("/etc/volary/"))
            names.add(name := " ".join(arguments[:path_index]))
            commands[name].make_context(name, arguments[path_index:])
    assert names == {"volary store run", "volary store probe", "volary storage run", "volary train"}


def test_replica_that_waits_for_its_peers_is_reachable_and_is_not_restarted():
    assert re.findall(r"(\w+)Probe:\s+exec:\s+command: .*--ready", TEMPLATES) == ["readiness"]
    assert "\n  publishNotReadyAddresses: true\n" in TEMPLATES


def load_generated_config(directory, name, config_type, addition):
    text = get_definition(name).replace('{{ include "volary.credentials" . }}', get_definition("credentials"))
    text = re.sub(
        r"{{- if not \(regexMatch `(.*)` \.node\.config\) }}\n(.*)\n{{- end }}",
        lambda match: "" if re.search(match[1], addition) else match[2],
        text,
    )
    text = re.sub(r"urls = {{.*", 'urls = ["https://a:7450"]', text).replace("{{ .node.config }}", addition)
    text = re.sub(r"(?m)^{{.*", "", re.sub(r"url = {{.*", 'url = "https://a:7450"', text))
    (path := directory / "node.toml").write_text(text)
    return load_config(path, config_type)


@pytest.mark.parametrize(
    ("name", "config_type", "addition"),
    [
        ("replicaConfig", StoreConfig, "[retention]"),
        ("storageConfig", StorageConfig, "step_thread_count = 2"),
        ("trainerConfig", TrainConfig, DATA_TABLE),
    ],
)
def test_generated_configuration_loads(tmp_path, name, config_type, addition):
    assert load_generated_config(tmp_path, name, config_type, addition).credentials.private_key.parent == tmp_path


@pytest.mark.parametrize(("prefix", "expected_host"), [("", "::"), ("# ", "0.0.0.0")])
def test_config_replaces_the_listen_addresses(tmp_path, prefix, expected_host):
    addition = f'{prefix}etcd.listen_peer_url = "https://[::]:2380"'
    replica = load_generated_config(tmp_path, "replicaConfig", StoreConfig, addition)
    addition = f'{prefix}relay.listen_host = "::"\n{DATA_TABLE}'
    trainer = load_generated_config(tmp_path, "trainerConfig", TrainConfig, addition)
    assert urlsplit(replica.etcd.listen_peer_url).hostname == trainer.relay.listen_host == expected_host


def test_image_can_train_under_a_privacy_policy():
    assert "requirements.lock '.[privacy]'" in (ROOT / "Containerfile").read_text()


def test_saved_roster_is_mounted_with_the_credentials():
    files = re.findall(r"range list (.*) }}", TEMPLATES)
    assert len(files) == 2 and files[0] == files[1] and '(print .name ".roster")' in files[0]


def test_build_context_holds_exactly_what_the_containerfile_copies():
    lines = re.findall(r"^COPY (?!--from)(.*) \S+$", (ROOT / "Containerfile").read_text(), re.MULTILINE)
    paths = sorted(" ".join(lines).split())
    assert paths == sorted(re.findall(r"^!(.*)", (ROOT / ".dockerignore").read_text(), re.MULTILINE))
    assert paths and all((ROOT / path).exists() for path in paths)
