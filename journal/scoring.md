# Scoring in an authorization path

One record took 0.56 s through the command line, and the mean sigmoid of the score was 3 to 15 times the fraud rate.

## Calibration

The first guess was Platt scaling, since the training loss shifts the log odds by constants. It is the worst option:
the margin and the lowest score make the relation non-linear, so its error hardly falls with more data.

Expected calibration error in percent, over 8 bins and 200,000 new records, as the mean of 4 fits. The columns give the
holdout's record count, and each cell lists `clusters`, `rules`, `profiles` and `journeys` at seed 0.

| Method | 2,000 | 10,000 | 50,000 |
|---|---|---|---|
| Platt scaling | 0.56, 0.48, 0.50, 0.33 | 0.56, 0.39, 0.38, 0.31 | 0.55, 0.38, 0.34, 0.24 |
| Logistic spline with 3 knots | 0.40, 0.35, 0.29, 0.19 | 0.26, 0.15, 0.14, 0.13 | 0.19, 0.08, 0.08, 0.08 |
| Isotonic, interpolated | 0.45, 0.26, 0.41, 0.37 | 0.16, 0.16, 0.16, 0.22 | 0.09, 0.07, 0.08, 0.08 |

Isotonic regression was chosen. It matches the spline on large holdouts, is monotonic, and has no knots or penalty to
tune. The trial added half a fraud to every block, which raised the mean by up to 14% at 2,000 records. The final
version adjusts only the first and the last block.

The first version interpolated between the blocks' mean scores. A benchmark of the [holdout split](holdout-split.md) showed that it
predicted 1.6 times the frauds of its own calibration records. Where most scores are uninformative, one huge block lies beside a small one of
certain frauds, and the line between them raises half of the huge block. Each step is now a ramp over equally many records on both
sides, 40% of the smaller block. On generated scores, over 20 seeds (the 40% was not tuned):

| Scores, records | Predicted / actual frauds, before | After | Relative error of a probability, before | After |
|---|---|---|---|---|
| Mostly uninformative, 2,000 | 1.00 to 4.59 | 0.97 to 1.00 | 0.90 | 0.27 |
| The same, 20,000 | 0.95 to 3.67 | 0.99 to 1.00 | 0.33 | 0.08 |
| With a lowest score, 2,000 | 1.08 to 5.38 | 0.94 to 1.01 | 1.30 | 0.38 |
| Exactly logistic, 20,000 | 0.99 to 1.04 | 1.00 | 0.11 | 0.13 |

## One record

Column kernels cost about 0.7 ms for one text value, mostly to compile patterns. Category normalization therefore became
a Python function of one value, which files apply to their distinct values. Timestamps share their patterns and
arithmetic between both paths. Only formatted numbers still use the kernels. A record takes 0.12 ms, also at 50M
parameters.

## ONNX inputs

| Option | Outcome |
|---|---|
| Encoded features and embedding rows | Every caller would reimplement scaling, asinh and the hash |
| Strings | ONNX cannot read a string's bytes. A vocabulary would score unseen values differently from `volary score` |
| Unscaled numbers and 64-bit keys | Chosen. Only text needs code outside the graph |

The export runs onnxruntime on 1,000 generated records before it writes, so a model format that the graph builder does
not know fails instead of giving other scores. The largest difference on trained models was 3.1e-5.

## Results

`python benchmarks/scoring.py --generator NAME --seed 11` gave these figures with 1M parameters, on one core of a busy
AMD EPYC machine. The holdout has 28,000 records, and the rates are those of 150,000 new records of the same bank.

| Generator | Fraud rate | Mean sigmoid of the score | Mean probability | Expected calibration error |
|---|---|---|---|---|
| `clusters` | 2.13% | 6.74% | 2.18% | 0.11% |
| `rules` | 1.12% | 16.93% | 1.09% | 0.04% |
| `profiles` | 2.12% | 13.16% | 2.13% | 0.05% |
| `journeys` | 1.63% | 17.05% | 1.60% | 0.08% |

| One record from raw values | Median | p99 |
|---|---|---|
| `score_record` | 0.10 to 0.13 ms | 0.21 to 0.56 ms |
| `encode_records` and onnxruntime | 0.05 to 0.10 ms | 0.17 to 0.24 ms |

Each number that is passed as formatted text, such as `$1,234.50` or `NULL`, adds about 0.7 ms.
