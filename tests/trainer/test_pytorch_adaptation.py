"""Private tensors, and `adapt_model` for a bank that has one pattern of the shared version's two, and its own."""

import copy

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch import nn

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, create_trainer_config, download_model
from volary import InputError
from volary.client.store_client import StoreClient
from volary.evaluation.ranking import rank_scores
from volary.identity.signatures import Verifier
from volary.operations.certified_exports import export_certified_version, verify_model_file
from volary.torch_adaptation import adapt_model, load_adapted_model
from volary.trainer.pytorch import TorchTrainer, load_exported_model, mark_private, save_initial_model

pytestmark = pytest.mark.integration

COMMON, FOREIGN, OWN = range(3)


class Network(nn.Module):
    def __init__(self, branch_count=4):
        super().__init__()
        self.branch = mark_private(nn.Sequential(nn.Embedding(branch_count, 2, sparse=True), nn.BatchNorm1d(2)))
        self.layers = nn.Sequential(nn.Linear(5, 16), nn.BatchNorm1d(16), nn.ReLU(), nn.Linear(16, 1))

    def forward(self, numbers, branches):
        return self.layers(torch.cat([numbers, self.branch(branches)], dim=1))


def generate_records(seed, patterns, record_count=10_000, fraud_rate=0.03):
    """A pattern shifts the column of its index."""
    rng = np.random.default_rng(seed)
    labels, numbers = rng.random(record_count) < fraud_rate, rng.normal(size=(record_count, 3)).astype(np.float32)
    numbers[labels, rng.choice(patterns, labels.sum())] += 4
    return (torch.from_numpy(numbers), torch.from_numpy(rng.integers(4, size=record_count))), torch.from_numpy(labels)


def train_module(module, records, step_count):
    optimizer = torch.optim.SGD(module.parameters(), 0.5)
    for _ in range(step_count):
        optimizer.zero_grad()
        nn.functional.binary_cross_entropy_with_logits(module(*records[0])[:, 0], records[1].float()).backward()
        optimizer.step()


def measure_auprc(module, records):
    with torch.no_grad():
        return rank_scores(module.eval()(*records[0]).numpy().ravel(), records[1].numpy()).compute_auprc(1.0)


BANK_RECORDS = {"training": generate_records(1, [COMMON, OWN]), "validation": generate_records(2, [COMMON, OWN])}


@pytest.fixture(scope="module")
def shared_module(tmp_path_factory):
    torch.manual_seed(0)
    module = Network()
    train_module(module, generate_records(0, [COMMON, FOREIGN], 2000, 0.2), 200)
    module.path = tmp_path_factory.mktemp("adaptation") / "shared"
    save_initial_model(module, module.path)
    return module.eval()


@pytest.fixture(scope="module")
def adapted_path(shared_module):
    adapt_model(shared_module, shared_module.path, path := shared_module.path.with_name("adapted"), **BANK_RECORDS)
    return path


def test_figure_of_a_validation_set_above_the_limit_is_that_of_all_its_records(tmp_path, shared_module, monkeypatch):
    monkeypatch.setattr("volary.torch_adaptation.MAX_VALIDATION_COUNTS", (1000, 20_000))
    records = BANK_RECORDS | {"validation": generate_records(2, [COMMON], 200_000, 0.001)}
    auprcs = adapt_model(shared_module, shared_module.path, tmp_path / "adapted", **records)
    assert auprcs["shared"] == pytest.approx(measure_auprc(shared_module, records["validation"]), abs=0.02)


def test_private_tensors_train_and_stay_at_the_bank(tmp_path, shared_module):
    tensors = safetensors.numpy.load_file(shared_module.path)
    assert tensors and all(name.startswith("layers.") for name in tensors)
    module = Network(branch_count=9)
    initial = copy.deepcopy(module.branch.state_dict())
    with run_cluster(tmp_path, tensors=tensors, parameters=SINGLE_UPDATE) as cluster:
        with TorchTrainer(create_trainer_config(cluster), module) as trainer:
            trainer.synchronize()
            train_module(module, BANK_RECORDS["training"], 5)
            trained = copy.deepcopy(module.branch.state_dict())
            trainer.submit()
            assert trainer.flush().weight > 0
            trainer.synchronize(discard_work=True)
        version = cluster.layout.split(cluster.call(download_model(cluster)))
    assert not torch.equal(trained["0.weight"], initial["0.weight"])
    torch.testing.assert_close(module.branch.state_dict(), trained, rtol=0, atol=0)
    assert np.array_equal(version["layers.0.weight"], module.layers[0].weight.detach().numpy())


def test_tensor_that_is_both_private_and_shared_is_refused(tmp_path):
    module = nn.Sequential(nn.Linear(2, 2), mark_private(nn.Linear(2, 2)))
    module[1].weight = module[0].weight
    with pytest.raises(InputError, match=r"'0\.weight' is tied to private '1\.weight'"):
        save_initial_model(module, tmp_path / "model")
    with pytest.raises(InputError, match="is a Parameter"):
        mark_private(module[0].bias)


def test_adapted_module_learns_its_own_pattern_and_keeps_the_foreign_one(shared_module, adapted_path):
    adapted = load_adapted_model(Network(), adapted_path)
    own, foreign = generate_records(3, [COMMON, OWN]), generate_records(4, [FOREIGN])
    assert measure_auprc(adapted, own) > measure_auprc(shared_module, own) + 0.2
    assert measure_auprc(adapted, foreign) > 0.6
    for name, expected in shared_module.state_dict().items():
        # A file holds the logarithm of a running variance, which rounds.
        tolerance = 1e-6 if name.endswith("running_var") else 0
        if expected.is_floating_point():
            torch.testing.assert_close(adapted.shared.state_dict()[name], expected, rtol=tolerance, atol=tolerance)
    with torch.no_grad():
        torch.testing.assert_close(adapted.shared(*own[0]), shared_module(*own[0]))
    assert adapted(*(part[:1] for part in own[0])).item() == pytest.approx(adapted(*own[0])[0].item(), abs=1e-4)


def test_adapted_file_scores_as_measured_and_proves_its_origin(tmp_path, shared_module):
    state = copy.deepcopy(shared_module.state_dict())

    def score_classes(module, *features):
        return nn.functional.pad(module(*features), (1, 0))

    with run_cluster(tmp_path, tensors=safetensors.numpy.load_file(shared_module.path)) as cluster:
        cluster.call(export_version(cluster, exported := tmp_path / "exported"))
        verifier = Verifier(cluster.consortium.credentials[cluster.admin_id].authority_certificate)
    auprcs = adapt_model(shared_module, exported, tmp_path / "adapted", score=score_classes, **BANK_RECORDS)
    adapted = load_adapted_model(Network(), tmp_path / "adapted", score_classes)
    assert auprcs["adapted"] == pytest.approx(measure_auprc(adapted, BANK_RECORDS["validation"]))
    assert auprcs["fine_tuned"] > auprcs["shared"] + 0.2
    assert verify_model_file(tmp_path / "adapted", verifier).is_adapted
    torch.testing.assert_close(shared_module.state_dict(), state, rtol=0, atol=0)


async def export_version(cluster, path):
    async with StoreClient(cluster.get_client_config(cluster.admin_id)) as client:
        await export_certified_version(client, None, path)


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ({"validation": BANK_RECORDS["training"]}, "100% of the frauds of `validation` are in `training`"),
        ({"validation": generate_records(5, [OWN], 50)}, "records of `validation` have . frauds"),
        ({"training": (BANK_RECORDS["training"][0], torch.full((10_000,), np.nan))}, "other than 0"),
        ({"training": (BANK_RECORDS["training"][0], torch.ones(7))}, "expected 7 rows"),
        ({"training": (BANK_RECORDS["training"][0][0], BANK_RECORDS["training"][1])}, r"`training` has \(3, 0\)"),
        ({"learning_rate": 0}, "learning_rate is 0"),
    ],
)
def test_bad_input_leaves_the_output_alone(tmp_path, shared_module, change, expected):
    (output_path := tmp_path / "output").write_text("deployed")
    with pytest.raises(InputError, match=expected):
        adapt_model(shared_module, shared_module.path, output_path, **BANK_RECORDS | change)
    assert output_path.read_text() == "deployed"


def test_file_of_another_kind_or_module_is_refused(shared_module, adapted_path):
    with pytest.raises(InputError, match="load_adapted_model"):
        load_exported_model(Network(), adapted_path)
    with pytest.raises(InputError, match="expected a file written by"):
        load_adapted_model(Network(), shared_module.path)
    with pytest.raises(InputError, match="private tensors"):
        load_adapted_model(Network(branch_count=9), adapted_path)
    with pytest.raises(InputError, match=r"expected \(3, 1\)"):
        load_adapted_model(Network(), adapted_path)(torch.zeros(2, 3), torch.zeros(2))


def adapt_dense_module(tmp_path, module, dtype=torch.float32):
    records = {name: (features[0].to(dtype), labels) for name, (features, labels) in BANK_RECORDS.items()}
    save_initial_model(module, tmp_path / "shared")
    auprcs = adapt_model(module, tmp_path / "shared", tmp_path / "adapted", **records, learning_rate=5e-4)
    features, labels = records["validation"]
    loaded = load_adapted_model(module, tmp_path / "adapted")
    assert measure_auprc(loaded, ((features,), labels)) == pytest.approx(auprcs["adapted"], abs=0.01)
    return auprcs


def test_bfloat16_module_is_fine_tuned_with_steps_below_its_precision(tmp_path):
    module = nn.Linear(3, 1).bfloat16()
    nn.init.zeros_(module.bias)
    nn.init.constant_(module.weight, -0.3)
    assert adapt_dense_module(tmp_path, module, torch.bfloat16)["fine_tuned"] > 0.4


def test_module_that_keeps_a_result_of_its_forward_pass_is_adapted(tmp_path):
    torch.manual_seed(0)
    module = nn.Sequential(nn.utils.spectral_norm(nn.Linear(3, 8)), nn.ReLU(), nn.Linear(8, 1))
    module(torch.ones(1, 3))
    assert adapt_dense_module(tmp_path, module)["fine_tuned"] > 0.5
