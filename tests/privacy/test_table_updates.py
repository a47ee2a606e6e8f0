"""The rows of a lookup table that reach the store, for each kind of loop: the supported ones, or an error."""

import contextlib
import copy
import logging

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch import nn
from torch.nn import functional

from tests.support.cluster import run_cluster
from tests.support.frameworks import run_store
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model, roll_back
from volary import InputError, Trainer
from volary.codec.layout import Layout
from volary.evaluation.holdout import Holdout
from volary.integrations import flower
from volary.integrations.flower_arrays import ClientParameters
from volary.integrations.flower_tables import TorchClientParameters
from volary.trainer.array_support import GuardedArrayParameters
from volary.trainer.base import UnmergedPayload
from volary.trainer.pytorch import TorchTrainer, mark_private, mark_public
from volary.trainer.state import StateDirectory
from volary.trainer.torch_modules import PUBLIC_ATTRIBUTE

pytestmark = pytest.mark.integration

ROW_COUNT, COMMON, COMPROMISED, UNKNOWN = 600, 0, 1, -1
SUPPORTED_ROWS = [COMMON, COMPROMISED]
SINGLE_FRAUD_ROWS = range(2, 12)
MERCHANTS = torch.tensor([COMMON] * 1500 + [COMPROMISED] * 40 + [*SINGLE_FRAUD_ROWS, *range(2, ROW_COUNT)])
LABELS = ((torch.arange(len(MERCHANTS)) >= 1500) & (torch.arange(len(MERCHANTS)) < 1550)).float()
AMOUNTS = torch.randn(len(MERCHANTS), generator=torch.Generator().manual_seed(0))


class Network(nn.Module):
    def __init__(self, kind="embedding", class_count=1):
        super().__init__()
        torch.manual_seed(0)
        self.kind, self.output = kind, nn.Linear(3, class_count)
        if kind == "index":
            self.table = nn.ParameterDict({"weight": torch.randn(ROW_COUNT, 2)})
        else:
            self.table = nn.Embedding(ROW_COUNT, 2)
        self.output.bias.data[-1] = -4

    def forward(self, amounts, merchants):
        rows, mean = self.table.weight[merchants], self.table.weight.mean(0)
        if self.kind == "fallback":
            rows = torch.where(amounts[:, None] > 2, mean, rows)
        elif self.kind in ("centred", "detached"):
            rows = rows - (mean if self.kind == "centred" else mean.detach())
        elif self.kind == "attention":
            rows = (rows @ self.table.weight.T).softmax(1) @ self.table.weight
        return self.output(torch.cat([amounts[:, None], rows], 1)).squeeze(1)


def compute_focal_loss(scores, labels):
    losses = functional.binary_cross_entropy_with_logits(scores, labels, reduction="none")
    return (losses * (1 - (-losses).exp()) ** 2).mean()


BCE = nn.BCEWithLogitsLoss()
VERIFIED_LOSSES = {
    "logits": (1, BCE),
    "class_weight": (1, nn.BCEWithLogitsLoss(pos_weight=torch.tensor(300.0), reduction="sum")),
    "probabilities": (1, lambda scores, labels: functional.binary_cross_entropy(scores.sigmoid(), labels)),
    "two_classes": (2, lambda scores, labels: functional.cross_entropy(scores, labels.long())),
}
OTHER_LOSSES = {
    "fraud_as_class_zero": (2, lambda scores, labels: functional.cross_entropy(scores, 1 - labels.long())),
    "smoothing": (1, lambda scores, labels: BCE(scores, 0.02 + 0.96 * labels)),
    "logit_penalty": (1, lambda scores, labels: BCE(scores, labels) + 0.001 * scores.square().mean()),
    "squared_error": (1, functional.mse_loss),
    "focal": (1, compute_focal_loss),
}


def train_module(module, compute_loss=BCE, trainer=None):
    """With `trainer`, the batches are announced."""
    optimizer = torch.optim.Adam(module.parameters(), 0.01)
    for _ in range(3):
        features = trainer.augment_batch((AMOUNTS, MERCHANTS), LABELS) if trainer else (AMOUNTS, MERCHANTS)
        optimizer.zero_grad()
        compute_loss(module(*features), LABELS).backward()
        optimizer.step()


def send_work(trainer):
    trainer.submit()
    trainer.flush()


def list_changed_rows(cluster):
    name = next(name for name, tensor in cluster.tensors.items() if len(tensor) == ROW_COUNT)
    values = cluster.layout.split(cluster.call(download_model(cluster)))[name]
    return np.flatnonzero((values != cluster.tensors[name]).reshape(ROW_COUNT, -1).any(1)).tolist()


def check_loop(tmp_path, module, run_loop, error_pattern=None):
    with run_store(tmp_path, module) as cluster:
        expectation = pytest.raises(InputError, match=error_pattern) if error_pattern else contextlib.nullcontext()
        with TorchTrainer(cluster.config, module) as trainer, expectation:
            trainer.synchronize()
            run_loop(trainer)
            send_work(trainer)
        assert list_changed_rows(cluster) == ([] if error_pattern else SUPPORTED_ROWS)


@pytest.mark.parametrize("is_announced", [False, True])
@pytest.mark.parametrize("name", VERIFIED_LOSSES | OTHER_LOSSES)
def test_labels_are_verified_or_announced(tmp_path, name, is_announced):
    class_count, compute_loss = (VERIFIED_LOSSES | OTHER_LOSSES)[name]
    module, pattern = Network(class_count=class_count), "labels are unknown.*augment_batch"
    check_loop(
        tmp_path,
        module,
        lambda trainer: train_module(module, compute_loss, trainer if is_announced else None),
        None if is_announced or name in VERIFIED_LOSSES else pattern,
    )


@pytest.mark.parametrize("is_prefetched", [False, True])
def test_announced_labels_follow_their_records(tmp_path, is_prefetched):
    """The loop shuffles each batch after the announcement, or announces the next before its forward pass."""

    def run_loop(trainer):
        optimizer, orders = torch.optim.Adam(module.parameters(), 0.01), [torch.randperm(len(LABELS))]
        for _ in range(60):
            orders.append(torch.randperm(len(LABELS)))
            announced_rows, rows = orders[-1], orders[-2]
            if is_prefetched and len(orders) == 2:
                trainer.augment_batch((AMOUNTS[rows], MERCHANTS[rows]), LABELS[rows])
            trainer.augment_batch((AMOUNTS[announced_rows], MERCHANTS[announced_rows]), LABELS[announced_rows])
            optimizer.zero_grad()
            BCE(module(AMOUNTS[rows], MERCHANTS[rows]), LABELS[rows]).backward()
            optimizer.step()

    check_loop(tmp_path, module := Network(), run_loop)


def test_announced_labels_with_fraud_as_zero_are_refused(tmp_path):
    def run_loop(trainer):
        BCE(module(*trainer.augment_batch((AMOUNTS, MERCHANTS), 1 - LABELS)), 1 - LABELS).backward()
        torch.optim.SGD(module.parameters(), 0.1).step()

    check_loop(tmp_path, module := Network(), run_loop, "may therefore not be fraud")


@pytest.mark.parametrize("kind", ["fallback", "centred", "attention", "detached"])
def test_score_that_reads_the_whole_table_is_refused(tmp_path, kind):
    module, pattern = Network(kind), None if kind == "detached" else "more of its rows"
    check_loop(tmp_path, module, lambda trainer: train_module(module, trainer=trainer), pattern)


@pytest.mark.parametrize("is_announced", [False, True])
@pytest.mark.parametrize("kind", ["embedding", "index"])
def test_loop_that_trains_a_copy_needs_announced_batches(tmp_path, kind, is_announced):
    def run_loop(trainer):
        train_module(local_module := copy.deepcopy(module), trainer=trainer if is_announced else None)
        module.load_state_dict(local_module.state_dict())

    check_loop(tmp_path, module := Network(kind), run_loop, None if is_announced else "'table.weight'.*augment_batch")


def test_refused_claim_keeps_the_filter(tmp_path):
    def run_loop(trainer):
        with pytest.raises(InputError, match="no privacy policy"):
            trainer.claim_budget()
        train_module(module)

    check_loop(tmp_path, module := Network(), run_loop)


@pytest.mark.parametrize("kind", ["embedding", "index"])
def test_saved_work_has_the_supported_rows(tmp_path, kind):
    with run_store(tmp_path, Network(kind)) as cluster:
        with TorchTrainer(cluster.config, module := Network(kind)) as trainer:
            trainer.synchronize()
            train_module(module)
        for is_sent in (False, True):
            with TorchTrainer(cluster.config, Network(kind)) as trainer:
                trainer.synchronize()
                if is_sent:
                    send_work(trainer)
        assert list_changed_rows(cluster) == SUPPORTED_ROWS


@pytest.mark.parametrize("kind", ["embedding", "index"])
def test_work_that_was_saved_without_a_filter_has_no_row(tmp_path, kind):
    with run_store(tmp_path, Network(kind)) as cluster:
        for module in (mark_public(Network(kind)), Network(kind)):
            with TorchTrainer(cluster.config, module) as trainer:
                trainer.synchronize()
                train_module(module)
                if not hasattr(module, PUBLIC_ATTRIBUTE):
                    send_work(trainer)
        assert list_changed_rows(cluster) == SUPPORTED_ROWS


def test_new_work_in_a_saved_row_needs_its_own_support(tmp_path):
    """The second process has one fraud of the merchant that the first has supported."""
    with run_store(tmp_path, Network()) as cluster:
        with TorchTrainer(cluster.config, module := Network()) as trainer:
            trainer.synchronize()
            train_module(module)
        expected = module.table.weight[COMPROMISED].tolist()
        with TorchTrainer(cluster.config, module := Network()) as trainer:
            rows, optimizer = slice(1501), torch.optim.Adam(module.parameters(), 0.5)
            for _ in range(2):
                trainer.synchronize()
                BCE(module(AMOUNTS[rows], MERCHANTS[rows]), LABELS[rows]).backward()
                optimizer.step()
                send_work(trainer)
        assert module.table.weight[COMPROMISED].tolist() == pytest.approx(expected, abs=0.01)


def test_saved_rows_survive_an_update_that_is_not_merged(tmp_path, monkeypatch):
    def return_payload(base_version, _, payload):
        trainer._connection.unmerged_payloads.append(UnmergedPayload(base_version, payload))
        return "unmerged"

    with run_store(tmp_path, Network()) as cluster:
        with TorchTrainer(cluster.config, module := Network()) as trainer:
            trainer.synchronize()
            train_module(module)
        expected = module.table.weight.detach().clone()
        with TorchTrainer(cluster.config, module := Network()) as trainer:
            trainer.synchronize()
            with monkeypatch.context() as patch:
                patch.setattr(trainer._connection, "queue_update", return_payload)
                trainer.submit()
            send_work(trainer)
        assert list_changed_rows(cluster) == SUPPORTED_ROWS
        torch.testing.assert_close(module.table.weight[SUPPORTED_ROWS], expected[SUPPORTED_ROWS], rtol=0, atol=0.005)


def test_supported_rows_apply_to_the_saved_work_of_a_numpy_loop(tmp_path):
    tensors = {"table": np.zeros((ROW_COUNT, 2), np.float32)}
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=copy.deepcopy(tensors)) as cluster:
        for is_filtered in (False, True):
            with Trainer(create_trainer_config(cluster), tensors) as trainer:
                trainer.synchronize()
                tensors["table"][:12] += 1
                if is_filtered:
                    trainer.set_supported_rows("table", SUPPORTED_ROWS)
                    send_work(trainer)
        assert list_changed_rows(cluster) == SUPPORTED_ROWS


def test_unfiltered_work_of_an_earlier_release_has_no_row(tmp_path):
    with run_store(tmp_path, Network("index")) as cluster:
        with TorchTrainer(cluster.config, Network("index")) as trainer:
            trainer.synchronize()
        with contextlib.closing(StateDirectory(cluster.config.state_directory, trainer.member_id)) as directory:
            file = directory.take_residual(cluster.layout.size)
            file.values[:], file.base_version, file.last_sequence = 0.1, 0, 0
            file.save_values()
        with TorchTrainer(cluster.config, module := Network("index")) as trainer:
            trainer.synchronize()
            send_work(trainer)
        assert list_changed_rows(cluster) == [] and module.output.bias.item() == pytest.approx(-3.9, abs=0.02)


class Client:
    def __init__(self, module, compute_loss=BCE):
        self._modules, self._compute_loss = [module], compute_loss

    def get_parameters(self, config):
        return [tensor.numpy().copy() for tensor in self._modules[0].state_dict().values()]

    def fit(self, parameters, config):
        [module] = self._modules
        module.load_state_dict(dict(zip(module.state_dict(), map(torch.tensor, parameters), strict=True)))
        train_module(module, self._compute_loss)
        return self.get_parameters({}), 1, {}


@pytest.mark.parametrize("kind", ["embedding", "index"])
@pytest.mark.parametrize("source", ["attribute", "module", "supported_rows", "unknown_module", "unknown_labels"])
def test_flower_client_sends_the_supported_rows(tmp_path, kind, source):
    client = Client(module := Network(kind), functional.mse_loss if source == "unknown_labels" else BCE)
    client.network = module if source in ("attribute", "unknown_labels") else None
    options = {"module": {"module": module}, "supported_rows": {"supported_rows": {2: SUPPORTED_ROWS}}}.get(source, {})
    flower.save_initial_model(client.get_parameters({}), path := tmp_path / "initial.safetensors")
    is_refused = source.startswith("unknown")
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=safetensors.numpy.load_file(path)) as cluster:
        with pytest.raises(InputError, match="supported_rows") if is_refused else contextlib.nullcontext():
            flower.run_client(create_trainer_config(cluster), client, 2, **options)
        assert list_changed_rows(cluster) == ([] if is_refused else SUPPORTED_ROWS)


@contextlib.contextmanager
def run_flower_store(tmp_path, client):
    flower.save_initial_model(client.get_parameters({}), path := tmp_path / "initial.safetensors")
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=safetensors.numpy.load_file(path)) as cluster:
        yield cluster


class TwoTables(Network):
    """Every record reads row 5 of `countries`."""

    def __init__(self, has_equal_values):
        super().__init__()
        self.countries = copy.deepcopy(self.table) if has_equal_values else nn.Embedding(ROW_COUNT, 2)

    def forward(self, amounts, merchants):
        return super().forward(amounts, merchants) + self.countries(torch.full_like(merchants, 5)).sum(1)


class DampedClient(Client):
    """Its result is not the module's values, and its arrays may have the reverse order of `state_dict`."""

    def __init__(self, module, is_reversed=False):
        super().__init__(module)
        self.network, self._order = module, slice(None, None, -1 if is_reversed else 1)

    def get_parameters(self, config):
        return super().get_parameters(config)[self._order]

    def fit(self, parameters, config):
        arrays = super().fit(parameters[self._order], config)[0]
        return [(new + old) / 2 for new, old in zip(arrays, parameters, strict=True)], 1, {}


@pytest.mark.parametrize("has_equal_values", [False, True])
@pytest.mark.parametrize("is_reversed", [False, True])
def test_flower_tables_of_equal_shape_have_their_own_support(tmp_path, is_reversed, has_equal_values):
    client, is_ambiguous = DampedClient(TwoTables(has_equal_values), is_reversed), is_reversed and has_equal_values
    with run_flower_store(tmp_path, client) as cluster:
        initial_arrays = client.get_parameters({})
        with pytest.raises(InputError, match="any of 2 parameters") if is_ambiguous else contextlib.nullcontext():
            arrays = flower.run_client(create_trainer_config(cluster), client, 2)
    if not is_ambiguous:
        changes = [new != old for new, old in zip(arrays, initial_arrays, strict=True) if len(old) == ROW_COUNT]
        rows = [np.flatnonzero(change.any(1)).tolist() for change in changes]
        assert (rows[::-1] if is_reversed else rows) == [SUPPORTED_ROWS, [5]]


def test_supported_rows_of_one_array_do_not_cover_another_unknown_table(tmp_path):
    (module := TwoTables(False)).countries = nn.Embedding(10, 2)
    with run_flower_store(tmp_path, client := Client(module)) as cluster, pytest.raises(InputError, match="3: rows"):
        flower.run_client(create_trainer_config(cluster), client, 1, supported_rows={2: SUPPORTED_ROWS})


@pytest.mark.parametrize("is_attribute", [False, True])
def test_tall_dense_layer_of_a_flower_client_is_no_table(tmp_path, is_attribute, caplog):
    class DenseNetwork(nn.Sequential):
        def forward(self, amounts, _):
            return super().forward(amounts[:, None])[:, 0]

    client = DampedClient(DenseNetwork(nn.Linear(1, ROW_COUNT), nn.Tanh(), nn.Linear(ROW_COUNT, 1)))
    if not is_attribute:
        del client.network
    with run_flower_store(tmp_path, client) as cluster:
        flower.run_client(create_trainer_config(cluster), client, 2)
        assert len(list_changed_rows(cluster)) > 100 and "not saved" not in caplog.text


@pytest.mark.parametrize("has_biases", [False, True])
def test_kernel_between_two_biases_is_no_table(has_biases):
    shapes = [(4, ROW_COUNT), (ROW_COUNT,), (ROW_COUNT, 1), (1,)][:: 1 if has_biases else 2]
    tensors = {str(index): np.ones(shape, np.float32) for index, shape in enumerate(shapes)}
    values = np.ones((layout := Layout.from_tensors(tensors)).size, np.float32)
    with contextlib.nullcontext() if has_biases else pytest.raises(InputError, match="supported_rows"):
        ClientParameters(tensors).filter_update(layout, values)
    assert values.all()


@pytest.mark.parametrize(
    ("previous_shapes", "is_table"),
    [([], True), ([(ROW_COUNT,)], True), ([(4, 3), (3,)], True), ([(3, ROW_COUNT), *4 * [(ROW_COUNT,)]], False)],
)
def test_matrix_between_two_vectors_is_a_table_without_a_previous_kernel(previous_shapes, is_table):
    shapes = [*previous_shapes, (ROW_COUNT,), (ROW_COUNT, 4), (4,)]
    tensors = {str(index): np.ones(shape, np.float32) for index, shape in enumerate(shapes)}
    layout = Layout.from_tensors(tensors)
    with pytest.raises(InputError, match="supported_rows") if is_table else contextlib.nullcontext():
        ClientParameters(tensors).filter_update(layout, np.ones(layout.size, np.float32))


@pytest.mark.parametrize(
    "has_categories",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a warning"))],
)
def test_numpy_table_needs_its_supported_rows(tmp_path, has_categories, caplog):
    tensors = {"table": np.zeros((ROW_COUNT, 2), np.float32)}
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=copy.deepcopy(tensors)) as cluster:
        with Trainer(create_trainer_config(cluster), tensors) as trainer:
            trainer.synchronize()
            if has_categories:
                trainer.augment_batch((AMOUNTS.numpy(), MERCHANTS.numpy()), LABELS.numpy())
            tensors["table"][:12] += 1
            with pytest.raises(InputError, match="set_supported_rows"), caplog.at_level(logging.WARNING):
                trainer.submit()
                assert "set_supported_rows" in caplog.text
            trainer.set_supported_rows("table", SUPPORTED_ROWS)
            send_work(trainer)
        assert list_changed_rows(cluster) == SUPPORTED_ROWS


@pytest.mark.parametrize("shape", [(ROW_COUNT,), (ROW_COUNT, 100)])
def test_numpy_table_that_is_not_tall_is_found_by_the_holdout(tmp_path, shape):
    def compute_scores(amounts, merchants):
        hidden = np.maximum(amounts[:, None] * tensors["hidden"], 0)
        return hidden.sum(1) + tensors["table"][merchants].reshape(len(amounts), -1).sum(1)

    tensors = {"hidden": np.ones(128, np.float32), "table": np.zeros(shape, np.float32)}
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=copy.deepcopy(tensors)) as cluster:
        with Trainer(create_trainer_config(cluster), tensors) as trainer:
            trainer.synchronize()
            trainer.set_holdout((AMOUNTS.numpy(), MERCHANTS.numpy()), LABELS.numpy(), compute_scores)
            assert (tensors["hidden"] == 1).all() and not tensors["table"].any()
            tensors["hidden"] += 0.01
            tensors["table"][:12] += 1
            with pytest.raises(InputError, match=r"set_supported_rows\('table'"):
                trainer.submit()
            trainer.set_supported_rows("table", SUPPORTED_ROWS)
            send_work(trainer)
        assert list_changed_rows(cluster) == SUPPORTED_ROWS


@pytest.mark.parametrize("is_fraud_first", [False, True])
@pytest.mark.parametrize("has_metric_pass", [False, True])
def test_every_call_before_a_backward_pass_counts(tmp_path, is_fraud_first, has_metric_pass):
    def run_loop(_):
        optimizer = torch.optim.Adam(module.parameters(), 0.01)
        for _ in range(3):
            masks = [label == LABELS for label in (is_fraud_first, not is_fraud_first)]
            loss = sum(BCE(module(AMOUNTS[mask], MERCHANTS[mask]), LABELS[mask]) for mask in masks)
            metrics = [module(AMOUNTS[mask], MERCHANTS[mask]) for mask in masks if has_metric_pass]
            loss.backward()
            optimizer.step()
            del metrics

    check_loop(tmp_path, module := Network(), run_loop)


def test_many_inner_modules_with_two_outputs_return_no_scores(tmp_path):
    class ColumnNetwork(Network):
        def forward(self, amounts, merchants):
            columns = sum(column(merchants * 0) for column in self.columns)
            return super().forward(amounts, merchants) + columns.square().sum(1) / 100

    (module := ColumnNetwork()).columns = nn.ModuleList(nn.Sequential(nn.Embedding(3, 2)) for _ in range(20))
    check_loop(tmp_path, module, lambda _: train_module(module))


class OneHotNetwork(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.linear = nn.Linear(ROW_COUNT + 1, 1)

    def forward(self, amounts, merchants):
        return self.linear(torch.cat([functional.one_hot(merchants, ROW_COUNT), amounts[:, None]], 1))[:, 0]


@pytest.mark.parametrize("is_flower", [False, True])
def test_one_hot_layer_has_the_supported_columns(tmp_path, is_flower):
    client = DampedClient(module := OneHotNetwork())
    initial_weight = client.get_parameters({})[0]
    with run_flower_store(tmp_path, client) if is_flower else run_store(tmp_path, module) as cluster:
        if is_flower:
            weight = flower.run_client(create_trainer_config(cluster), client, 2)[0]
        else:
            with TorchTrainer(cluster.config, module) as trainer:
                trainer.synchronize()
                train_module(module)
                send_work(trainer)
            weight = client.get_parameters({})[0]
    assert np.flatnonzero(weight != initial_weight).tolist() == [*SUPPORTED_ROWS, ROW_COUNT]


@pytest.mark.parametrize("restart_count", [1, 2])
def test_saved_work_of_a_one_hot_layer_needs_no_support_of_the_next_process(tmp_path, restart_count):
    """The last process has one fraud of the merchant that the first has supported, and one of another."""
    with run_store(tmp_path, OneHotNetwork()) as cluster:
        with TorchTrainer(cluster.config, module := OneHotNetwork()) as trainer:
            trainer.synchronize()
            initial_weight = module.linear.weight.detach().clone()
            train_module(module)
        expected = module.linear.weight[0, COMPROMISED].item()
        for _ in range(restart_count - 1):
            with TorchTrainer(cluster.config, OneHotNetwork()) as trainer:
                trainer.synchronize()
        with TorchTrainer(cluster.config, module := OneHotNetwork()) as trainer:
            trainer.synchronize()
            rows = [*range(1501), 1540]
            BCE(module(AMOUNTS[rows], MERCHANTS[rows]), LABELS[rows]).backward()
            torch.optim.Adam(module.parameters(), 0.02).step()
            send_work(trainer)
    assert (module.linear.weight != initial_weight).nonzero()[:, 1].tolist() == [*SUPPORTED_ROWS, ROW_COUNT]
    assert module.linear.weight[0, COMPROMISED].item() == pytest.approx(expected, abs=0.005)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="inactive units leave rows unchanged too")
@pytest.mark.parametrize("shapes", [[(400, 2)], [(4, ROW_COUNT), (ROW_COUNT,), (ROW_COUNT, 2), (2,)]])
def test_short_numpy_table_and_one_between_the_arrays_of_a_dense_network_are_refused(shapes):
    tensors = {f"{index:05}": np.ones(shape, np.float32) for index, shape in enumerate(shapes)}
    values = np.zeros((layout := Layout.from_tensors(tensors)).size, np.float32)
    next(part for part in layout.split(values).values() if part.shape[1:] == (2,))[SINGLE_FRAUD_ROWS] = 1
    with pytest.raises(InputError):
        ClientParameters(tensors).filter_update(layout, values)


def test_rounding_errors_of_an_untrained_numpy_table_are_no_work():
    tensors = {"table": np.ones((ROW_COUNT, 2), np.float32)}
    values = np.full((layout := Layout.from_tensors(tensors)).size, 1e-7, np.float32)
    ClientParameters(tensors).filter_update(layout, values)
    assert not values.any()


@pytest.mark.parametrize("kind", ["fallback", "centred", "spectral_norm"])
def test_whole_read_of_a_hand_written_or_parametrized_table_is_refused(tmp_path, kind):
    module, merchants = Network(kind), torch.arange(len(LABELS)) % ROW_COUNT
    if kind == "spectral_norm":
        nn.utils.parametrizations.spectral_norm(module.table)
    else:
        module.table = Network("index").table

    def run_loop(trainer):
        BCE(module(*trainer.augment_batch((AMOUNTS + 1.5, merchants), LABELS)), LABELS).backward()
        torch.optim.SGD(module.parameters(), 0.1).step()

    check_loop(tmp_path, module, run_loop, "more of its rows")


def test_tall_hand_written_kernel_with_an_unscaled_input_is_no_table(tmp_path):
    class KernelNetwork(nn.Module):
        def __init__(self):
            super().__init__()
            self.kernel = nn.Parameter(torch.zeros(ROW_COUNT, 2))

        def forward(self, amounts, merchants):
            features = (merchants[:, None] * torch.arange(1, ROW_COUNT)).cos()
            return (torch.cat([1e4 * amounts[:, None], features], 1) @ self.kernel).sum(1)

    with run_store(tmp_path, module := KernelNetwork()) as cluster, TorchTrainer(cluster.config, module) as trainer:
        trainer.synchronize()
        BCE(module(AMOUNTS, MERCHANTS), LABELS).backward()
        torch.optim.Adam(module.parameters()).step()
        send_work(trainer)
        assert len(list_changed_rows(cluster)) > ROW_COUNT / 2


@pytest.mark.parametrize("is_reversed", [False, True])
def test_private_table_of_a_flower_client_stays_local(tmp_path, is_reversed):
    mark_private((module := Network()).table)
    with run_flower_store(tmp_path, client := DampedClient(module, is_reversed)) as cluster:
        with pytest.raises(InputError, match="private tensor") if is_reversed else contextlib.nullcontext():
            arrays = flower.run_client(create_trainer_config(cluster), client, 2)
            assert (arrays[2] != cluster.tensors["00002"]).any()
        assert list_changed_rows(cluster) == []


@pytest.mark.parametrize("kind", ["embedding", "index"])
def test_flat_vector_of_a_flower_client_is_refused(tmp_path, kind):
    class FlatClient:
        module = Network(kind)

        def get_parameters(self, config):
            return [nn.utils.parameters_to_vector(self.module.parameters()).detach().numpy()]

        def fit(self, parameters, config):
            train_module(self.module)
            return self.get_parameters({}), 1, {}

    with run_flower_store(tmp_path, client := FlatClient()) as cluster, pytest.raises(InputError, match="may hold"):
        flower.run_client(create_trainer_config(cluster), client, 1, module=client.module)


def test_optimizer_of_a_flower_client_does_not_undo_a_rollback(tmp_path):
    class MomentumClient(Client):
        def fit(self, parameters, config):
            module.weight.detach().copy_(torch.from_numpy(parameters[0]))
            module.weight.grad = torch.tensor([[float(config["round"] == 1), 1.0]])
            optimizer.step()
            return self.get_parameters({}), 1, {}

    def roll_back_once(outcome, _):
        if outcome is not None and outcome.version == 1:
            cluster.call(roll_back(cluster, 0))

    client = MomentumClient(module := nn.Linear(2, 1, bias=False))
    optimizer, [initial] = torch.optim.SGD(module.parameters(), 0.1, momentum=0.9), client.get_parameters({})
    with run_flower_store(tmp_path, client) as cluster:
        options = {
            "module": module,
            "on_outcome": roll_back_once,
            "create_fit_config": lambda number: {"round": number},
        }
        [weight] = flower.run_client(create_trainer_config(cluster), client, 5, **options)
    assert weight[0, 0] == pytest.approx(initial[0, 0], abs=1e-5) and weight[0, 1] < initial[0, 1] - 0.05


@pytest.mark.parametrize("is_sequence", [False, True])
def test_dense_numpy_weights_that_only_some_records_read_are_no_table(tmp_path, is_sequence):
    def compute_scores(amounts, merchants):
        is_read = np.arange(128) < merchants[:, None] if is_sequence else merchants[:, None] == COMMON
        return np.where(is_read, amounts[:, None] * tensors["weights"], 0).sum(1)

    tensors = {"weights": np.ones(128, np.float32)}
    with (
        run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=copy.deepcopy(tensors)) as cluster,
        Trainer(create_trainer_config(cluster), tensors) as trainer,
    ):
        trainer.synchronize()
        trainer.set_holdout((AMOUNTS.numpy(), MERCHANTS.numpy()), LABELS.numpy(), compute_scores)
        tensors["weights"] += 0.01
        assert trainer.submit() is not None


def test_one_hot_layer_of_a_flower_client_is_told_from_its_untrained_copy(tmp_path):
    client = DampedClient(module := OneHotNetwork())
    client.global_module, initial_weight = copy.deepcopy(module), client.get_parameters({})[0]
    with run_flower_store(tmp_path, client) as cluster:
        weight = flower.run_client(create_trainer_config(cluster), client, 2)[0]
    assert np.flatnonzero(weight != initial_weight).tolist() == [*SUPPORTED_ROWS, ROW_COUNT]


@pytest.mark.parametrize("has_private_layer", [False, True])
def test_flat_vector_of_a_flower_client_must_omit_private_tensors(has_private_layer):
    module = nn.Sequential(nn.Linear(4, 8), nn.Linear(8, 1))
    mark_private(module[1])
    vector = nn.utils.parameters_to_vector((module if has_private_layer else module[0]).parameters()).detach().numpy()
    with pytest.raises(InputError, match="private tensor") if has_private_layer else contextlib.nullcontext():
        assert not TorchClientParameters({"00000": vector}, [module]).find_local_indices([vector])


@pytest.mark.parametrize("shared_rows", [[0], [1], [0, 1]])
def test_numpy_table_is_found_although_every_record_reads_some_rows(shared_rows):
    parameters = GuardedArrayParameters(tensors := {"weights": np.ones(400, np.float32)})
    weights, merchants = tensors["weights"], np.arange(2, 400)[:, None]
    parameters.has_categories = True
    parameters.probe_tables(
        Holdout(merchants, merchants[:, 0] < 20, lambda rows: weights[shared_rows].sum() + weights[rows[:, 0]])
    )
    with pytest.raises(InputError, match="set_supported_rows"):
        parameters.filter_update(Layout.from_tensors(tensors), np.ones(400, np.float32))


@pytest.mark.parametrize("is_private", [False, True])
@pytest.mark.parametrize("is_one_hot", [False, True])
def test_flower_client_with_an_unknown_module_is_refused_or_warned(is_one_hot, is_private, caplog):
    module = nn.Sequential(nn.Linear(ROW_COUNT, 2), mark_private(nn.Linear(2, 1)) if is_private else nn.Linear(2, 1))
    tensors = {f"{index:05}": tensor.numpy() for index, tensor in enumerate(module.state_dict().values())}
    parameters, layout = TorchClientParameters(tensors, []), Layout.from_tensors(tensors)
    with parameters.observe_training():
        module(functional.one_hot(MERCHANTS).float() if is_one_hot else torch.randn(64, ROW_COUNT)).sum().backward()
        with pytest.raises(InputError, match=r"private layer.*`module`") if is_private else contextlib.nullcontext():
            parameters.filter_update(layout, np.ones(layout.size, np.float32))
    assert ("every column" in caplog.text) == is_one_hot
