"""Checks of a schema before it enters version 0. A stored schema is exempt, so that stricter checks never lock it."""

import re

import msgspec
import numpy as np

from volary.fraud.input.schema import FeatureSchema, compress_numbers

_SUBJECTS = (
    "(credit_?|debit_?)?card|cc|account|acct|acc|(card_?|account_?)?holder|customer|cust|client|user|member|consumer"
    "|buyer|payer|payee|shopper|sender|recipient|beneficiary|person"
)
_KEYS = "id|identifier|key|no|nr|nbr|num|number|ref|reference|name|uid|uuid|guid|token|fingerprint"
_TRANSFORMS = r"hash|hashed|digest|sha_?\d*|md5|hmac|enc|encrypted|masked|tokeni[sz]ed|last_?(\d|four)|suffix|raw"
_PERSONAL_VALUES = (
    "[dfm]?pan|iban|bban|ssn|e_?mail|msisdn|imei|passport|(tele|cell)?phone|ip(_?v[46])?|address|surname|dob"
    "|date_?of_?birth|birth_?date|name_?on_?card|(first|last|full|given|family)_?name"
    "|(device|session|cookie|mobile|tax|national|social_?security|licen[cs]e)_?(id|no|num|number|uuid|fingerprint|hash)"
    "|(payment|network)_?token"
)
_SUFFIX = rf"_?({_KEYS}|{_TRANSFORMS}|addr|address)"
_IDENTIFIER_PATTERN = re.compile(
    rf"((.*_)?({_PERSONAL_VALUES}|({_SUBJECTS}){_SUFFIX})({_SUFFIX}){{0,3}}(_?\d+)?|(({_TRANSFORMS})_)?({_SUBJECTS}))"
)
_DERIVED_FEATURE_PATTERN = re.compile(r"^(n|num|number_of)_|(^|_)(is|has|same|count|distinct|unique|per|since)_")
"""A flag or an aggregate, such as `has_email` or `amount_per_card_id`."""
_UNIT_RANGE = (1e-15, 1e18)


def is_identifier(column: str) -> bool:
    """Return whether the name `column` denotes a card, an account, a person or a person's device."""
    words = re.sub(r"(?<=[a-z])(?=[A-Z])|(?<=[A-Z]{2})(?=[A-Z][a-z])|[\W_]+", "_", column.replace("#", " number"))
    words = words.strip("_").lower()
    return bool(_IDENTIFIER_PATTERN.fullmatch(words)) and not _DERIVED_FEATURE_PATTERN.search(words)


def prepare_new_schema(schema: FeatureSchema) -> FeatureSchema:
    """Return `schema` with the defaults of a new model, or raise ValueError."""
    for name in (*schema.feature_columns, schema.label_column):
        if not name.strip() or not name.isprintable():
            raise ValueError(f"the column name {name!r} is empty or has a control character")
    if len(set(schema.timestamp_columns)) < len(schema.timestamp_columns):
        raise ValueError("`timestamp_columns` lists a column more than once")
    if not schema.allow_identifiers and (identifiers := list(filter(is_identifier, schema.feature_columns))):
        raise ValueError(
            f"columns {identifiers} identify a card, account or person; remove them or set `allow_identifiers`"
        )
    for name, scaling in schema.scaling.items():
        if not _UNIT_RANGE[0] <= scaling.unit <= _UNIT_RANGE[1]:
            raise ValueError(f"`scaling.{name}.unit` is {scaling.unit}, expected {_UNIT_RANGE[0]} to {_UNIT_RANGE[1]}")
        if scaling.offset + scaling.unit == scaling.offset:
            raise ValueError(f"`scaling.{name}.offset` is so large that values one `unit` apart are equal")
        hours = compress_numbers(np.array([0.0, 24.0]), scaling.offset, scaling.unit)
        if name in schema.timestamp_columns and hours[1] - hours[0] < 0.1:
            raise ValueError(f"`scaling.{name}` makes all times alike; a timestamp's value is the hour, 0 to 24")
    return msgspec.structs.replace(schema, category_format=schema.category_format or 3)
