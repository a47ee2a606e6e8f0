"""The history of a run, which `volary.testbed.checking.checker` checks against the promises."""
