# How the SDK holds local work

Figures are from a shared 32-core AMD EPYC machine at load averages of 35 to 70.

## Problem

A trainer needs four things of the model's size: the user's parameters, the base that they started from, the
error-feedback residual, and the newest global model, which advances in the background. The SDK may add at most three
models of memory, including caches and the runtime, and 0.3 s per update at 50M parameters.

## Memory

| Option | Result |
|---|---|
| Base, residual and newest model as three vectors | 3.8 models added at 50M (measured with `MAX_BASE_COPY_SIZE` raised; it includes a temporary for the largest tensor) |
| Base = newest model; queue compressed deltas until the user calls | Not built. A 15-minute period queues 112 MB at 50M, and about as much at 1M, where the model is 4 MB |
| Residual in bf16 | Not built. 2.5 models before caches, and conversions on every submit |
| **One vector that holds `residual - base`** | 2.18 models added. Adding the parameters gives residual plus work |

The chosen form also settles rounding. The base that is subtracted is what the adapter reads back after writing, so
bf16 rounding cancels exactly and never becomes an update. Its danger is an interruption between the add and the
subtract, which would turn the whole model into work. Each tensor records whether its base is subtracted, and signals wait
meanwhile ([bugs/interrupted-submit.md](bugs/interrupted-submit.md)).

`python -m benchmarks.sdk_overhead`, four runs, medians: submit 0.14 to 0.21 s (worst call 0.29 s), rebase 0.05 to
0.08 s, background CPU 0.03 s. A loop that calls `synchronize` and `should_submit` without news pays 2 to 4 us. The
whole process, with the user's 200 MB, peaks at 701 MB. The relay's cache adds up to a quarter of a model.

The whole process cannot reach three models: the user's parameters, the newest model and the combined vector are three
before the interpreter's 100 MB.

## Passes over the model

A trainer that holds version 0 was seen to take 3.5 s from its first head to `applied 0`, with 24 trainers starting on
8 cores. The guess was redundant passes. There are two, and both are needed: a copy of the parameters into the SDK's
model, and a hash of it (0.05 s at 50M). The copy takes 0.03 s into memory that the virtual machine has used before,
and 0.24 to 0.50 s otherwise with the same number of page faults, which points to the host's first-touch cost.

A submit is 0.04 to 0.07 s to check and add the parameters, 0.07 s to encode, and 0.08 s to load the model. Fusing the
decay and the subtraction block by block gained nothing (29 ms against 28 ms, medians of 20), so it was not adopted.

## Work while an update is pending

Moving each period's work to the residual and resetting the parameters sums N steps from the same point, which
overshoots N times. Instead a deferred submit changes nothing: training continues from its own progress and saturates
as local SGD does. The test runs 20 periods towards an optimum at distance 1 and sends 1.0; summing would send 10.

## Rebasing

The first version moved unsubmitted work to the residual in `synchronize`. The rule's experiments then showed that
adding each new delta to the parameters, with the work left in place, removes most of the effect of delay. That needs
`model - base`, which the combined vector does not give.

| Rebase onto one 1.5 MB delta | 1M | 50M |
|---|---|---|
| By the deltas since the last call (sparse) | 36 ms: the delta touches every coordinate | 80 ms |
| By a copy of the base (dense) | 2 ms | 190 to 260 ms, and the third vector |

Neither wins at both sizes, so models up to 8M parameters keep the copy. The threshold was not tuned. The sparse form
keeps at most a quarter of the model in deltas, and falls back to the residual beyond that. It is used only for float32
tensors in main memory ([bugs/stale-residual.md](bugs/stale-residual.md)).

An update declares the version on which its work began. A first draft kept that version even when nothing had been
trained, so a trainer that idled looked stale. A sample of up to about 8,000 values per tensor now tells whether work
has begun. A change that the sample misses is still sent; only its declared base is newer.

## Requests for partial work

At first every idle trainer answered at once. With 1,000 trainers, 850 updates arrived where about 100 were missing,
which aligned the work periods and starved the next buffer too. Each trainer now waits a random time of up to 8 s,
scaled by the spare trainers per missing update, and not at all if its last upload took 3 s or more
([full-scale-run.md](full-scale-run.md) has the reason for that value).

One run each of the stand-in scenario cut to 200 trainers, K = 80, 200 s, no faults:

| | First four buffers | Longest gap | Time to target |
|---|---|---|---|
| No delay | 146, 193, 113, 99 | 12.8 s | 189 s |
| Random delay | 82, 83, 80, 84 | 13.1 s | 170 s |

At this size the alignment also decayed without the delay, after four versions.

## BatchNorm

The server's step can be several times the mean update, so a shared variance can go negative. Clamping on load repairs
trainers but not an exported file, and keeping the statistics local leaves the exported model without any. The adapter
shares the logarithm, which is valid whatever is merged. The price is that the exported file is not a plain
`state_dict`. The other two options were not measured.

## What happens to work in each situation

An update carries the largest 1.5% of the change. The rest stays in a residual, which decays by 0.9 with each update.

| Situation | Result |
|---|---|
| The previous update is pending | `submit()` returns None. Training continues from the current parameters, and the next submit carries all of the work |
| The work began over S versions ago | `submit()` returns None, discards it with the residual, and logs a warning |
| Its payload or buffer was discarded | The next update carries it, and declares its base version, unless it is nearly too stale |
| Refused as stale, or rejected for another reason | The update is dropped; `volary outcome` gives the reason |
| An admin has [rolled back](../docs/operations.md#rollback) | The next call discards the work and the residual, and loads the restored model. Your optimizer's state is not reset |
| The store is unreachable | The same bytes are retried until there is an outcome, also after a restart |
| The block ends | Unsubmitted work and the residual are saved, with their base version, for the next start |
| The process is killed | The outbox survives. Unsubmitted work and the residual are lost, and never counted twice |

Above 8M parameters, if the deltas between two calls exceed a quarter of the model's size, `synchronize()` moves the
work to the residual and loads the plain version.

The state directory has these files:

| File | Content | If it is lost |
|---|---|---|
| `record` | The newest signed head and acknowledgement, and the current and removed replicas | This trainer can no longer detect a store that lost data |
| `record.0`, `record.1` | Later heads and acknowledgements, until a clean exit | The same, for those |
| `outbox`, `update-ID` | The update that awaits its outcome, and its ID as a checksum | An unacknowledged update is lost. The sequence number recovers from the store |
| `model` | A checkpoint of the global model, or of a partial download | It is downloaded again |
| `deltas/` | Deltas since the checkpoint that took over 0.5 s to download | They are downloaded again |
| `history-1/` | Earlier versions of a large model | A rollback needs a download |
| `residual` | Unsent work, between a clean exit and the next start | That work is lost |
| `acknowledgements.jsonl` | Each signed acknowledgement, for `volary audit`. It grows by about 1 KB per update and may be rotated | Audit cannot check those updates |

## A dense model on a GPU

The goal is 2% of a 20 s work period at 50M parameters. The CUDA path reads each tensor through one page-locked buffer, which lets
float32 tensors use the sparse rebase, and it copies the [jump check's](sdk-jumps.md) samples without waiting for the device.
`tests/trainer/test_devices.py` runs on CUDA wherever it is available.

`python -m benchmarks.sdk_gpu --device cpu --batch-size 4 --step-count 1` measures the part that stays on the CPU, with a version every 12 s. Each cell is one run's median, on three cores that
also ran the store, while other programs used the memory's bandwidth. A pass over 200 MB then took 17 to 33 ms on one core, and a period has about 15.

| Change | Submit, ms | Lookahead | Rebase | Share of 20 s |
|---|---|---|---|---|
| Before, alternating with the last row | 272, 248, 253 | 99, 97, 101 | 41, 42, 38 | 2.20%, 2.07%, 2.08% |
| Each delta is decoded once, in the background, and elementwise passes use up to four threads | 247 | 108 | 25 | 1.99% |
| Checksums use them too | 204, 198, 254 | 72, 80, 81 | 25, 22, 30 | 1.58%, 1.57%, 1.92% |

Alone, three threads shorten an addition from 30 to 13 ms and a check for NaN from 17 to 8 ms. **Wrong guess:** that the CRC would scale too. It holds the GIL, so blocks are first reduced by a dot product with odd numbers,
which takes 14 instead of 29 ms. A plain sum would miss steps of equal size and opposite signs.

Loading the lookahead in `submit()` would save two checksums. It was dropped, because programs may rely on an exact version after a submit. The write to the parameters (54 ms) and the selection (46 ms) still use one core.
The benchmark's deltas used to grow with the machine's load, to several times the 1.5 MB of 12 s. They now have that size.

On an NVIDIA H200 with 16 Xeon cores and PyTorch 2.11, the CUDA path worked at its first run. One test failed on a warning of cuDNN, which any GRU in bfloat16 raises without the SDK too.
A step had 4,096 records. No run discarded work falsely, and each detected a loaded checkpoint.

| Parameters | Step, ms: without and with the SDK | Submit | Lookahead | Rebase | Share of 20 s |
|---|---|---|---|---|---|
| float32 with `autocast` | 6.83, 6.03; 5.33, 5.35; 5.36, 5.37 | 165, 139, 138 | 51, 45, 46 | 26, 24, 26 | 1.30%, 1.12%, 1.14% |
| bfloat16 | 4.94, 4.96 | 241 | 318 | 236 | **4.77%** |

The first run's steps were noisy. bfloat16 rounds every write, so its base cannot be recomputed from sparse deltas. Each rebase then makes six dense passes in main memory, besides three transfers.
Running those passes on four threads, and rounding on the device, was written but dropped: no GPU was free to measure it. Lightning, Hugging Face, `torch.compile`, CUDA graphs and NCCL have not run on a GPU for the same reason.

## Overhead with rule version 8

Three runs of `benchmarks.sdk_overhead` on three cores, at a load average of 77 on 32 cores: submit 0.194 to 0.198 s, lookahead 0.084 to 0.086 s, rebase 0.056 to 0.062 s, and 0.28 to 0.30 s of background CPU time.
The SDK adds 2.5 models of memory. The target of 0.3 s is missed by 0.04 s; the passes over 200 MB share the memory's bandwidth with the other programs, as above.

`volary train` held the sums of its embedding steps in a second table. It now holds only the changed rows. In five updates of 400 steps at 50M parameters, alternating three times, that added 35 instead of 217 MB,
took 1.94 to 2.19 instead of 2.03 to 2.29 s, and gave the same bytes.
