"""Resolves the name of a model."""

import pkgutil
from collections.abc import Callable

from volary.protocol.errors import InputError
from volary.testbed.models.interface import REFERENCE_MODEL, Model, ModelSettings

MODELS = {
    REFERENCE_MODEL: "volary.testbed.models.reference:ReferenceModel",
    "mlp": "volary.testbed.models.networks:create_mlp",
    "residual": "volary.testbed.models.networks:create_residual_network",
    "gru": "volary.testbed.models.networks:create_gru",
}


def get_module_name(name: str) -> str:
    return MODELS.get(name, name).partition(":")[0]


def load_factory(name: str) -> Callable[[ModelSettings], Model]:
    """Resolve a key of MODELS or `module:factory`, or raise InputError."""
    if name not in MODELS and ":" not in name:
        raise InputError(f"model is {name!r}, expected module:factory or one of {', '.join(MODELS)}")
    try:
        factory: Callable[[ModelSettings], Model] = pkgutil.resolve_name(MODELS.get(name, name))
    except (ImportError, AttributeError, ValueError) as error:
        raise InputError(f"model {name!r} cannot be imported: {error}") from error
    if not callable(factory):
        raise InputError(f"model {name!r} is a {type(factory).__name__}, expected a function or a class")
    return factory


def create_model(settings: ModelSettings) -> Model:
    model = load_factory(settings.name)(settings)
    if not isinstance(model, Model):
        raise InputError(
            f"model {settings.name!r} returned a {type(model).__name__}, expected a volary.testbed.models.Model"
        )
    return model
