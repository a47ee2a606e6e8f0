# The best version could rest on its f most favourable reports

- **Found by** the [independent search for attacks](../independent-search.md) (a model), which also measured this remedy: it repaired 2 of 6 runs with liars
  and 3 of 4 with silent attackers, and cost up to 2.6 points in the best version. It was not measured again.
- **Fix.** A new best must be within 0.5 points of the previous one without its f most favourable reports.
- **Still open.** Harm to f trainers or fewer looks like lying, and a shift of scores between banks changes no holdout's AUPRC.
- **Test.** `test_best_version_does_not_rest_on_its_most_favourable_reports`.
