"""Fastest-clients selection. It knows every link rate and work period, which a real server would have to estimate."""

import math

_BITS_PER_PARAMETER = 32


def compute_work_seconds(trial, work_period_seconds):
    return min(trial.work_factor * work_period_seconds, trial.max_work_seconds or math.inf)


def select_trainers(trial, plans, topology, parameter_count):
    """Take each bank's fastest trainers for as long as they share its link within `trial.max_cycle_seconds`."""
    is_upload_dense = not getattr(trial, "is_compressed", False)
    cycle_megabits = (1 + is_upload_dense) * _BITS_PER_PARAMETER * parameter_count / 1e6
    selected_ids = []
    for bank, trainer_ids in topology.trainers_by_bank.items():
        transfer_seconds = cycle_megabits / (topology.link_rates[bank] or math.inf)
        by_period = sorted(trainer_ids, key=lambda trainer_id: plans[trainer_id].work_period_seconds)
        for count, trainer_id in enumerate(by_period[: trial.max_trainers_per_bank], 1):
            work_seconds = compute_work_seconds(trial, plans[trainer_id].work_period_seconds)
            if work_seconds + count * transfer_seconds <= (trial.max_cycle_seconds or math.inf):
                selected_ids.append(trainer_id)
    return selected_ids
