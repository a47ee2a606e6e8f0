"""Trains a logistic regression with numpy as one trainer of a consortium.

python examples/numpy_trainer.py init model.safetensors    # for `volary consortium create --model`
python examples/numpy_trainer.py train trainer.toml --final-version 20
"""

import argparse

import numpy as np
import safetensors.numpy

import volary

FEATURE_COUNT = 16
STEPS_PER_UPDATE = 20


def create_parameters():
    return {"weight": np.zeros(FEATURE_COUNT, np.float32), "bias": np.zeros(1, np.float32)}


def generate_batch(rng, row_count=64):
    """Replace this with the bank's own records."""
    features = rng.standard_normal((row_count, FEATURE_COUNT), np.float32)
    return features, features[:, 0] - 2 * features[:, 1] > 0.5


def compute_logits(parameters, features):
    return features @ parameters["weight"] + parameters["bias"]


def train_on_batch(parameters, features, labels, learning_rate=0.1):
    errors = 0.5 + 0.5 * np.tanh(compute_logits(parameters, features) / 2) - labels
    parameters["weight"] -= learning_rate * features.T @ errors / len(labels)
    parameters["bias"] -= learning_rate * errors.mean()


def train_model(config_path, final_version):
    parameters, rng = create_parameters(), np.random.default_rng()
    with volary.Trainer(config_path, parameters) as trainer:
        while trainer.synchronize() < final_version:
            for _ in range(STEPS_PER_UPDATE):
                trainer.synchronize()
                train_on_batch(parameters, *generate_batch(rng))
                if trainer.should_submit():
                    break
            trainer.submit()
        version = trainer.synchronize(discard_work=True)
    features, labels = generate_batch(rng, 10_000)
    print(f"version {version}: accuracy {np.mean((compute_logits(parameters, features) > 0) == labels):.3f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["init", "train"])
    parser.add_argument("path", help="init: the model file to write; train: the trainer's TOML file")
    parser.add_argument("--final-version", type=int, default=20)
    arguments = parser.parse_args()
    if arguments.command == "init":
        safetensors.numpy.save_file(create_parameters(), arguments.path)
    else:
        train_model(arguments.path, arguments.final_version)


if __name__ == "__main__":
    main()
