import numpy as np
import pytest

from volary.fraud.training.preconditioner import InputPreconditioner


def compute_matrix(features, embedded_width=2):
    matrix = np.eye(1 + features.shape[1] + embedded_width, dtype=np.float32)
    InputPreconditioner(features.astype(np.float32)).transform_gradient(matrix)
    return matrix


def test_only_linear_inputs_of_narrow_columns_get_a_higher_rate():
    deviations = np.tile([0.0, 0.1, 0.125**0.5, 2.0], 3)
    rates = [1, 3, 3, 2, 1, *[1] * 8, 1, 1]
    np.testing.assert_allclose(compute_matrix(np.stack([deviations, -deviations])), np.diag(rates), rtol=1e-5)


@pytest.mark.parametrize(("mean", "expected_factor"), [(0.2, 1), (2, 4 / 85)])
def test_damping_changes_only_the_response_to_the_mean_input(mean, expected_factor):
    matrix = compute_matrix(mean + np.outer([1, -1], np.ones(21)))
    mean_input, orthogonal_input = np.zeros((2, 24))
    mean_input[:22], orthogonal_input[[1, 2, 23]] = [1, *[mean] * 21], [1, -1, 1]
    np.testing.assert_allclose(mean_input @ matrix, expected_factor * mean_input, atol=1e-5)
    np.testing.assert_allclose(orthogonal_input @ matrix, orthogonal_input, atol=1e-5)


@pytest.mark.parametrize("seed", range(5))
def test_transformed_gradient_is_a_descent_direction(seed):
    rng = np.random.default_rng(seed)
    matrix = compute_matrix(rng.normal(rng.uniform(-2, 2, 30), rng.uniform(0, 1, 30), (100, 30)))
    np.testing.assert_allclose(matrix, matrix.T, atol=1e-6)
    assert np.linalg.eigvalsh(matrix).min() > 0
