"""Print how fast each bank caught up after its partition, in a finished run of scenarios/returning_banks.toml.

python -m benchmarks.faults.catch_up RUN_DIRECTORY --link-mbps 2
"""

import argparse
import json
import math
from pathlib import Path

from volary.protocol.roster import get_bank


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def measure_catch_up(history, chain, bank, end_time):
    """Return the bytes that the bank's last trainer missed, and its seconds until it had them, and was current."""

    def get_head_version(time):
        return max(entry["version"] for entry in chain if entry["time"] <= time)

    def find_seconds(events, get_required_version):
        times = (e["time"] for e in events if e["time"] > end_time and e["version"] >= get_required_version(e["time"]))
        return next(times, math.inf) - end_time

    events_by_trainer = {}
    for event in history:
        if event["event"] == "applied" and get_bank(event["reader"]) == bank:
            events_by_trainer.setdefault(event["reader"], []).append(event)
    all_events, head_version = events_by_trainer.values(), get_head_version(end_time)
    held_version = min([e["version"] for e in events if e["time"] <= end_time][-1] for events in all_events)
    return (
        sum(entry["delta_size"] for entry in chain[held_version + 1 : head_version + 1]),
        max(find_seconds(events, lambda _: head_version) for events in all_events),
        max(find_seconds(events, lambda time: get_head_version(time) - 1) for events in all_events),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--link-mbps", type=float, default=2)
    arguments = parser.parse_args()
    history, chain = (read_lines(arguments.directory / name) for name in ("history.jsonl", "chain.jsonl"))
    for event in history:
        if event["event"] == "fault_end" and event["kind"] == "partition":
            bank = get_bank(event["target"])
            missed_size, seconds, current_seconds = measure_catch_up(history, chain, bank, event["time"])
            transfer_seconds = 8 * missed_size / (arguments.link_mbps * 1e6)
            print(
                f"{bank} missed {missed_size / 1e6:.1f} MB, which take {transfer_seconds:.0f} s. It had them after "
                f"{seconds:.0f} s ({seconds / transfer_seconds:.2f}x), and was within one version of the head after "
                f"{current_seconds:.0f} s."
            )


if __name__ == "__main__":
    main()
