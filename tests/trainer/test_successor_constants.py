"""A successor keeps the constant buffers that the trained weights depend on."""

import torch

from volary.cli.successor import _load_warm_start
from volary.trainer.pytorch import save_initial_model
from volary.trainer.torch_constants import load_constants


def create_module(**buffers):
    module = torch.nn.Linear(2, 1)
    for name, values in buffers.items():
        module.register_buffer(name, torch.tensor(values))
    return module


def test_constants_of_equal_name_and_shape_are_transferred(tmp_path, capsys):
    export_path, model_path = tmp_path / "export.safetensors", tmp_path / "new.safetensors"
    save_initial_model(create_module(kept=[1, 2], reshaped=[3, 4], removed=[5, 6]), export_path)
    save_initial_model(module := create_module(kept=[7, 8], reshaped=[9, 10, 11], added=[12, 13]), model_path)
    buffers = {name: torch.zeros_like(buffer) for name, buffer in module.named_buffers()}
    load_constants(_load_warm_start(None, export_path, None, model_path, []).application, buffers)
    values = {name: buffer.tolist() for name, buffer in buffers.items()}
    assert values == {"kept": [1, 2], "reshaped": [9, 10, 11], "added": [12, 13]}
    assert capsys.readouterr().out.endswith("'added', 'reshaped'\n")
