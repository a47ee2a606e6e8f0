"""What the servers and clients of both peers share: their plan, the local work, and the record of versions."""

import threading
import time
from multiprocessing.connection import Client, Listener
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.peers.selection import compute_work_seconds
from benchmarks.peers.trial import AppflTrial, FlowerTrial
from volary.configuration import Section, load_config
from volary.testbed.cluster.attacker_process import AttackingTrainer
from volary.testbed.cluster.plan import TrainerPlan
from volary.testbed.data.dataset_files import map_dataset
from volary.testbed.data.workload import load_model_settings
from volary.testbed.models.reference import ReferenceModel
from volary.testbed.output import RunPaths


class NodePlan(Section, frozen=True, kw_only=True):
    trial: FlowerTrial | AppflTrial
    output_directory: Path
    server_address: str
    client_count: int
    trainer: TrainerPlan | None = None
    """None for the server."""

    @property
    def paths(self):
        return RunPaths(self.output_directory)

    def create_initial_model(self):
        return ReferenceModel(load_model_settings(self.paths)).network


def load_plan(path):
    return load_config(Path(path), NodePlan)


class LocalWork:
    """One trainer's data, optimizer, pace and attack. It starts with version 0, as Volary's trainers do."""

    def __init__(self, plan):
        trainer, trial = plan.trainer, plan.trial
        self._is_no_op = trial.is_no_op
        self._work_seconds = compute_work_seconds(trial, trainer.work_period_seconds)
        self.step_count = max(1, round(trainer.step_count * self._work_seconds / trainer.work_period_seconds))
        dataset = map_dataset(plan.paths.get_dataset_directory(trainer.member_id))
        settings = load_model_settings(plan.paths)
        config = msgspec.structs.replace(
            settings.optimizer, learning_rate=trial.learning_rate or settings.optimizer.learning_rate
        )
        model = ReferenceModel(msgspec.structs.replace(settings, optimizer=config))
        self.model = model.network
        honest = model.create_optimizer(dataset, np.random.default_rng([trainer.seed, trainer.index]))
        self._attacker = trainer.attack and AttackingTrainer(trainer, trainer.attack, model, honest, dataset)
        self._optimizer = self._attacker.optimizer if self._attacker else honest

    def train_model(self, base):
        """Return the trained model, valid until the next call, after the work time has passed."""
        if self._is_no_op:
            return base
        deadline = time.monotonic() + self._work_seconds
        flat = self.model.flat
        flat[:] = base
        self._optimizer.run_steps(self.step_count)
        if self._attacker:
            np.add(base, self._attacker.craft_update(flat - base, base), out=flat)
        time.sleep(max(0.0, deadline - time.monotonic()))
        return flat


class VersionHeader(msgspec.Struct, frozen=True):
    version: int
    time: float


class Commit(msgspec.Struct, frozen=True):
    time: float
    update_count: int


def get_socket_path(paths):
    return str(paths.state / "versions.socket")


class VersionPublisher:
    """Logs each version, and serves the newest to the launcher, so that evaluation takes no time from the server."""

    def __init__(self, paths):
        self._log = paths.chain.open("ab", buffering=0)
        self._changed = threading.Condition()
        self._header, self._read_model = VersionHeader(0, time.time()), None
        listener = Listener(get_socket_path(paths))
        threading.Thread(target=self._serve_versions, args=[listener], daemon=True).start()

    def publish_version(self, update_count, read_model):
        """`read_model()` returns this version's flat float32 vector, also after later versions."""
        with self._changed:
            self._header, self._read_model = VersionHeader(self._header.version + 1, time.time()), read_model
            self._log.write(msgspec.json.encode(Commit(self._header.time, update_count)) + b"\n")
            self._changed.notify()

    def _serve_versions(self, listener):
        connection = listener.accept()
        while True:
            connection.recv_bytes()
            with self._changed:
                self._changed.wait_for(lambda: self._read_model)
                header, read_model, self._read_model = self._header, self._read_model, None
            connection.send_bytes(msgspec.json.encode(header))
            connection.send_bytes(np.ascontiguousarray(read_model(), np.float32))


class VersionReader:
    def __init__(self, paths):
        self._connection = Client(get_socket_path(paths))

    def read_next_version(self):
        """Wait for a version after the last one read. Return the newest, or None once the server has exited."""
        try:
            self._connection.send_bytes(b"")
            header = msgspec.json.decode(self._connection.recv_bytes(), type=VersionHeader)
            return header, np.frombuffer(self._connection.recv_bytes(), np.float32)
        except (EOFError, OSError):
            return None
