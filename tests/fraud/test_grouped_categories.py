import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import read_dataset
from volary.protocol.errors import InputError

SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant",))


def write_csv(tmp_path, merchant):
    path = tmp_path / "records.csv"
    path.write_text(f"amount;merchant;is_fraud\n1;7;0\n2;{merchant};1\n")
    return path


@pytest.mark.parametrize("merchant", ["2.066", "13,000", "1.234.567", "2'066", "-2,125", "+2,125", "\t2,125"])
def test_csv_code_with_a_thousands_separator_names_its_cell(tmp_path, merchant):
    with pytest.raises(InputError, match=r"'merchant', row 3: .*thousands separator"):
        read_dataset(write_csv(tmp_path, merchant), SCHEMA)


@pytest.mark.parametrize("merchant", ["742.0", "192.168.100.200", "v1.234", "-2.125"])
def test_other_csv_categories_with_marks_are_read(tmp_path, merchant):
    assert len(read_dataset(write_csv(tmp_path, merchant), SCHEMA)) == 2


def test_parquet_text_is_taken_as_written(tmp_path):
    path = tmp_path / "records.parquet"
    pq.write_table(pa.table({"amount": [1.0, 1.0], "merchant": ["2.066", "2066"], "is_fraud": [0, 1]}), path)
    first, second = read_dataset(path, SCHEMA).categorical[:, 0]
    assert first != second
