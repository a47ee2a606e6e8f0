# The weight decay shrank an old export that started another chain

**Found by** the model that wrote the [fix for upgraded consortia](upgrade-shrinks-old-weights.md), as a limit of that fix.

**Symptom.** The decay applied to an export that 0.6.0 had trained for long, if it started a new consortium, a successor of one that began with 0.7.0, or a successor
that 0.6.0 created but never trained. In an upgraded consortium, that decay had lowered recall on one bank's own category from 82% to 5%.

**Cause.** The seal of version 1 dates the chain, but the weights of version 0 can be older.

**Fix.** The decay needs evidence that the training began under rule version 7.

- Without a rule version in `chain_id`, the seal of version 1 counts only if version 0 is untrained. The trainer generates the weights from the specification's seed, and
  compares their hashes with the genesis, so it downloads no parameters. NumPy 2.0.1 and 2.4.6 gave equal hashes.
- `create-successor` passes on the rule version only if the export's `hash` is that of a manifest of the predecessor.

The training of a consortium from `--schema` is unchanged.

**Measurement.** Six real trainers of 0.6.0 trained two models, for 617 and 849 versions. Each export started two new consortia per release. Gain at version 20:

| Gain of the export | Without the fix | With the fix | Release 0.6.0 |
|---|---|---|---|
| 6,025 | 1,194, 1,199 | 5,647, 5,591 | 5,235, 4,872 |
| 9,000 | 1,173, 1,204 | 8,118, 8,196 | 7,673, 7,758 |

Neither export had learned the single bank's category in that data, so these runs show the shrinking, and not the fall of recall.

**Not adopted.** A threshold on the gain of version 0. Models with the decay settle at 1,700 to 2,600, above its limit, and old models pass through the same range.
Each start of a trainer would also download a part of version 0.

**Cost.** An export that 0.7.0 trained also has no decay once it starts a new consortium, or a successor of another chain than its own. It is then regularized as in 0.6.0.
The decay was worth 0.8 to 7.6 points of final AUPRC in [long simulations](upgrade-shrinks-old-weights.md) of small honest consortia.

**Tests.** `tests/operations/test_lineage.py` has all three routes.
