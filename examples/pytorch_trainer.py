"""Trains a PyTorch network with batch normalization as one trainer of a consortium.

python examples/pytorch_trainer.py init model.safetensors    # for `volary consortium create --model`
python examples/pytorch_trainer.py train trainer.toml --final-version 20
"""

import argparse

import torch

from volary.trainer.pytorch import TorchTrainer, save_initial_model

FEATURE_COUNT = 16
STEPS_PER_UPDATE = 20


def create_model():
    return torch.nn.Sequential(
        torch.nn.Linear(FEATURE_COUNT, 32), torch.nn.BatchNorm1d(32), torch.nn.ReLU(), torch.nn.Linear(32, 1)
    )


def generate_batch(row_count=64):
    """Replace this with the bank's own records."""
    features = torch.randn(row_count, FEATURE_COUNT)
    return features, (features[:, :1] * features[:, 1:2] > 0).float()


def train_model(config_path, final_version):
    model = create_model()
    optimizer = torch.optim.Adam(model.parameters(), lr=0.005)
    with TorchTrainer(config_path, model) as trainer:
        trainer.set_holdout(*generate_batch(2000))
        while trainer.synchronize() < final_version:
            for _ in range(STEPS_PER_UPDATE):
                trainer.synchronize()
                features, labels = generate_batch()
                features = trainer.augment_batch(features, labels)
                optimizer.zero_grad()
                torch.nn.functional.binary_cross_entropy_with_logits(model(features), labels).backward()
                optimizer.step()
                if trainer.should_submit():
                    break
            trainer.submit()
        version = trainer.synchronize(discard_work=True)
    features, labels = generate_batch(10_000)
    print(f"version {version}: accuracy {((model.eval()(features) > 0) == labels).float().mean():.3f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["init", "train"])
    parser.add_argument("path", help="init: the model file to write; train: the trainer's TOML file")
    parser.add_argument("--final-version", type=int, default=20)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    if arguments.command == "init":
        save_initial_model(create_model(), arguments.path)
    else:
        train_model(arguments.path, arguments.final_version)


if __name__ == "__main__":
    main()
