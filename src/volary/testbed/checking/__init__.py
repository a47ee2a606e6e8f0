"""The history of a run, which `volary.testbed.checker` checks against the promises."""
