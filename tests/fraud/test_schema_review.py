import pytest

from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.schema_review import is_identifier
from volary.fraud.model.files import create_initial_model
from volary.fraud.model.network import decode_specification, design_model, encode_specification
from volary.protocol.errors import InputError

IDENTIFIERS = """pan pan_hash pan_token PANHash hashed_pan masked_pan pan_sha256 dpan user_id userID UserName
email_hash customer_email email_address phone_number ip_address client_ip device_id device_fingerprint CardNumber card#
cc_num card_number_hash hashed_card account_id sender_account_no iban ssn cardholder_name first_name billing_address
card_last4 date_of_birth customer_id_2 new_card_number email E-Mail"""
FEATURES = """card_type account_age company merchant_id time_span japan email_domain ip_country zip device_type
is_new_device_id pan_entry_mode card_present customer_age user_agent address_match merchant_name terminal_id tip
distinct_ip amount_per_card_id days_since_email has_email"""


def test_identifiers_are_recognized_by_name():
    assert [name for name in IDENTIFIERS.split() if not is_identifier(name)] == []
    assert list(filter(is_identifier, FEATURES.split())) == []


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('categorical_columns = ["user_id"]', "allow_identifiers"),
        ('categorical_columns = [" "]', "empty"),
        ('label_column = ""', "empty"),
        ('label_column = "a\\nb"', "control character"),
        ('timestamp_columns = ["a", "a"]', "more than once"),
        ("scaling.a.unit = 1e-320", "unit"),
        ("scaling.a.unit = 1e300", "unit"),
        ("scaling.a.offset = 1e300", "offset"),
        ('timestamp_columns = ["a"]\nscaling.a = {offset = 1.7e9, unit = 86400}', "0 to 24"),
    ],
)
def test_meaningless_schema_does_not_enter_version_0(tmp_path, text, expected):
    (tmp_path / "schema.toml").write_text(f'numeric_columns = ["a"]\n{text}')
    with pytest.raises(InputError, match=expected):
        create_initial_model(tmp_path / "schema.toml")


def test_version_0_has_a_seed_that_decodes_and_the_newest_category_format(tmp_path):
    (path := tmp_path / "schema.toml").write_text('categorical_columns = ["email"]\nallow_identifiers = true')
    assert decode_specification(create_initial_model(path, 2**53, 10_000)[1]).schema.category_format == 3
    with pytest.raises(InputError, match="seed"):
        create_initial_model(path, 2**53 + 1)


def test_stored_schema_opens_although_a_new_one_would_be_refused():
    application = encode_specification(design_model(FeatureSchema(categorical_columns=("user_id",))))
    assert b"category_format" not in application
    assert encode_specification(decode_specification(application)) == application
