"""A user's own model for the test bed and the simulator: logistic regression in numpy."""

from dataclasses import dataclass

import numpy as np

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import FEATURES_PER_NUMERIC_COLUMN, expand_numbers
from volary.testbed.models import Model, Optimizer
from volary.trainer.parameters import ArrayParameters

LINEAR_MODEL = "tests.support.models:LinearModel"


@dataclass
class GradientDescent(Optimizer):
    weights: np.ndarray
    dataset: Dataset
    rng: np.random.Generator
    learning_rate: float = 0.02

    def run_steps(self, step_count):
        for rows in self.rng.integers(len(self.dataset), size=(step_count, 32)):
            features = expand_numbers(self.dataset.numeric[rows])
            errors = 0.5 + 0.5 * np.tanh(features @ self.weights - 2) - self.dataset.labels[rows]
            self.weights -= self.learning_rate * errors @ features

    def scale_learning_rate(self, factor):
        self.learning_rate *= factor


class LinearModel(Model):
    def __init__(self, settings):
        self.weights = np.zeros(FEATURES_PER_NUMERIC_COLUMN * len(settings.schema.numeric_columns), np.float32)
        self.parameters = ArrayParameters({"weights": self.weights})

    def create_optimizer(self, dataset, rng):
        return GradientDescent(self.weights, dataset, rng)

    def compute_scores(self, dataset):
        return expand_numbers(dataset.numeric) @ self.weights
