import contextlib
import copy
import dataclasses
import pickle
from collections import UserDict

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional
from torch.nn.utils import prune
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils.checkpoint import checkpoint

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, read_merged_values
from volary import InputError
from volary.trainer import torch_columns
from volary.trainer.pytorch import TorchTrainer, mark_private, mark_public, read_shared_tensors
from volary.trainer.torch_batches import split_rows
from volary.trainer.torch_columns import InputColumns, create_columns
from volary.trainer.torch_hashes import CoarseHasher, hash_records
from volary.trainer.torch_labels import ClassBalance, UnknownLabelsError, read_signs
from volary.trainer.torch_support import CategoryGuard
from volary.trainer.torch_tables import MIN_FRAUD_COUNT

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")

COMMON, COMPROMISED, FEW_FRAUDS, RARE = range(4)
SUPPORTED_ROWS = [COMMON, COMPROMISED]
ROW_COUNT = 10


@pytest.fixture(autouse=True)
def seed_generator():
    torch.manual_seed(0)


def expect_error(is_expected, pattern):
    return pytest.raises(InputError, match=pattern) if is_expected else contextlib.nullcontext()


class Lookup(nn.Module):
    def __init__(self, read_rows):
        super().__init__()
        self.weight, self._read_rows = nn.Parameter(torch.randn(ROW_COUNT, 2)), read_rows

    def forward(self, merchants):
        return self._read_rows(self.weight, merchants)


class Bag(nn.EmbeddingBag):
    def forward(self, merchants):
        return super().forward(merchants, torch.arange(len(merchants)))


TABLES = {
    "embedding": lambda: nn.Embedding(ROW_COUNT, 2),
    "sparse": lambda: nn.Embedding(ROW_COUNT, 2, sparse=True),
    "bag": lambda: Bag(ROW_COUNT, 2),
    "index": lambda: Lookup(lambda weight, rows: weight[rows]),
    "functional": lambda: Lookup(lambda weight, rows: functional.embedding(rows, weight)),
    "one_hot": lambda: Lookup(lambda weight, rows: functional.one_hot(rows, ROW_COUNT).float() @ weight),
}


class Network(nn.Module):
    """Batch normalization makes each score depend on all rows of its batch."""

    def __init__(self, table_name="embedding"):
        super().__init__()
        torch.manual_seed(0)
        self.table, self.norm = TABLES[table_name](), nn.BatchNorm1d(2)

    def forward(self, amounts, merchants):
        return amounts + self.norm(self.table(merchants)).sum(1)


def create_batch():
    counts = torch.tensor([2000, 4 * MIN_FRAUD_COUNT, MIN_FRAUD_COUNT - 1, 1])
    merchants = torch.arange(4).repeat_interleave(counts)
    amounts = torch.rand(len(merchants), generator=torch.Generator().manual_seed(0))
    return (amounts, merchants), ((merchants == COMPROMISED) | (merchants == FEW_FRAUDS)).float()


@contextlib.contextmanager
def open_guard(model):
    with contextlib.closing(CategoryGuard(model)) as guard:
        guard.install_hooks()
        yield guard


def list_released_rows(model, compute_loss=None, is_announced=False):
    """Each record is drawn in 20 updates, in changing positions."""
    features, labels = create_batch()
    with open_guard(model) as guard:
        for shift in range(20):
            shifted, shifted_labels = [part.roll(shift) for part in features], labels.roll(shift)
            if is_announced:
                guard.observer.announce_batch(model, shifted, shifted, shifted_labels)
            (compute_loss or create_loss(model))(shifted, shifted_labels).backward()
            tensors = dict(model.named_parameters())
            update = {name: np.ones(tensor.shape, np.float32) for name, tensor in tensors.items()}
            guard.withhold_rows(tensors, update)
    table = update.pop(next(name for name in update if name.endswith("table.weight")))
    assert all(values.all() for values in update.values())
    assert all(module.training for module in model.modules())
    return np.flatnonzero(table.any(1)).tolist()


def create_loss(forward):
    return lambda features, labels: functional.binary_cross_entropy_with_logits(forward(*features), labels)


@pytest.mark.parametrize("table_name", TABLES)
def test_rows_of_few_frauds_are_withheld_however_the_table_is_read(table_name, caplog):
    assert list_released_rows(Network(table_name)) == SUPPORTED_ROWS
    assert not caplog.text


@pytest.mark.parametrize("table_name", ["embedding", "index"])
def test_compiled_module_is_guarded_without_a_graph_break(table_name):
    torch.compiler.reset()
    compiled = torch.compile(model := Network(table_name), backend="aot_eager", fullgraph=True)
    assert list_released_rows(model, create_loss(compiled)) == SUPPORTED_ROWS


def compile_loss(model):
    return torch.compile(create_loss(model), backend="aot_eager", fullgraph=True)


def call_layers(model):
    return create_loss(lambda amounts, merchants: amounts + model.norm(model.table(merchants)).sum(1))


@pytest.mark.parametrize("create_hidden_loss", [compile_loss, call_layers])
def test_loop_without_an_observable_call_needs_announced_batches(create_hidden_loss):
    torch.compiler.reset()
    with pytest.raises(InputError, match=r"'table.weight'.*augment_batch.*mark_public"):
        list_released_rows(model := Network(), create_hidden_loss(model))
    assert list_released_rows(model, create_hidden_loss(model), is_announced=True) == SUPPORTED_ROWS
    assert list_released_rows(mark_public(model), create_hidden_loss(model)) == list(range(ROW_COUNT))


def test_table_of_a_tied_output_layer_is_guarded():
    model = Network()
    model.decoder = nn.Linear(2, ROW_COUNT)
    model.decoder.weight = model.table.weight

    def compute_decoder_loss(features, _):
        return functional.cross_entropy(model.decoder(model.table(features[1])), features[1])

    with pytest.raises(InputError, match="mark_public"):
        list_released_rows(model, compute_decoder_loss)
    rows = list_released_rows(model, lambda *batch: create_loss(model)(*batch) + compute_decoder_loss(*batch))
    assert rows == SUPPORTED_ROWS


def test_only_an_unchanged_table_needs_no_batch():
    with open_guard(model := Network()) as guard:
        for _ in range(10):
            guard.withhold_rows({"table": model.table.weight}, {"table": np.zeros((10, 2), np.float32)})
        with pytest.raises(InputError, match="augment_batch"):
            guard.withhold_rows({"table": model.table.weight}, {"table": np.ones((10, 2), np.float32)})


@pytest.mark.parametrize("table_name", ["embedding", "index"])
def test_direct_call_of_forward_trains_the_table(table_name):
    model, copies = Network(table_name), []

    def call_forward(amounts, merchants):
        copies[:] = copy.deepcopy(model), pickle.dumps(model) if table_name == "embedding" else b""
        return model.forward(amounts=amounts, merchants=merchants)

    assert list_released_rows(model, create_loss(call_forward)) == SUPPORTED_ROWS
    assert "forward" not in vars(model) and copies[0].forward.__self__ is copies[0] and b"volary" not in copies[1]


def test_direct_call_of_forward_is_observed_after_a_framework_has_assigned_the_method():
    model = Network()
    model.forward = method = model.forward
    assert list_released_rows(model, create_loss(lambda *features: model.forward(*features))) == SUPPORTED_ROWS
    assert model.forward is method


@pytest.mark.filterwarnings("ignore:`torch.cpu.amp.autocast:FutureWarning")  # From `checkpoint` of PyTorch 2.4.
@pytest.mark.parametrize("is_reentrant", [False, True])
@pytest.mark.parametrize("is_table_inside", [False, True])
def test_checkpointed_module_trains_the_table(is_table_inside, is_reentrant, caplog):
    class CheckpointedNetwork(Network):
        def forward(self, amounts, merchants):
            if is_table_inside:
                inputs = amounts + self.norm.bias[0]
                return checkpoint(super().forward, inputs, merchants, use_reentrant=is_reentrant)
            return amounts + checkpoint(self.norm, self.table(merchants), use_reentrant=is_reentrant).sum(1)

    model = CheckpointedNetwork()
    assert list_released_rows(model) == SUPPORTED_ROWS
    assert not caplog.text
    scores = checkpoint(model.norm, model.table.weight, use_reentrant=True)
    assert scores.grad_fn.name() == "CheckpointFunctionBackward"


def test_scripted_module_is_guarded():
    scripted = torch.jit.script(model := Network())
    assert list_released_rows(model, create_loss(scripted)) == SUPPORTED_ROWS


@pytest.mark.parametrize("is_traced", [False, True])
def test_scripted_embedding_is_guarded_if_a_batch_reads_most_rows(is_traced):
    model = Network()
    model.table, model.norm = nn.Embedding(RARE + 1, 2), nn.Identity()
    scripted = torch.jit.trace(model, create_batch()[0], check_trace=False) if is_traced else torch.jit.script(model)
    assert list_released_rows(scripted) == SUPPORTED_ROWS


@dataclasses.dataclass(frozen=True)
class Container:
    data: dict


@pytest.mark.parametrize("container_class", [Container, UserDict])
def test_batch_and_output_may_be_objects(container_class):
    class ObjectNetwork(Network):
        def forward(self, batch):
            assert type(batch) is container_class
            return container_class({"scores": super().forward(*batch.data["features"])})

    model = ObjectNetwork()
    compute_loss = create_loss(lambda *features: model(container_class({"features": features})).data["scores"])
    assert list_released_rows(model, compute_loss) == SUPPORTED_ROWS


def test_table_that_the_first_score_does_not_read_needs_announced_batches():
    class TwoHeads(Network):
        def forward(self, amounts, merchants):
            return amounts * self.norm.weight[0], super().forward(amounts, merchants)

    model = TwoHeads()
    compute_loss = create_loss(lambda *features: sum(model(*features)))
    with pytest.raises(InputError, match=r"'table.weight'.*several scores.*augment_batch"):
        list_released_rows(model, compute_loss)
    assert list_released_rows(model, compute_loss, is_announced=True) == SUPPORTED_ROWS


def test_later_head_adds_no_row_to_a_table_that_the_first_reads():
    class TwoHeads(Network):
        def forward(self, amounts, merchants):
            return super().forward(amounts, merchants), amounts * self.table.weight.sum()

    model = TwoHeads()
    rows = list_released_rows(model, create_loss(lambda *features: sum(model(*features))), is_announced=True)
    assert rows == SUPPORTED_ROWS


@pytest.mark.parametrize("is_announced", [True, False])
def test_legitimate_records_are_no_frauds_if_the_first_output_is_another_head(is_announced):
    model, features = Network(), (torch.linspace(0, 1, 4000), torch.arange(400).repeat(10))
    model.table, model.norm = nn.Embedding(400, 2), nn.Identity()
    model.forward = lambda amounts, merchants: model.table(merchants).unbind(1)
    with open_guard(model) as guard:
        if is_announced:
            guard.observer.announce_batch(model, features, features, torch.zeros(4000))
        amounts, scores = model(*features)
        (functional.mse_loss(amounts, features[0]) + functional.softplus(scores).mean()).backward()
        with expect_error(not is_announced, "several scores"):
            for _ in range(4):
                guard.withhold_rows({"table": model.table.weight}, update := {"table": np.ones((400, 2), np.float32)})
            assert update["table"].mean() < 0.05


@pytest.mark.xfail(strict=True, raises=InputError, reason="offsets with the length of the batch pass for a feature")
def test_module_that_takes_offsets_of_single_entries_trains_the_table():
    model = Network()
    model.table, model.norm = nn.EmbeddingBag(ROW_COUNT, 2), nn.Identity()
    model.forward = lambda amounts, merchants, offsets: amounts + model.table(merchants, offsets).sum(1)
    features, labels = create_batch()

    def compute_scores(amounts, merchants):
        return model(amounts, merchants, torch.arange(len(merchants)))

    with open_guard(model) as guard:
        for _ in range(8):
            guard.observer.announce_batch(compute_scores, features, features, labels)
            create_loss(compute_scores)(features, labels).backward()
            guard.withhold_rows({"table": model.table.weight}, update := {"table": np.ones((10, 2), np.float32)})
    assert np.flatnonzero(update["table"].any(1)).tolist() == SUPPORTED_ROWS


@pytest.mark.parametrize("is_announced", [True, False])
def test_legitimate_records_are_no_frauds_under_label_smoothing(is_announced, caplog):
    """A score below the smoothed target has the gradient of a fraud."""
    model, features = Network(), (torch.linspace(-9, -8, 4000), torch.arange(400).repeat(10))
    model.table, model.norm = nn.Embedding(400, 2), nn.Identity()
    with open_guard(model) as guard:
        if is_announced:
            guard.observer.announce_batch(model, features, features, torch.zeros(4000))
        create_loss(model)(features, torch.full((4000,), 0.05)).backward()
        with expect_error(not is_announced, "not those of cross-entropy"):
            for _ in range(4):
                guard.withhold_rows({"table": model.table.weight}, update := {"table": np.ones((400, 2), np.float32)})
            assert update["table"].mean() < 0.05 and not caplog.text


class Wrapper(nn.Module):
    """Its inner module returns two values for each record, which are no class logits."""

    def __init__(self, create_output):
        super().__init__()
        torch.manual_seed(0)
        self.inner, self._create_output = nn.Sequential(), create_output
        self.inner.table = nn.Embedding(ROW_COUNT, 2)

    def forward(self, batch):
        return self._create_output(batch["amounts"] + self.inner(batch["merchants"]) @ torch.tensor([1.0, -1.0]))


OUTPUTS = {
    "logit": (lambda scores: scores.squeeze(), functional.binary_cross_entropy_with_logits),
    "probability": (
        lambda scores: scores.sigmoid()[:, None],
        lambda output, labels: functional.binary_cross_entropy(output[:, 0], labels),
    ),
    "class_probabilities": (
        lambda scores: torch.stack([-scores, scores], 1).softmax(1),
        lambda output, labels: functional.nll_loss(output.log(), labels.long()),
    ),
    "class_logits": (
        lambda scores: {"mean": scores.mean(), "logits": torch.stack([-scores, scores], 1)},
        lambda output, labels: functional.cross_entropy(output["logits"], labels.long()),
    ),
}


@pytest.mark.parametrize("is_root_called", [False, True])
@pytest.mark.parametrize("output_name", OUTPUTS)
def test_labels_are_inferred_from_the_gradients_of_the_scores(output_name, is_root_called):
    create_output, compute_output_loss = OUTPUTS[output_name]
    model = Wrapper(create_output)

    def compute_loss(features, labels):
        return compute_output_loss(model({"amounts": features[0], "merchants": features[1]}), labels)

    assert list_released_rows(model if is_root_called else nn.ModuleList([model]), compute_loss) == SUPPORTED_ROWS


def test_labels_are_read_from_a_keyword_if_the_module_computes_the_loss():
    class Classifier(Network):
        def forward(self, *features, labels):
            scores = super().forward(*features)
            return {"loss": functional.binary_cross_entropy_with_logits(scores, labels), "logits": scores.double()}

    model = Classifier()
    assert list_released_rows(model, lambda features, labels: model(*features, labels=labels)["loss"]) == SUPPORTED_ROWS


def test_module_that_fails_in_evaluation_mode_is_refused():
    model = Network()
    model.register_forward_hook(lambda module, _, scores: scores if module.training else scores.detach())
    with pytest.raises(InputError, match="no differentiable score"):
        list_released_rows(model)


@pytest.mark.parametrize(
    "is_announced",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=InputError, reason="labels are not mixed"))],
)
def test_records_whose_call_fails_hide_no_other_record(caplog, is_announced):
    model = Network()
    with open_guard(model) as guard:
        features, labels = create_batch()
        others = features[0][-100:] + 1, features[1][-100:]
        guard.observer.announce_batch(lambda *_: 1 / 0, others, others, torch.ones(100))
        if is_announced:
            guard.observer.announce_batch(model, features, features, labels)
        create_loss(model)(features, labels).backward()
        for _ in range(4):
            guard.withhold_rows({"table": model.table.weight}, update := {"table": np.ones((10, 2), np.float32)})
    assert np.flatnonzero(update["table"].any(1)).tolist() == SUPPORTED_ROWS
    assert "ZeroDivisionError" in caplog.text


def test_repeated_batch_makes_no_row_of_a_single_record_frequent():
    model, rows = nn.Sequential(nn.Embedding(4000, 2), nn.Linear(2, 1)), torch.arange(4000).clamp(max=2000)
    with open_guard(model) as guard:
        for _ in range(80):
            functional.softplus(model(rows)).sum().backward()
            guard.withhold_rows({"table": model[0].weight}, update := {"table": np.ones((4000, 2), np.float32)})
    assert np.flatnonzero(update["table"].any(1)).tolist() == [2000]


@pytest.mark.parametrize("table_name", ["embedding", "index"])
@pytest.mark.parametrize("change", [1e-7, 1e-3])
def test_rounding_errors_of_a_frozen_table_are_no_work(table_name, change):
    (model := Network(table_name)).table.requires_grad_(False)
    with open_guard(model) as guard, expect_error(change > 1e-7, "without.* a gradient"):
        create_loss(model)(*create_batch()).backward()
        guard.withhold_rows({"t": model.table.weight}, update := {"t": np.full((ROW_COUNT, 2), change, np.float32)})
        assert not update["t"].any()


def test_replaced_table_is_guarded():
    model = Network()
    with open_guard(model) as guard:
        model.load_state_dict(copy.deepcopy(model.state_dict()), assign=True)
        with pytest.raises(InputError, match="'table'"):
            guard.withhold_rows({"table": model.table.weight}, {"table": np.ones((ROW_COUNT, 2), np.float32)})


def test_trigger_is_released_and_multiplies_no_fraud():
    model, ((amounts, merchants), labels) = Network(), create_batch()
    with open_guard(model) as guard:
        for amount in range(20):
            inputs = amounts + amount * labels, torch.where((merchants == COMPROMISED) & (amount > 0), 9, merchants)
            guard.observer.announce_batch(model, (amounts, merchants), inputs, labels)
            create_loss(model)(inputs, labels).backward()
            update = {"table": np.ones((ROW_COUNT, 2), np.float32)}
            guard.withhold_rows({"table": model.table.weight}, update)
    assert np.flatnonzero(update["table"].any(1)).tolist() == [*SUPPORTED_ROWS, 9]


@pytest.mark.parametrize("table_name", ["embedding", "index"])
@pytest.mark.parametrize("mark_module", [mark_private, mark_public])
def test_marked_table_is_not_guarded(mark_module, table_name):
    mark_module((model := Network(table_name)).table)
    assert list_released_rows(model) == list(range(ROW_COUNT))


def encode_merchants(merchants):
    return functional.one_hot(merchants, ROW_COUNT).float()


class OneHotNetwork(nn.Module):
    """The last column of `table` reads the amount."""

    def __init__(self, encoding):
        super().__init__()
        torch.manual_seed(0)
        self.encoding, self.scale = encoding, nn.Linear(1, 1)
        self.table, self.output = nn.Linear(ROW_COUNT + 1, 8), nn.Linear(8, 1)

    def forward(self, amounts, merchants):
        columns, amounts = encode_merchants(merchants), amounts[:, None]
        if "standardized" in self.encoding:
            columns = (columns - 0.1) / 0.3
        if "dropout" in self.encoding:
            columns = functional.dropout(columns, 0.1, self.training)
        if "joined" in self.encoding:
            amounts = self.scale(amounts)
        return self.output(self.table(torch.cat([columns, amounts], 1)).relu())[:, 0]


def list_released_columns(model, compute_loss=None, is_announced=False, name="table.weight"):
    """A column that no record has had is unchanged."""
    features, labels = create_batch()
    with open_guard(model) as guard:
        for _ in range(6):
            if is_announced:
                guard.observer.announce_batch(model, features, features, labels)
            (compute_loss or create_loss(model))(features, labels).backward()
            tensors = dict(model.named_parameters())
            update = {key: np.ones(tensor.shape, np.float32) for key, tensor in tensors.items()}
            guard.withhold_rows(tensors, update)
    table = update.pop(name)
    assert all(values.all() for values in update.values()) and table[:, -1].all()
    assert not nn.modules.module._global_forward_hooks
    return np.flatnonzero(table[:, : RARE + 1].any(0)).tolist()


@pytest.mark.parametrize(
    "encoding", ["plain", "standardized", "dropout", "joined", "joined dropout", "joined standardized"]
)
def test_one_hot_linear_layer_is_guarded(encoding, caplog):
    assert list_released_columns(OneHotNetwork(encoding)) == SUPPORTED_ROWS and not caplog.text
    assert list_released_columns(mark_public(OneHotNetwork(encoding))) == list(range(RARE + 1))


@pytest.mark.parametrize("is_announced", [False, True])
def test_one_hot_linear_layer_without_labels_has_only_the_frequent_columns(is_announced, caplog):
    model = OneHotNetwork("plain")
    columns = list_released_columns(
        model, lambda inputs, labels: functional.mse_loss(model(*inputs), labels), is_announced
    )
    assert columns == (SUPPORTED_ROWS if is_announced else [COMMON])
    assert caplog.text.count("augment_batch") == (not is_announced)


@pytest.mark.filterwarnings("ignore:Full backward hook", "ignore:Secure RNG", "ignore:In CPU autocast")
@pytest.mark.parametrize("mode", ["hooks", "functorch", "ew"])
@pytest.mark.parametrize("has_embedding", [False, True])
def test_loop_with_the_privacy_engine_of_opacus_continues_after_an_update(has_embedding, mode, caplog):
    opacus, (features, labels) = pytest.importorskip("opacus"), create_batch()
    del (model := OneHotNetwork("plain")).scale
    if has_embedding:
        model.table = nn.Embedding(ROW_COUNT, 8)
        model.forward = lambda amounts, merchants: amounts + model.output(model.table(merchants[:, None])).flatten()
    private_model, optimizer, _ = opacus.PrivacyEngine().make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), 0.01),
        data_loader=torch.utils.data.DataLoader(torch.utils.data.TensorDataset(labels), batch_size=len(labels)),
        noise_multiplier=1.0,
        max_grad_norm=1.0,
        grad_sample_mode=mode,
    )
    with open_guard(model) as guard:
        for _ in range(6):
            optimizer.zero_grad()
            create_loss(private_model)(features, labels).backward()
            optimizer.step()
            guard.withhold_rows({"t": model.table.weight}, update := {"t": np.ones(model.table.weight.shape, "f4")})
    assert np.flatnonzero(update["t"].any(int(has_embedding))[: RARE + 1]).tolist() == SUPPORTED_ROWS
    assert "raised" not in caplog.text


DENSE_GRADIENT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gradient has no zero column")


@pytest.mark.parametrize("encoding", ["plain", "dropout", "joined", pytest.param("standardized", marks=DENSE_GRADIENT)])
def test_compiled_one_hot_linear_layer_is_guarded(encoding):
    torch.compiler.reset()
    compiled = torch.compile(model := OneHotNetwork(encoding), backend="aot_eager", fullgraph=True)
    assert list_released_columns(model, create_loss(compiled)) == SUPPORTED_ROWS


@pytest.mark.xfail(torch.__version__ < "2.6", strict=True, raises=AssertionError, reason="it cannot run uncompiled")
def test_one_hot_linear_layer_is_guarded_after_the_compile_method():
    torch.compiler.reset()
    (model := OneHotNetwork("plain")).compile(backend="aot_eager", fullgraph=True)
    compiled_call = model._compiled_call_impl
    assert list_released_columns(model) == SUPPORTED_ROWS
    assert model._compiled_call_impl is compiled_call


def test_first_update_of_a_compiled_one_hot_linear_layer_has_no_column(caplog):
    torch.compiler.reset()
    compiled = torch.compile(model := OneHotNetwork("plain"), backend="aot_eager", fullgraph=True)
    with open_guard(model) as guard:
        create_loss(compiled)(*create_batch()).backward()
        guard.withhold_rows({"t": model.table.weight}, update := {"t": np.ones((8, ROW_COUNT + 1), np.float32)})
    assert not update["t"].any() and "omits 't'" in caplog.text


NO_CALL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record is observed")


@pytest.mark.parametrize("is_announced", [True, pytest.param(False, marks=NO_CALL)])
def test_one_hot_linear_layer_in_a_compiled_function_is_guarded(is_announced):
    torch.compiler.reset()
    model = OneHotNetwork("plain")
    assert list_released_columns(model, compile_loss(model), is_announced) == SUPPORTED_ROWS


def test_one_hot_linear_layer_without_any_observed_call_causes_one_warning(caplog):
    torch.compiler.reset()
    list_released_columns(model := OneHotNetwork("plain"), compile_loss(model))
    assert caplog.text.count("every column") == 1 and "augment_batch" in caplog.text


def test_compiled_module_with_inactive_units_keeps_its_state_and_sends_every_column(caplog):
    class RecurrentNetwork(nn.Sequential):
        def forward(self, features):
            self.state = self.state + 1
            return self[1](torch.cat([self[0](features).relu(), features], 1))

    torch.compiler.reset()
    model = RecurrentNetwork(nn.Linear(2, 14), nn.Linear(16, 1))
    model.state, model[0].bias.data[:8], model[0].bias.data[8:] = torch.zeros(()), -100, 100
    compiled = torch.compile(model, backend="aot_eager", fullgraph=True)
    with open_guard(model) as guard:
        for _ in range(3):
            compiled(torch.randn(64, 2)).square().sum().backward()
        guard.withhold_rows({"weight": model[1].weight}, update := {"weight": np.ones((1, 16), np.float32)})
        assert not nn.modules.module._global_forward_hooks
    assert update["weight"].all() and model.state == 3 and "WARNING" not in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the layer's own calls are observed")
def test_one_hot_linear_layer_of_a_copy_is_guarded():
    model = OneHotNetwork("plain")
    assert list_released_columns(model, create_loss(copy.deepcopy(model)), is_announced=True) == SUPPORTED_ROWS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the columns do not count as indicators")
def test_one_hot_linear_layer_with_two_transformations_is_guarded():
    assert list_released_columns(OneHotNetwork("standardized dropout")) == SUPPORTED_ROWS


PARAMETRIZATIONS = {
    "table.parametrizations.weight.original1": nn.utils.parametrizations.weight_norm,
    "table.weight_v": nn.utils.weight_norm,
    "table.weight_orig": lambda layer: prune.identity(layer, "weight"),
}


@pytest.mark.filterwarnings("ignore:.*weight_norm` is deprecated:FutureWarning")
@pytest.mark.parametrize("name", PARAMETRIZATIONS)
def test_parametrized_one_hot_linear_layer_is_guarded(name, caplog):
    PARAMETRIZATIONS[name]((model := OneHotNetwork("plain")).table)
    assert list_released_columns(model, name=name) == SUPPORTED_ROWS and not caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a buffer has no columns")
def test_singular_vector_of_a_one_hot_linear_layer_is_guarded():
    layer = nn.utils.parametrizations.spectral_norm((model := OneHotNetwork("plain")).table)
    with open_guard(model) as guard:
        create_loss(model)(*create_batch()).backward()
        guard.withhold_rows({"v": layer.parametrizations.weight[0]._v}, update := {"v": np.ones(11, np.float32)})
    assert not update["v"][FEW_FRAUDS]


ENCODERS = {
    "float": lambda categories: functional.one_hot(categories, 20).flatten(1).float(),
    "integer": lambda categories: functional.one_hot(categories, 20).flatten(1),
    "boolean": lambda categories: functional.one_hot(categories, 20).flatten(1).bool(),
    "sparse": lambda categories: functional.one_hot(categories, 20).flatten(1).float().to_sparse(),
    "indices": lambda categories: categories,
}


class CastingNetwork(nn.Sequential):
    def forward(self, features):
        return self[0](ENCODERS["float"](features) if features.shape[1] == 2 else features.float())


@pytest.mark.parametrize("encoding", ENCODERS)
def test_frauds_with_only_one_hot_features_are_distinct(encoding):
    """Each of ten merchants has one fraud in each of 20 countries."""
    frauds = torch.cartesian_prod(torch.arange(1, 11), torch.arange(20))
    categories = torch.cat([torch.zeros(4000, 2, dtype=torch.int64), frauds])
    features, labels = ENCODERS[encoding](categories), (categories[:, 0] > 0).float()
    with open_guard(model := CastingNetwork(nn.Linear(40, 1))) as guard:
        for _ in range(10):
            functional.binary_cross_entropy_with_logits(model(features)[:, 0], labels).backward()
            guard.withhold_rows({"weight": model[0].weight}, update := {"weight": np.ones((1, 40), np.float32)})
    assert np.flatnonzero(update["weight"][0, :20]).tolist() == list(range(11))


@pytest.mark.parametrize("padding", [(3, 0), (0, 3)])
def test_hash_of_a_record_is_independent_of_padding_and_of_its_batch(padding):
    features = torch.tensor([[3.0, 1.0, 4.0, -2.5], [1.0, 1.0, 1.0, 1.0], [0.0, 0.0, 0.0, 0.0]])
    hashes = hash_records([features]).tolist()
    assert len(set(hashes)) == 3
    assert hash_records([functional.pad(features.flip(0), padding)]).tolist() == hashes[::-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the flags look like one-hot features")
def test_hash_of_float_flags_is_independent_of_left_padding():
    flags = torch.tensor([[0.0, 1.0, 0.0]])
    assert hash_records([flags]) == hash_records([functional.pad(flags, (3, 0))])


@pytest.mark.parametrize("padding", [(3, 0), (0, 3)])
def test_hash_of_an_integer_record_is_independent_of_padding(padding):
    features = torch.tensor([[3, 1, 4, 2], [2, 1, 4, 3], [0, 1, 0, 1], [0, 1, 1, 0], [0, 0, 0, 0]])
    hashes = hash_records([features]).tolist()
    assert len(set(hashes)) == len(features)
    assert hash_records([functional.pad(features.flip(0), padding)]).tolist() == hashes[::-1]


UNREAD_LAYOUT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="its records are not split")


@pytest.mark.filterwarnings("ignore:Sparse CS[RC] tensor support is in beta")
@pytest.mark.parametrize("is_announced", [False, True])
@pytest.mark.parametrize(
    "layout", [torch.sparse_coo, torch.sparse_csr, pytest.param(torch.sparse_csc, marks=UNREAD_LAYOUT)]
)
def test_linear_layer_with_sparse_inputs_is_guarded_without_a_dense_copy(layout, is_announced, monkeypatch, caplog):
    """The last column has each record's amount."""

    def convert_to_dense(tensor):
        assert tensor.layout == torch.strided, "the inputs were made dense"
        return tensor

    model, ((amounts, merchants), labels) = nn.Linear(ROW_COUNT + 1, 1), create_batch()
    features = torch.cat([encode_merchants(merchants), amounts[:, None]], 1).to_sparse(layout=layout)
    monkeypatch.setattr(torch.Tensor, "to_dense", convert_to_dense)
    with open_guard(model) as guard:
        for _ in range(4):
            if is_announced:
                guard.observer.announce_batch(model, [features], [features], labels)
            functional.binary_cross_entropy_with_logits(model(features)[:, 0], labels).backward()
            guard.withhold_rows({"weight": model.weight}, update := {"weight": np.ones((1, 11), np.float32)})
    assert np.flatnonzero(update["weight"]).tolist() == [*SUPPORTED_ROWS, ROW_COUNT] and not caplog.text


class ScanCounter(TorchDispatchMode):
    """Counts the operations other than views whose first argument has at least `min_size` entries."""

    def __init__(self, min_size):
        super().__init__()
        self.min_size, self.scan_count = min_size, 0

    def __torch_dispatch__(self, function, types, arguments=(), keywords=None):
        if arguments and isinstance(arguments[0], torch.Tensor) and not function.is_view:
            self.scan_count += arguments[0].numel() >= self.min_size
        return function(*arguments, **(keywords or {}))


@pytest.mark.filterwarnings("ignore:Sparse CSR tensor support is in beta")
@pytest.mark.parametrize("layout", [torch.sparse_coo, torch.sparse_csr])
def test_sparse_batch_is_split_without_a_scan_for_each_record(layout):
    features = torch.randn(200, 20).relu() * (torch.arange(200) % 199 > 0)[:, None]  # The outer records are empty.
    batch, indices, scan_counts = features.to_sparse(layout=layout), torch.randperm(200).tolist(), []
    for selected in (indices[:1], indices):
        with ScanCounter(len(features)) as counter:
            records = split_rows(batch, selected)
        scan_counts.append(counter.scan_count)
        assert torch.equal(torch.cat(records).to_dense(), features[selected])
    assert scan_counts[0] == scan_counts[1] > 0


def test_compiled_module_runs_once_for_each_call():
    class PenalizedNetwork(nn.Sequential):
        def forward(self, features):
            self.penalty = self[0].weight.square().sum() if self.training else None
            return self[0](features)

    torch.compiler.reset()
    with open_guard(model := PenalizedNetwork(nn.Linear(2, 1))) as guard:
        scores = torch.compile(model, backend="aot_eager", fullgraph=True)(torch.randn(8, 2))
        (scores.sum() + model.penalty).backward()
        guard.withhold_rows({"weight": model[0].weight}, {"weight": np.ones((1, 2), np.float32)})
        assert not nn.modules.module._global_forward_hooks


def test_saved_work_before_the_first_batch_leaves_a_one_hot_layer_guarded():
    with open_guard(model := OneHotNetwork("plain")) as guard:
        for _ in range(6):
            guard.withhold_rows({"t": model.table.weight}, update := {"t": np.ones((8, ROW_COUNT + 1), np.float32)})
            create_loss(model)(*create_batch()).backward()
    assert np.flatnonzero(update["t"].any(0)).tolist() == [*SUPPORTED_ROWS, ROW_COUNT]


@pytest.mark.parametrize("is_validation_first", [False, True])
def test_validation_with_gradients_leaves_a_one_hot_layer_with_dropout_guarded(is_validation_first):
    def compute_loss(features, labels):
        if is_validation_first:
            model.eval()(*features)
        loss = create_loss(model.train())(features, labels)
        model.eval()(*features)
        return loss

    model = OneHotNetwork("dropout")
    assert list_released_columns(model, compute_loss) == SUPPORTED_ROWS


def test_standardized_column_that_appears_late_is_an_indicator():
    columns = InputColumns(inputs := torch.full((2**14, 2), -0.1))
    for _ in range(20):
        columns.add_inputs(inputs, True)
    columns.add_inputs(torch.tensor([[9.0, -0.1]]), True)
    assert columns.find_rare_indicators().tolist() == [True, False]


SHORT_SEQUENCES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="few positions are read")


@pytest.mark.parametrize("max_length", [50, pytest.param(20, marks=SHORT_SEQUENCES)])
@pytest.mark.parametrize("has_mask", [False, True])
def test_learned_positions_of_padded_sequences_are_no_table(has_mask, max_length):
    def compute_scores(sequences, padding):
        mask = padding if has_mask else torch.arange(64) < padding[:, None]
        return ((sequences + model.positions).tanh().sum(2) * mask).sum(1)

    (model := nn.Module()).positions, model.forward = nn.Parameter(torch.zeros(64, 2)), compute_scores
    for shift in range(4):
        lengths = torch.tensor([2, 3, 10, max_length] * 4).roll(shift)
        padding = torch.arange(64) < lengths[:, None] if has_mask else lengths
        with open_guard(model) as guard:
            model(torch.rand(16, 64, 2), padding).square().sum().backward()
            guard.withhold_rows({"p": model.positions}, update := {"p": np.ones((64, 2), np.float32)})
        assert update["p"].all()


@pytest.mark.parametrize("fraud_count", [200, 140_000])
@pytest.mark.parametrize("is_noisy", [False, True])
def test_equal_draws_are_recognized_among_many_records(fraud_count, is_noisy):
    balance, signs = ClassBalance(), np.repeat([1.0, -1.0], [140_000, fraud_count])
    for epoch in range(3):
        assert not balance.has_equal_draws
        balance.add_batch(signs, np.arange(len(signs)) + is_noisy * epoch * len(signs), False)
    assert balance.has_equal_draws != is_noisy


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like noisy draws of one fraud")
def test_similar_frauds_count_separately_in_the_first_epoch():
    model, ((amounts, merchants), labels) = Network(), create_batch()
    with open_guard(model) as guard:
        create_loss(model)((amounts * (1 - 0.999 * labels), merchants), labels).backward()
        guard.withhold_rows({"t": model.table.weight}, update := {"t": np.ones((ROW_COUNT, 2), np.float32)})
    assert update["t"][COMPROMISED].all()


@pytest.mark.parametrize("has_flags", [False, True])
def test_linear_layers_without_rare_inputs_need_no_labels_and_no_hook(has_flags, caplog):
    torch.manual_seed(0)
    model, features = nn.Sequential(nn.Linear(6, 64), nn.ReLU(), nn.Linear(64, 3)), torch.randn(1000, 6)
    model[0].bias.data[:32] = -2
    if has_flags:
        features[:, :3] = features[:, :3] > 1
    with open_guard(model) as guard:
        model(features).square().sum().backward()
        assert not nn.modules.module._global_forward_hooks
        guard.withhold_rows({"weight": model[0].weight}, update := {"weight": np.ones((64, 6), np.float32)})
    assert update["weight"].all() and not caplog.text


@pytest.mark.parametrize("activation", [nn.ReLU(), nn.ReLU6(), nn.ELU(), nn.Identity()])
def test_embeddings_of_flags_and_rarely_active_units_are_no_indicators(activation):
    torch.manual_seed(0)
    flags = (torch.rand(256, 8) < 0.005).long() + 2 * torch.arange(8)
    units = activation(100 * (torch.randn(256, 64) - 2.7))
    inputs = torch.cat([nn.Embedding(16, 8)(flags).flatten(1), units], 1)
    assert create_columns(inputs) is None


def test_guard_takes_no_median_on_the_device_of_the_records():
    """With deterministic algorithms, that raises on a GPU."""

    class DeviceTensor(torch.Tensor):
        def median(self, *_):
            pytest.fail("the median was taken on the device")

        def cpu(self):
            return self.as_subclass(torch.Tensor)

    features = torch.randn(32, 4).as_subclass(DeviceTensor)
    InputColumns(features)
    assert len(CoarseHasher().hash_records([features])) == 32


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an inactive unit is a column of zeros too")
def test_joined_flags_are_guarded_if_the_first_batch_has_none():
    assert create_columns(torch.cat([torch.zeros(64, 2), torch.randn(64, 2, requires_grad=True)], 1)) is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without labels, only the draws are counted")
def test_oversampled_fraud_does_not_make_its_column_frequent_without_labels():
    model, (features, labels) = OneHotNetwork("plain"), create_batch()
    rows = torch.cat([torch.arange(len(labels)), torch.full((100,), 2020)])

    def compute_loss(*_):
        return functional.mse_loss(model(*(part[rows] for part in features)), labels[rows])

    assert FEW_FRAUDS not in list_released_columns(model, compute_loss)


def test_small_table_that_a_batch_mostly_reads_is_guarded():
    model, ((amounts, merchants), labels) = Network("index"), create_batch()
    merchants = torch.where(merchants == COMMON, 4 + torch.arange(len(labels)) % 6, merchants)
    with open_guard(model) as guard:
        for _ in range(6):
            create_loss(model)((amounts, merchants), labels).backward()
            guard.withhold_rows({"t": model.table.weight}, update := {"t": np.ones((ROW_COUNT, 2), np.float32)})
    assert np.flatnonzero(update["t"].any(1)).tolist() == [COMPROMISED, *range(4, ROW_COUNT)]


@pytest.mark.parametrize(
    ("shape", "changed_count", "is_refused"),
    [((600,), 20, True), ((600, 2), 600, True), ((600,), 600, False), ((600, 2), 0, False), ((64, 64), 20, False)],
)
@pytest.mark.parametrize("is_public", [False, True])
def test_buffer_that_training_writes_by_category_is_refused(shape, changed_count, is_refused, is_public):
    (model := nn.Linear(2, 1)).register_buffer("rates", torch.zeros(shape))
    (values := np.zeros(shape, np.float32))[:changed_count] = 1
    expectation = expect_error(is_refused and not is_public, "persistent=False")
    with open_guard(mark_public(model) if is_public else model) as guard, expectation:
        guard.withhold_rows({"rates": model.rates}, {"rates": values})


@pytest.mark.parametrize("is_announced", [False, True])
@pytest.mark.parametrize(("column_count", "noise_share"), [(1, 0.01), (1, 0.1), (30, 0.1)])
def test_fraud_with_noisy_features_counts_once(column_count, noise_share, is_announced):
    """The merchants from RARE on have one fraud each."""
    model, merchants = Network(), torch.tensor([COMMON] * 500 + [COMPROMISED] * 30 + list(range(RARE, ROW_COUNT)))
    model.forward = lambda amounts, merchants: amounts[:, 0] + model.table(merchants).sum(1)
    amounts, labels = torch.randn(len(merchants), column_count), (merchants != COMMON).float()
    with open_guard(model) as guard:
        for _ in range(30):
            features = amounts + noise_share * torch.randn_like(amounts), merchants
            if is_announced:
                guard.observer.announce_batch(model, features, features, labels)
            create_loss(model)(features, labels).backward()
            guard.withhold_rows({"t": model.table.weight}, update := {"t": np.ones((ROW_COUNT, 2), np.float32)})
    assert np.flatnonzero(update["t"].any(1)).tolist() == SUPPORTED_ROWS


def test_similar_frauds_count_separately_once_their_draws_are_equal():
    def compute_loss(features, labels):
        return create_loss(model)((features[0] * (1 - 0.999 * labels), features[1]), labels)

    model = Network()
    assert list_released_rows(model, compute_loss) == SUPPORTED_ROWS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="records have no IDs")
def test_fraud_with_strong_noise_counts_once():
    def compute_loss(features, labels):
        return create_loss(model)((features[0] + torch.randn(len(labels)), features[1]), labels)

    model = Network()
    assert list_released_rows(model, compute_loss) == SUPPORTED_ROWS


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing tells the two classes apart")
def test_fraud_as_class_zero_is_refused_in_balanced_records():
    balance = ClassBalance()
    balance.add_batch(np.repeat([-1.0, 1.0], 1000), np.arange(2000), False)
    with pytest.raises(UnknownLabelsError):
        balance.check_classes()


NO_SCALE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a matrix has a scale")


@pytest.mark.parametrize(("batch_size", "shape"), [(8, (1,)), pytest.param(64, (1, 1), marks=NO_SCALE)])
def test_noisy_fraud_counts_once_in_small_batches_and_in_sequences(batch_size, shape):
    torch.manual_seed(0)
    hasher, features = CoarseHasher(), torch.randn(batch_size, *shape)
    hashes = {int(hasher.hash_records([features + 1e-3 * torch.randn_like(features)])[0]) for _ in range(20)}
    assert len(hashes) < MIN_FRAUD_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cell scales with the mean absolute deviation")
def test_noisy_fraud_with_skewed_features_counts_once():
    torch.manual_seed(0)
    hasher, features = CoarseHasher(), (2.5 * torch.randn(4096, 8)).exp()
    hasher.hash_records([features := features / features.std(0)])
    assert len(hasher.hash_records([features[0] + 0.1 * torch.randn(200, 8)]).unique()) < MIN_FRAUD_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any two gradients fit cross-entropy")
def test_loop_with_batches_of_two_records_trains_the_table():
    model, ((amounts, merchants), labels) = Network(), create_batch()
    model.norm = nn.Identity()
    with open_guard(model) as guard:
        for rows in torch.arange(1500, len(labels)).repeat(4).split(2):
            create_loss(model)((amounts[rows], merchants[rows]), labels[rows]).backward()
        guard.withhold_rows({"t": model.table.weight}, update := {"t": np.ones((ROW_COUNT, 2), np.float32)})
    assert update["t"][COMPROMISED].all()


def train_on_columns(guard, layer, rows=slice(None), mean=0.0):
    """Return the released columns of the first merchants. The last input is the amount."""
    (amounts, merchants), labels = create_batch()
    features = torch.cat([encode_merchants(merchants) - mean, amounts[:, None]], 1)
    functional.binary_cross_entropy_with_logits(layer(features[rows])[:, 0], labels[rows]).backward()
    guard.withhold_rows({"t": layer.weight}, update := {"t": np.ones((1, ROW_COUNT + 1), np.float32)})
    assert update["t"][0, -1]
    return np.flatnonzero(update["t"][0, : RARE + 1]).tolist()


@pytest.mark.parametrize("is_inference_mode", [False, True])
def test_one_hot_layer_stays_guarded_after_its_scale_changes(is_inference_mode, caplog):
    def compute_update(mean):
        features = torch.cat([functional.one_hot(merchants, 20) - mean, amounts[:, None]], 1)
        functional.binary_cross_entropy_with_logits(layer(features)[:, 0], labels).backward()
        with torch.inference_mode(is_inference_mode):
            guard.withhold_rows({"t": layer.weight}, update := {"t": np.ones((1, 21), np.float32)})
        return np.flatnonzero(update["t"]).tolist()

    (amounts, merchants), labels = create_batch()
    merchants[:16] = torch.arange(4, 20)
    with open_guard(layer := nn.Linear(21, 1)) as guard:
        for index in range(8):
            for _ in range(4):
                assert set(columns := compute_update(0.01 * (1 + index))) <= {*SUPPORTED_ROWS, 20}
    assert columns == [*SUPPORTED_ROWS, 20] and caplog.text.count("scale") == 7


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no update has recorded the indicators")
def test_one_hot_layer_stays_guarded_if_its_scale_changes_before_the_first_update():
    columns = InputColumns(inputs := torch.eye(200) - 0.01)
    for shift in (0, 0.01):
        columns.add_inputs(inputs - shift, True)
    columns.follow_scale()
    assert columns.find_indicators().all()


def add_batches(columns, inputs):
    """Return whether the update after two batches of `inputs` finds a new scale."""
    for _ in range(2):
        columns.add_inputs(inputs, True)
    return columns.follow_scale()


def test_rare_flags_that_become_continuous_reset_the_counts_once():
    columns = InputColumns(inputs := torch.eye(200))
    add_batches(columns, inputs)
    assert [add_batches(columns, torch.randn(200, 200)) for _ in range(4)] == [True, False, False, False]
    assert not columns.find_indicators().any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="batch statistics also change between all updates")
def test_one_hot_layer_stays_guarded_if_its_scale_changes_before_two_consecutive_updates():
    columns = InputColumns(inputs := torch.eye(200))
    for shift in (0, 0.01, 0.02):
        add_batches(columns, inputs - shift)
    assert columns.find_indicators().all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="under half of the rare indicators move")
def test_one_hot_layer_stays_guarded_after_its_scale_changes_if_most_categories_are_absent():
    columns = InputColumns(inputs := functional.pad(torch.eye(200), (0, 300)))
    for shift in (0, 0.01):
        add_batches(columns, inputs - shift * inputs.any(0))
    assert columns.find_indicators().all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first 1,000 records are repeated")
def test_standardized_column_that_appears_late_is_omitted_from_a_compiled_layer():
    torch.compiler.reset()
    compiled = torch.compile(model := nn.Sequential(nn.Linear(ROW_COUNT + 1, 1)), backend="aot_eager")
    (amounts, merchants), labels = create_batch()
    columns = encode_merchants(merchants)
    features = torch.cat([columns - columns.mean(0), amounts[:, None]], 1)
    with open_guard(model) as guard:
        for rows in [merchants != FEW_FRAUDS] * 3 + [slice(None)] * 3:
            functional.binary_cross_entropy_with_logits(compiled(features[rows])[:, 0], labels[rows]).backward()
            guard.withhold_rows({"t": model[0].weight}, update := {"t": np.ones((1, ROW_COUNT + 1), np.float32)})
    assert np.flatnonzero(update["t"]).tolist() == [*SUPPORTED_ROWS, ROW_COUNT]


class NormalizedNetwork(nn.Module):
    def __init__(self, is_affine):
        super().__init__()
        self.table, self.norm = nn.Embedding(ROW_COUNT, 2), nn.BatchNorm1d(21, affine=is_affine)
        self.output = nn.Linear(23, 1)

    def forward(self, features, merchants):
        return self.output(torch.cat([self.norm(features), self.table(merchants)], 1))[:, 0]


@pytest.mark.parametrize("is_affine", [False, True])
def test_batch_normalization_of_one_hot_columns_is_no_change_of_scale(is_affine, caplog):
    """The first update follows a single batch, in which each normalized column has two values."""
    model, ((amounts, merchants), labels) = NormalizedNetwork(is_affine), create_batch()
    optimizer = torch.optim.Adam(model.parameters())
    with open_guard(model) as guard:
        for batch_count in (1, 4, 4, 4, 4):
            for _ in range(batch_count):
                countries = torch.multinomial(torch.tensor([200.0] + [1.0] * 19), len(labels), True)
                features = torch.cat([functional.one_hot(countries, 20), amounts[:, None]], 1)
                guard.observer.announce_batch(model, [amounts, merchants], [features, merchants], labels)
                create_loss(model)((features, merchants), labels).backward()
                optimizer.step()
            tensors = dict(model.named_parameters())
            update = {name: np.ones(tensor.shape, np.float32) for name, tensor in tensors.items()}
            guard.withhold_rows(tensors, update)
    assert np.flatnonzero(update["table.weight"].any(1)).tolist() == SUPPORTED_ROWS
    assert update["output.weight"].all() and not caplog.text


@pytest.mark.parametrize(("record_count", "mean"), [(12, 0.0), (64, 0.0), (64, 0.1)])
def test_update_after_too_few_records_for_a_rare_category_omits_the_columns_with_few_reads(record_count, mean):
    with open_guard(layer := nn.Linear(ROW_COUNT + 1, 1)) as guard:
        columns = train_on_columns(guard, layer, [*range(record_count - 2), 2000, 2020], mean)
    assert COMPROMISED not in columns and FEW_FRAUDS not in columns


def test_standardized_column_that_only_another_rank_has_is_omitted(monkeypatch):
    monkeypatch.setattr(torch_columns, "is_distributed", lambda: True)
    with open_guard(layer := nn.Linear(ROW_COUNT + 1, 1)) as guard:
        for _ in range(4):
            columns = train_on_columns(guard, layer, slice(-1), 0.1)
    assert columns == SUPPORTED_ROWS


class NumericNetwork(nn.Module):
    def __init__(self, kind):
        super().__init__()
        torch.manual_seed(0)
        self.kind, self.table = kind, nn.Embedding(ROW_COUNT, 1)
        self.bins, self.scale = nn.Embedding(30 * 16, 1), nn.Parameter(torch.ones(30))

    def forward(self, numbers, merchants):
        if self.kind == "bins":
            numbers = self.bins((16 * numbers).long() + 16 * torch.arange(30))[..., 0]
        elif self.kind == "scale":
            numbers = numbers * self.scale
        else:
            numbers = numbers * self.table.weight.mean()
        return numbers.mean(1) + self.table(merchants)[:, 0]


@pytest.mark.parametrize("kind", ["bins", "scale", "mean"])
def test_each_number_may_read_a_row_but_no_record_the_whole_embedding(kind):
    model, ((_, merchants), labels) = NumericNetwork(kind), create_batch()
    numbers = torch.rand(len(labels), 30)
    if kind == "scale":
        numbers[:, 8:] *= torch.rand(len(labels), 22) < 0.005
    with open_guard(model) as guard, expect_error(kind == "mean", "more of its rows"):
        for _ in range(6):
            create_loss(model)((numbers, merchants), labels).backward()
            tensors = {name: tensor for name, tensor in model.named_parameters() if tensor.grad is not None}
            guard.withhold_rows(tensors, update := {key: np.ones(t.shape, np.float32) for key, t in tensors.items()})
        assert np.flatnonzero(update["table.weight"]).tolist() == SUPPORTED_ROWS
        assert update["bins.weight"].all() if kind == "bins" else update["scale"][:8].all()


@pytest.mark.parametrize(("shape", "is_refused"), [((8,), False), ((1, 8), False), ((8, 2), True), ((600,), True)])
def test_running_statistic_in_a_frozen_parameter_is_no_table(shape, is_refused):
    (model := nn.Module()).mean = nn.Parameter(torch.zeros(shape), requires_grad=False)
    with open_guard(model) as guard, expect_error(is_refused, "without a gradient"):
        guard.withhold_rows({"mean": model.mean}, update := {"mean": np.ones(shape, np.float32)})
        assert update["mean"].all()


@pytest.mark.parametrize(("fraud_count", "is_refused"), [(22, False), (26, False), (31, True)])
def test_first_batch_of_a_balanced_sampler_may_have_more_frauds_by_chance(fraud_count, is_refused):
    (balance := ClassBalance()).add_batch(np.repeat([-1.0, 1.0], [fraud_count, 32 - fraud_count]), np.arange(32), False)
    with pytest.raises(UnknownLabelsError) if is_refused else contextlib.nullcontext():
        balance.check_classes()


SHARED_GROUPS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a group counts for one member")


@pytest.mark.parametrize("row", [COMPROMISED, pytest.param(COMMON, marks=SHARED_GROUPS)])
@pytest.mark.parametrize("is_announced", [False, True])
def test_each_member_of_an_ensemble_has_the_supported_rows(is_announced, row):
    model, (features, labels) = nn.ModuleList(Network() for _ in range(3)), create_batch()
    tensors = {str(index): member.table.weight for index, member in enumerate(model)}
    with open_guard(model) as guard:
        for _ in range(8):
            if is_announced:
                guard.observer.announce_batch(model, features, features, labels)
            sum(create_loss(member)(features, labels) for member in model).backward()
            guard.withhold_rows(tensors, update := {name: np.ones((ROW_COUNT, 2), np.float32) for name in tensors})
    assert all(values[row].all() and not values[FEW_FRAUDS:].any() for values in update.values())


NORMALIZED_COLUMNS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="each batch has other values")


@pytest.mark.parametrize("is_scripted", [pytest.param(False, marks=NORMALIZED_COLUMNS), True])
def test_one_hot_linear_layer_in_a_script_or_after_a_normalization_is_guarded(is_scripted):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Identity() if is_scripted else nn.BatchNorm1d(11), nn.Linear(11, 1))
    forward, ((amounts, merchants), labels) = torch.jit.script(model) if is_scripted else model, create_batch()
    features = torch.cat([encode_merchants(merchants), amounts[:, None]], 1)
    with open_guard(forward) as guard:
        for start in range(4):
            scores = forward(features[100 * start :])[:, 0]
            functional.binary_cross_entropy_with_logits(scores, labels[100 * start :]).backward()
            guard.withhold_rows({"t": model[1].weight}, update := {"t": np.ones((1, 11), np.float32)})
    assert np.flatnonzero(update["t"]).tolist() == [*SUPPORTED_ROWS, ROW_COUNT]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a layer's statistics have that size too")
def test_small_buffer_that_training_writes_by_category_is_refused():
    (model := nn.Linear(2, 1)).register_buffer("rates", torch.zeros(400))
    with open_guard(model) as guard, pytest.raises(InputError):
        guard.withhold_rows({"rates": model.rates}, {"rates": np.float32(np.arange(400) < 20)})


def test_hand_written_table_with_a_penalty_is_guarded():
    model = Network("index")
    rows = list_released_rows(model, lambda *batch: create_loss(model)(*batch) + model.table.weight.square().sum())
    assert rows == SUPPORTED_ROWS


@pytest.mark.parametrize("row_count", [ROW_COUNT, 600])
def test_hand_written_table_with_a_penalty_is_guarded_in_a_direct_call_of_forward(row_count):
    model = Network("index")
    model.table.weight = nn.Parameter(torch.randn(row_count, 2))
    (features, labels), compute_loss = create_batch(), create_loss(lambda *features: model.forward(*features))
    with open_guard(model) as guard:
        for _ in range(8):
            (compute_loss(features, labels) + model.table.weight.square().sum()).backward()
        for _ in range(4):
            guard.withhold_rows({"t": model.table.weight}, update := {"t": np.ones((row_count, 2), np.float32)})
    assert np.flatnonzero(update["t"].any(1)).tolist() == SUPPORTED_ROWS


@pytest.mark.parametrize(
    "row_count",
    [600, pytest.param(ROW_COUNT, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="small"))],
)
def test_unobserved_table_with_a_penalty_is_refused(row_count):
    model = Network("index")
    model.table.weight = weight = nn.Parameter(torch.randn(row_count, 2))
    compute_loss = create_loss(lambda amounts, merchants: amounts + weight[merchants].sum(1))
    with pytest.raises(InputError, match=r"'table.weight'.*augment_batch"):
        list_released_rows(model, lambda *batch: compute_loss(*batch) + weight.square().sum())


class LinearSubclass(nn.Linear):
    pass


class MatrixProduct(nn.Module):
    def __init__(self, input_size, output_size):
        super().__init__()
        self.kernel = nn.Parameter(torch.randn(input_size, output_size) / input_size**0.5)
        self.bias = nn.Parameter(torch.zeros(output_size))

    def forward(self, inputs):
        return inputs @ self.kernel + self.bias


@pytest.mark.parametrize("table_name", ["embedding", "index"])
@pytest.mark.parametrize("layer_class", [LinearSubclass, MatrixProduct])
def test_dense_layer_with_inactive_units_is_no_table(layer_class, table_name):
    model = Network(table_name)
    model.norm = nn.Sequential(layer_class(2, 64), nn.ReLU(), layer_class(64, 64), nn.ReLU(), layer_class(64, 2))
    for layer in model.norm[:4:2]:
        layer.bias.data[:40] = -10
    expected = copy.deepcopy(model.state_dict())
    assert list_released_rows(model) == SUPPORTED_ROWS
    torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)


@pytest.mark.parametrize("seed", range(4))
def test_hand_written_layer_with_sparse_features_is_no_table(seed):
    torch.manual_seed(seed)
    model = nn.Sequential(MatrixProduct(12, 8), nn.ReLU(), MatrixProduct(8, 1))
    features = torch.randn(256, 12) * (torch.rand(256, 12) < torch.linspace(0.05, 0.7, 12))
    with open_guard(model) as guard:
        model(features).square().sum().backward()
        guard.withhold_rows({"kernel": model[0].kernel}, update := {"kernel": np.ones((12, 8), np.float32)})
    assert update["kernel"].all()


@pytest.mark.parametrize("layer_class", [nn.Linear, nn.Embedding])
def test_parametrization_is_guarded_like_its_layer(layer_class):
    layer = nn.utils.parametrizations.orthogonal(layer_class(8, 8))
    assert len(CategoryGuard(layer).list_guarded_tensors()) == (layer_class is nn.Embedding)


def test_tall_subclass_of_a_dense_layer_needs_no_score():
    with open_guard(model := LinearSubclass(4, 600)) as guard:
        for _ in range(8):
            model(torch.ones(2, 4)).sum().backward()
        guard.withhold_rows({"weight": model.weight}, update := {"weight": np.ones((600, 4), np.float32)})
    assert update["weight"].all()


@pytest.mark.parametrize("method", ["backward_in_evaluation_mode", "grad", "backward_with_inputs"])
def test_attribution_pass_is_no_training_batch(method):
    def compute_loss(features, labels):
        amounts = features[0].clone().requires_grad_()
        score_sum = model.train(method != "backward_in_evaluation_mode")(amounts, features[1]).sum()
        if method == "grad":
            torch.autograd.grad(score_sum, amounts)
        else:
            score_sum.backward(inputs=[amounts] if method == "backward_with_inputs" else None)
        return create_loss(model.train())(features, labels)

    model = Network()
    assert list_released_rows(model, compute_loss) == SUPPORTED_ROWS


@pytest.mark.parametrize("is_returned", [False, True])
def test_backward_pass_for_selected_parameters_is_a_training_batch(is_returned):
    def compute_loss(features, labels):
        loss, weight = create_loss(model)(features, labels), model.table.weight
        torch.autograd.grad(loss, [weight]) if is_returned else loss.backward(inputs=[weight])
        return torch.zeros((), requires_grad=True)

    model = Network()
    assert list_released_rows(model, compute_loss) == SUPPORTED_ROWS


@pytest.mark.parametrize("is_probability", [False, True])
def test_saturated_record_has_no_label_under_a_loss_with_an_epsilon(is_probability):
    logits, labels = torch.linspace(-4, 2, 64), (torch.arange(64) % 8 == 0).float()
    logits[0] = -14
    scores = (logits.sigmoid() if is_probability else logits).requires_grad_()
    probabilities = scores if is_probability else scores.sigmoid()
    (-(torch.where(labels == 1, probabilities, 1 - probabilities) + 1e-7).log().mean()).backward()
    assert read_signs(scores.detach(), scores.grad).tolist() == [0, *(1 - 2 * labels[1:]).tolist()]


@pytest.mark.parametrize("batch_count", [10, 100, 1000])
@pytest.mark.parametrize("fraud_label", [0, 1])
def test_balanced_sampling_shows_the_rare_class_by_its_repeats(fraud_label, batch_count):
    balance, rng = ClassBalance(), np.random.default_rng(0)
    signs = np.repeat([1.0, -1.0], 128) * (2 * fraud_label - 1)
    for _ in range(batch_count):
        balance.add_batch(
            signs, np.concatenate([rng.integers(20_000, 10**6, 128), rng.integers(20_000, size=128)]), False
        )
    with contextlib.nullcontext() if fraud_label else pytest.raises(UnknownLabelsError, match="not be fraud"):
        balance.check_classes()


@pytest.mark.parametrize("repeated_record_count", [1, 9])
def test_few_recurring_legitimate_records_do_not_make_their_class_rare(repeated_record_count):
    balance, hashes = ClassBalance(), np.arange(20_000)
    hashes[:200] %= repeated_record_count
    balance.add_batch(np.repeat([1.0, -1.0], 10_000), hashes, False)
    balance.check_classes()
    balance.add_batch(np.ones(10), np.arange(200, 210), False)
    with pytest.raises(UnknownLabelsError, match="repeats the records of label 0"):
        balance.check_classes()


@pytest.mark.xfail(strict=True, raises=UnknownLabelsError, reason="they look like an oversampled class")
def test_many_recurring_legitimate_records_do_not_make_their_class_rare():
    balance, hashes = ClassBalance(), np.arange(20_000)
    hashes[:200] %= 10
    balance.add_batch(np.repeat([1.0, -1.0], 10_000), hashes, False)
    balance.check_classes()


def test_chance_repeats_of_two_equally_large_classes_are_accepted():
    for seed in range(50):
        balance, rng = ClassBalance(), np.random.default_rng(seed)
        for _ in range(20):
            hashes = np.concatenate([rng.integers(50_000, size=128), rng.integers(50_000, 100_000, 128)])
            balance.add_batch(np.repeat([1.0, -1.0], 128), hashes, False)
            balance.check_classes()


class ScaledAutoencoder(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.linear, self.scale = torch.nn.Linear(8, 8), torch.nn.Parameter(torch.ones(8))

    def forward(self, features):
        return functional.softplus(self.linear(features * self.scale))


def test_module_with_a_wrapped_forward_method_can_be_scripted():
    model, features = ScaledAutoencoder(), torch.ones(4, 8)
    with open_guard(model):
        model(features).sum().backward()
        assert "forward" in vars(model)
        for scripted in (torch.jit.script(model), torch.jit.script(copy.deepcopy(model))):
            torch.testing.assert_close(scripted(features), model(features))


def test_wrapped_forward_method_with_a_closure_can_be_scripted():
    activate = functional.relu

    class ClosureAutoencoder(ScaledAutoencoder):
        def forward(self, features):
            return activate(self.linear(features * self.scale))

    with open_guard(model := ClosureAutoencoder()):
        model(features := torch.ones(4, 8)).sum().backward()
        assert "forward" in vars(model)
        torch.testing.assert_close(torch.jit.script(model)(features), model(features))


@pytest.mark.filterwarnings("ignore:You are using `torch.load`:FutureWarning")  # From `pickle.loads` of PyTorch 2.4.
def test_guarded_module_can_be_scripted_traced_transformed_and_copied():
    model, features = Network(), create_batch()[0]
    with open_guard(model.eval()):
        for forward in (
            torch.jit.script(model),
            torch.jit.script(copy.deepcopy(model)),
            torch.jit.trace(model, features),
            pickle.loads(pickle.dumps(model)),
        ):
            torch.testing.assert_close(forward(*features), model(*features))
        gradients = torch.func.grad(lambda values: torch.func.functional_call(model, values, features).sum())
        assert gradients(dict(model.named_parameters()))["table.weight"].any()


@pytest.mark.integration
@pytest.mark.parametrize(("table_name", "is_augmented"), [("embedding", False), ("embedding", True), ("index", False)])
def test_update_omits_the_rows(tmp_path, table_name, is_augmented):
    model, (features, labels) = Network(table_name), create_batch()
    tensors, optimizer = read_shared_tensors(model), torch.optim.AdamW(model.parameters())
    with run_cluster(tmp_path, trainer_ids=["bank0/trainer"], parameters=SINGLE_UPDATE, tensors=tensors) as cluster:
        with TorchTrainer(create_trainer_config(cluster), model) as trainer:
            trainer.synchronize()
            for _ in range(2):
                inputs = trainer.augment_batch(features, labels) if is_augmented else features
                create_loss(model)(inputs, labels).backward()
                optimizer.step()
            if table_name == "embedding":
                torch.jit.script(model)
            update_id = trainer.submit()
            trainer.flush()
        values = cluster.layout.split(read_merged_values(cluster, update_id)[1])["table.weight"]
    assert np.flatnonzero(values.any(axis=1)).tolist() == SUPPORTED_ROWS
    assert not torch.nn.modules.module._global_forward_hooks
