"""The share of a 20 s work period that the SDK takes from a dense PyTorch model, against a one-replica store.

    python -m benchmarks.sdk_gpu [--device cuda] [--dtype float32] [--width 2048] [--batch-size 4096]

Each period trains with `synchronize` and `should_submit` around every step, submits once, and rebases onto one version.
The cost per step is the difference from a loop without the SDK. Calls that move work are timed with an idle device.
"""

import argparse
import json
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import safetensors.numpy
import torch

from volary.trainer.pytorch import TorchTrainer, save_initial_model

PERIOD_SECONDS, VERSION_SECONDS = 20, 12
LAYER_COUNT = 12


def create_model(arguments):
    torch.manual_seed(0)
    width = arguments.width
    layers = [(torch.nn.Linear(width, width), torch.nn.LayerNorm(width), torch.nn.GELU()) for _ in range(LAYER_COUNT)]
    return torch.nn.Sequential(*(layer for group in layers for layer in group), torch.nn.Linear(width, 1))


def run_trainer(config, arguments):
    device, dtype = torch.device(arguments.device), getattr(torch, arguments.dtype)
    model = create_model(arguments).to(device, dtype)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4, fused=True)
    seconds = {name: [] for name in ("plain_step", "step", "submit", "lookahead", "rebase")}

    def compute_loss():
        features = torch.randn(arguments.batch_size, arguments.width, device=device, dtype=dtype)
        with torch.autocast(device.type, torch.bfloat16, device.type == "cuda"):
            return (model(features)[:, 0].float() - features[:, :8].sum(1).float()).square().mean()

    def run_steps(trainer=None):
        for _ in range(arguments.step_count):
            if trainer:
                trainer.synchronize()
                trainer.should_submit()
            optimizer.zero_grad()
            compute_loss().backward()
            optimizer.step()

    def measure_call(name, function, count=1):
        torch.get_device_module(device).synchronize()
        start_time = time.perf_counter()
        function()
        torch.get_device_module(device).synchronize()
        seconds[name].append((time.perf_counter() - start_time) / count)

    initial_loss, events = compute_loss().item(), []
    for _ in range(4):
        measure_call("plain_step", run_steps, arguments.step_count)
    with TorchTrainer(config, model, events.append) as trainer:
        trainer.synchronize()
        checkpoint = {name: tensor.clone() for name, tensor in model.state_dict().items()}
        for version in range(1, arguments.period_count + 1):
            measure_call("step", lambda: run_steps(trainer), arguments.step_count)
            measure_call("submit", trainer.submit)
            measure_call("lookahead", trainer.synchronize)
            compute_loss().backward()
            optimizer.step()
            while trainer.has_pending_update or not any(is_applied(event, version) for event in events):
                time.sleep(0.02)
            measure_call("rebase", trainer.synchronize)
        false_discard_count = trainer.discard_count
        model.load_state_dict(checkpoint)
        trainer.synchronize()
        is_jump_detected = trainer.discard_count > false_discard_count
        trainer.synchronize(discard_work=True)
    medians = {name: np.median(values) for name, values in seconds.items()}
    moving_seconds = medians["submit"] + medians["lookahead"] + medians["rebase"] * PERIOD_SECONDS / VERSION_SECONDS
    return {
        "parameter_count": sum(parameter.numel() for parameter in model.parameters()),
        **{
            f"{name}_ms_p50_max": (1000 * np.percentile(seconds[name], [50, 100])).round(2).tolist() for name in seconds
        },
        "moving_percent": round(100 * moving_seconds / PERIOD_SECONDS, 2),
        "step_percent": round(100 * (medians["step"] / medians["plain_step"] - 1), 2),
        "losses": [round(initial_loss, 3), round(compute_loss().item(), 3)],
        "false_discard_count": false_discard_count,
        "is_jump_detected": is_jump_detected,
    }


def is_applied(event, version):
    return type(event).__name__ == "AppliedEvent" and event.version == version


def main():
    # Imported here so that the trainer's process does not load the store.
    from tests.support.cluster import run_cluster
    from tests.support.trainers import create_trainer_config
    from volary.protocol.roster import Parameters
    from volary.store.commit import pacing

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--device", default="cuda")
    parser.add_argument("--dtype", default="float32")
    parser.add_argument("--width", type=int, default=2048)
    parser.add_argument("--batch-size", type=int, default=4096)
    parser.add_argument("--step-count", type=int, default=100)
    parser.add_argument("--period-count", type=int, default=6)
    arguments = parser.parse_args()
    parameters = Parameters(1, 0)
    pacing.MAX_BUDGET_SECONDS = VERSION_SECONDS  # Each delta has the size of that interval, however long a period took.
    pacing.MIN_DELTA_BYTES = VERSION_SECONDS * parameters.downlink_bytes_per_second
    with tempfile.TemporaryDirectory() as directory:
        save_initial_model(create_model(arguments), path := Path(directory) / "initial.safetensors")
        with (
            run_cluster(Path(directory), tensors=safetensors.numpy.load_file(path), parameters=parameters) as cluster,
            ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool,
        ):
            print(json.dumps(pool.submit(run_trainer, create_trainer_config(cluster), arguments).result()))


if __name__ == "__main__":
    main()
