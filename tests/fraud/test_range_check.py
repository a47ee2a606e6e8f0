"""A column in another unit is refused wherever records are read, and a bank that merely differs is not."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from tests.fraud.test_commands import run_command
from tests.fraud.test_local_data import create_data
from tests.fraud.test_scoring import write_model
from volary import InputError, Scorer
from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.range_check import RangeCheck, summarize_columns
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.standardization import add_statistics
from volary.testbed.synthetic import create_generator

DISTRIBUTIONS = {
    "narrow": lambda rng, count: rng.lognormal(3.5, 0.5, count),
    "typical": lambda rng, count: rng.lognormal(3.5, 1.2, count),
    "wide": lambda rng, count: rng.lognormal(4, 1.9, count),
    "uniform": lambda rng, count: rng.uniform(1, 500, count),
    "half zero": lambda rng, count: rng.lognormal(3, 1, count) * (rng.random(count) < 0.5),
    "very wide": lambda rng, count: rng.lognormal(4, 3, count),
    "refunds": lambda rng, count: rng.lognormal(3.5, 1.2, count) * rng.choice([1, -1], count, p=[0.85, 0.15]),
    "mostly zero": lambda rng, count: rng.lognormal(4, 1, count) * (rng.random(count) < 0.2),
    "signed": lambda rng, count: rng.normal(0, 1, count),
    "share": lambda rng, count: rng.random(count),
}


def draw_values(name="typical", count=2000, seed=1):
    return DISTRIBUTIONS[name](np.random.default_rng(seed), count)


def create_schema(sample):
    schema = FeatureSchema(numeric_columns=("Amount",), categorical_columns=("merchant",))
    return add_statistics(schema, [encode_columns(schema, {"Amount": sample, "merchant": np.zeros(len(sample), int)})])


def is_refused(sample, values, has_magnitude=True):
    """Models of release 0.7.0 have no magnitude."""
    schema = create_schema(sample)
    if not has_magnitude:
        statistics = {"Amount": msgspec.structs.replace(schema.statistics["Amount"], magnitude=None)}
        schema = msgspec.structs.replace(schema, statistics=statistics)
    try:
        RangeCheck(schema, ()).check_sums(summarize_columns(schema, np.arcsinh(values)[:, None]))
    except InputError:
        return True
    return False


SCHEMA = create_schema(draw_values(seed=0))


def write_amounts(path, amounts):
    path.parent.mkdir(parents=True, exist_ok=True)
    indices = np.arange(len(amounts))
    table = pa.table({"amount": amounts, "merchant": indices % 7, "is_fraud": indices % 20 == 0})
    pyarrow.parquet.write_table(table, path)
    return table.to_pylist()


@pytest.mark.parametrize("has_magnitude", [False, True])
@pytest.mark.parametrize("name", DISTRIBUTIONS)
def test_factor_of_100_is_refused_and_factor_of_5_is_not(name, has_magnitude):
    sample, values = draw_values(name, seed=0), draw_values(name)
    assert is_refused(sample, 100 * values, has_magnitude)
    assert not any(is_refused(sample, factor * values, has_magnitude) for factor in (0.2, 1, 5))
    assert (name == "mostly zero" and not has_magnitude) or is_refused(100 * sample, values, has_magnitude)


@pytest.mark.parametrize(
    "has_magnitude",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="range-check.md"))],
)
def test_cents_are_refused_at_a_bank_with_lower_amounts_and_more_zeros(has_magnitude):
    values = draw_values() / 5 * (np.arange(2000) % 5 < 4)
    assert not is_refused(draw_values(seed=0), values, has_magnitude)
    assert is_refused(draw_values(seed=0), 100 * values, has_magnitude)


def test_rare_value_that_is_common_at_one_bank_is_accepted():
    """Such as a cashback."""
    indices = np.arange(2000) % 100
    assert not is_refused(draw_values(seed=0) * (indices < 3), draw_values() * (indices < 40))


@pytest.mark.parametrize(("common_value", "share"), [(0, 0.4), (2.4, 0.6), (5000, 0.4)])
def test_bank_with_one_common_amount_is_accepted(common_value, share):
    """Such as card verifications, or transit fares."""
    values = np.where(np.arange(2000) < share * 2000, common_value, draw_values())
    assert not is_refused(np.random.default_rng(0).lognormal(3.8, 1.1, 2000), values)


@pytest.mark.parametrize(
    ("sentinel", "scale", "shares"), [(-1, 250, (0.7, 0.1)), (-1, 250, (0.3, 0.9)), (9999, 0.5, (0.7, 0.2))]
)
def test_bank_with_another_share_of_a_sentinel_is_accepted(sentinel, scale, shares):
    """Such as the time since the last payment, if there was none."""
    sample, values = (np.where(np.arange(2000) < share * 2000, sentinel, scale * draw_values()) for share in shares)
    assert not is_refused(sample, values)


@pytest.mark.parametrize("factor", [0, 40, 1e6, 1e300])
def test_column_that_is_far_in_any_unit_is_refused(factor):
    assert is_refused(draw_values("narrow", seed=0), factor * draw_values("narrow"))


def test_common_flag_missing_column_and_small_input_are_accepted():
    assert not is_refused(np.arange(2000) % 100 == 0, np.ones(2000))
    assert not is_refused(draw_values(seed=0), np.full(2000, np.nan))
    assert not is_refused(draw_values(seed=0), 1e6 * draw_values(count=99))


@pytest.mark.parametrize("seed", range(3))
def test_no_generated_bank_is_refused_by_the_statistics_of_another(seed):
    generator = create_generator(seed=seed, bank_count=12)
    banks = [encode_columns(generator.schema, generator.generate_trainer_columns(bank, 0)[0]) for bank in range(12)]
    for sample in banks:
        schema = add_statistics(generator.schema, [sample])
        for bank in banks:
            counts = summarize_columns(schema, bank.numeric)
            assert counts[0].any()
            RangeCheck(schema, ()).check_sums(counts)


def test_every_interface_refuses_cents_unless_the_column_is_named(tmp_path):
    model_path, records = write_model(tmp_path, SCHEMA), write_amounts(path := tmp_path / "a", 100 * draw_values())
    for read_records in (
        lambda names: create_data(path, schema=SCHEMA, differing_columns=names).load(),
        lambda names: run_command("score", model_path, path, *(f"--differing-column={name}" for name in names)),
        lambda names: run_command("evaluate", model_path, path, *(f"--differing-column={name}" for name in names)),
        lambda names: Scorer(model_path, differing_columns=names).score_records(records[:100]),
        lambda names: Scorer(model_path, differing_columns=names).encode_records(records),
    ):
        with pytest.raises(InputError, match="column 'Amount' does not fit"):
            read_records(())
        with pytest.raises(InputError, match="not numeric columns"):
            read_records(("merchant",))
        assert read_records(("amount",))


def test_one_file_in_cents_is_refused_but_a_partition_of_large_amounts_is_not(tmp_path):
    model_path, directory = write_model(tmp_path, SCHEMA), tmp_path / "data"
    write_amounts(directory / "a.parquet", draw_values(count=20_000))
    write_amounts(directory / "merchant=airline/a.parquet", 100 * draw_values())
    (data := create_data(directory, schema=SCHEMA)).load()
    run_command("score", model_path, directory)
    write_amounts(directory / "b.parquet", 100 * draw_values())
    with pytest.raises(InputError, match=r"b\.parquet: column 'Amount'"):
        run_command("score", model_path, directory)
    [error] = data.load(skips_invalid_files=True).errors
    assert "b.parquet: column 'Amount'" in error


def test_many_small_files_in_cents_are_refused_together(tmp_path):
    for seed in range(5):
        write_amounts(tmp_path / f"data/{seed}.parquet", 100 * draw_values(count=40, seed=seed))
    with pytest.raises(InputError, match="data: column 'Amount'"):
        create_data(tmp_path / "data", schema=SCHEMA).load()
    with pytest.raises(InputError, match="data: column 'Amount'"):
        run_command("score", write_model(tmp_path, SCHEMA), tmp_path / "data")


def count_refusals(scorer, amounts, call_size):
    records, refusal_count = [{"amount": amount, "merchant": 1} for amount in amounts], 0
    for start in range(0, len(records), call_size):
        try:
            scorer.score_records(records[start : start + call_size])
        except InputError as error:
            assert "column 'Amount' does not fit" in str(error)
            refusal_count += call_size
    return refusal_count


@pytest.mark.parametrize("call_size", [1, 20])
def test_small_calls_in_cents_are_refused_until_the_unit_is_right(tmp_path, call_size):
    model_path, amounts = write_model(tmp_path, SCHEMA), draw_values(count=500)
    assert not count_refusals(Scorer(model_path, differing_columns=["amount"]), 100 * amounts, call_size)
    assert count_refusals(scorer := Scorer(model_path), 100 * amounts, call_size) > 400
    assert count_refusals(scorer, amounts, call_size) < 100


@pytest.mark.parametrize("repeat_count", [100, 150, 990, 1500])
def test_repeated_value_of_a_warm_up_refuses_no_record(tmp_path, repeat_count):
    amounts = np.append(np.full(repeat_count, 0.01), draw_values(count=300))
    assert not count_refusals(Scorer(write_model(tmp_path, SCHEMA)), amounts, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="card tests have the statistics of a wrong unit")
def test_first_records_that_are_card_tests_refuse_no_later_record(tmp_path):
    count_refusals(scorer := Scorer(write_model(tmp_path, SCHEMA)), np.linspace(0.01, 0.2, 100), 1)
    assert not count_refusals(scorer, draw_values(count=100), 1)


@pytest.mark.parametrize("null_interval", [50, 2])
def test_null_values_do_not_interrupt_the_refusal_of_cents(tmp_path, null_interval):
    scorer, amounts = Scorer(write_model(tmp_path, SCHEMA)), 100 * draw_values(count=1500)
    amounts[::null_interval] = np.nan
    count_refusals(scorer, amounts[:200], 1)
    assert count_refusals(scorer, amounts[200:], 1) == 1300
    assert count_refusals(scorer, np.full(300, np.nan), 1) < 100
    assert count_refusals(scorer, amounts[1:2], 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one value cannot show its unit")
def test_first_records_in_cents_are_refused(tmp_path):
    assert count_refusals(Scorer(write_model(tmp_path, SCHEMA)), 100 * draw_values(count=99), 1)


def test_misfit_after_a_thousand_fitting_records_is_logged_and_stops_no_scoring(tmp_path, caplog):
    scorer, amounts = Scorer(write_model(tmp_path, SCHEMA)), draw_values(count=1000)
    assert not count_refusals(scorer, amounts, 1) and not caplog.records
    assert not count_refusals(scorer, 100 * amounts, 1) and "column 'Amount' does not fit" in caplog.text
