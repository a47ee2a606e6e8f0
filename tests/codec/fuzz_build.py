"""Run seeded valid and corrupt input through every native function, and print a hash of all results.

Usage: python -m tests.codec.fuzz_build ROUND_COUNT [LIBRARY]. LIBRARY replaces the installed extension module.
"""

import contextlib
import importlib.util
import sys

import numpy as np
from blake3 import blake3


def load_library(path):
    specification = importlib.util.spec_from_file_location("volary.codec._native", path)
    sys.modules[specification.name] = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(sys.modules[specification.name])


def generate_results(seed):
    from tests.support.codec_reference import (
        LAYOUT,
        create_overlong_payload,
        generate_payload,
        generate_values,
        mutate_payload,
    )
    from volary.aggregation.kernels import UpdateBatch
    from volary.aggregation.shard import Shard
    from volary.codec import selection, slicing, sparse
    from volary.protocol.errors import IntegrityError, RefusalError

    rng = np.random.default_rng(seed)
    residual, parameters, base = (generate_values(LAYOUT.size, 3 * seed + i, 1 + seed % 120) for i in range(3))
    originals = [generate_payload(LAYOUT, rng) for _ in range(10)]
    originals.append(sparse.encode_with_feedback(LAYOUT, residual, parameters, base, 0.9))
    originals.append(sparse.encode_delta(LAYOUT, parameters, int(rng.integers(32, 64 << seed % 13))))
    mutants = [mutate_payload(payload, rng) for payload in originals for _ in range(20)]
    mutants += [create_overlong_payload(LAYOUT, zero_count, seed % 20) for zero_count in (14, 15, 16, 31, 32, 33, 60)]
    # Unlike bytes, an array ends exactly where its allocation does, so the sanitizer detects a one-byte overread.
    payloads = [np.frombuffer(payload, np.uint8).copy().data for payload in originals + mutants]
    for payload in payloads:
        try:
            yield from sparse.decode_sparse(LAYOUT, payload)
            sparse.apply_delta(LAYOUT, residual, payload)
        except IntegrityError as error:
            yield str(error).encode()
    batch = UpdateBatch(LAYOUT, payloads, thread_count=1 + seed % 2)
    shape = batch.statistics.entry_counts.shape
    scales, limits, full_magnitudes = np.ldexp(
        rng.random((3, *shape)), rng.integers(-150, 150, (3, *shape)) >> seed % 5
    )
    first, second = batch.compute_sketches([b"first", b"second"], scales, limits, [1 << seed % 13, 64])
    merged = batch.merge(rng.random(len(payloads)), scales, limits, seed % 3, full_magnitudes)
    yield from (residual, batch.is_valid, *batch.statistics, *batch.compute_statistics(limits), *first, *second)
    yield from (first.compute_products(first.select_rows(np.arange(7))), merged)
    yield sparse.encode_delta(LAYOUT, merged, 3000)
    yield selection.count_magnitudes(merged)
    yield batch.merge(np.ones(len(payloads)), scales, limits, len(payloads))
    for entries in batch.slice_batches[0].decode_blocks(np.arange(seed % 2, LAYOUT.block_count, 2)):
        yield from entries
    yield UpdateBatch(LAYOUT, payloads, shard=Shard(LAYOUT, 2)).merge(np.ones(len(payloads)), scales, limits)
    for payload in payloads:
        with contextlib.suppress(RefusalError):
            yield from slicing.split_payload(LAYOUT, payload)
    yield from generate_step_results(seed)
    yield generate_whitened_products(seed)


def generate_step_results(seed):
    """Two steps on sparse tables, with one slice or four."""
    from tests.support.slices import SPARSE_LAYOUTS, generate_sparse_payload
    from tests.support.steps import StepChain, name_trainers

    rng, layout = np.random.default_rng(seed), SPARSE_LAYOUTS[seed % 8 == 0]
    chain = StepChain(layout, name_trainers(9), 2, delta_byte_budget=20_000)
    for _ in range(2):
        inputs = chain.create_input({index: generate_sparse_payload(layout, rng) for index in range(9)})
        yield chain.commit_input(inputs)
        yield chain.record.rule_state


def generate_whitened_products(seed):
    from tests.support.codec_reference import generate_payload
    from volary.aggregation.kernels import UpdateBatch
    from volary.aggregation.whitening import compute_whitened_products
    from volary.codec.layout import Layout

    rng = np.random.default_rng(seed)
    layout = Layout([("bias", (3,)), ("weight", tuple(rng.integers(4, 16 << seed % 5, 2).tolist()))])
    batch = UpdateBatch(layout, [b"", *(generate_payload(layout, rng) for _ in range(8))])
    scales = 1 / np.maximum(np.sqrt(batch.statistics.squared_norms[:, 1]), 2.0**-100)
    limits = np.ldexp(1.0, rng.integers(-70, 140, 9))
    return compute_whitened_products(batch.slice_batches[0], 1, scales, limits, bytes([seed % 256])) + np.float32(0)


def compute_digest(round_count):
    digest = blake3()
    for seed in range(round_count):
        for result in generate_results(seed):
            digest.update(result if isinstance(result, bytes) else result.tobytes())
    return digest.hexdigest()


if __name__ == "__main__":
    if len(sys.argv) > 2:
        load_library(sys.argv[2])
    print(compute_digest(int(sys.argv[1])))
