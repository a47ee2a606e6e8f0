# Sweep on 50m-scaled.toml, seed 0, commit be85218 (local SGD rate 0.4 unless stated)

| Trial | Seed | Trainers | Holds target, s | First reaches it, s | Final AUPRC | Target | Updates/s | Cores |
|---|---|---|---|---|---|---|---|---|
| `appfl learning_rate=0.8 server_learning_rate=0.5 work_factor=3.0 max_work_seconds=1.0 max_cycle_seconds=12.0 buffer_size=4 is_compressed=true` | 0 | 19 | 95.9 | 76.8 | 0.643 | 0.638 | 5.89 | 1.3 |
| `appfl learning_rate=0.8 server_learning_rate=0.5 work_factor=3.0 max_work_seconds=1.0 max_trainers_per_bank=1 buffer_size=4 is_compressed=true` | 0 | 10 | >100 | >100 | 0.598 | 0.638 | 3.32 | 0.7 |
| `appfl learning_rate=0.8 server_learning_rate=0.5 work_factor=8.0 max_work_seconds=4.0 max_cycle_seconds=12.0 buffer_size=4 is_compressed=true` | 0 | 18 | 90.4 | 80.8 | 0.640 | 0.638 | 4.20 | 1.2 |
| `appfl learning_rate=0.8 server_learning_rate=0.5 work_factor=8.0 max_work_seconds=4.0 max_trainers_per_bank=1 buffer_size=4 is_compressed=true` | 0 | 10 | >100 | >100 | 0.601 | 0.638 | 1.77 | 0.5 |
| `appfl learning_rate=0.8 server_learning_rate=1.0 work_factor=3.0 max_work_seconds=1.0 max_cycle_seconds=12.0 buffer_size=8 is_compressed=true` | 0 | 19 | 66.9 | 59.9 | 0.658 | 0.638 | 5.93 | 1.3 |
| `appfl learning_rate=0.8 server_learning_rate=1.0 work_factor=3.0 max_work_seconds=1.0 max_trainers_per_bank=1 buffer_size=8 is_compressed=true` | 0 | 10 | >100 | >100 | 0.614 | 0.638 | 3.30 | 0.7 |
| `appfl learning_rate=0.8 server_learning_rate=1.0 work_factor=8.0 max_work_seconds=4.0 max_cycle_seconds=12.0 buffer_size=8 is_compressed=true` | 0 | 18 | 68.1 | 58.5 | 0.658 | 0.638 | 4.16 | 1.1 |
| `appfl learning_rate=0.8 server_learning_rate=1.0 work_factor=8.0 max_work_seconds=4.0 max_trainers_per_bank=1 buffer_size=8 is_compressed=true` | 0 | 10 | >100 | >100 | 0.612 | 0.638 | 1.77 | 0.5 |
| `appfl learning_rate=0.8 server_learning_rate=2.0 work_factor=3.0 max_work_seconds=1.0 max_cycle_seconds=12.0 buffer_size=8 is_compressed=true` | 0 | 19 | >100 | 39.6 | 0.633 | 0.638 | 5.84 | 1.3 |
| `appfl learning_rate=0.8 server_learning_rate=2.0 work_factor=3.0 max_work_seconds=1.0 max_trainers_per_bank=1 buffer_size=8 is_compressed=true` | 0 | 10 | 88.1 | 51.8 | 0.650 | 0.638 | 3.30 | 0.7 |
| `appfl learning_rate=0.8 server_learning_rate=2.0 work_factor=8.0 max_work_seconds=4.0 max_cycle_seconds=12.0 buffer_size=8 is_compressed=true` | 0 | 18 | >100 | >100 | 0.506 | 0.638 | 4.18 | 1.1 |
| `appfl learning_rate=0.8 server_learning_rate=2.0 work_factor=8.0 max_work_seconds=4.0 max_trainers_per_bank=1 buffer_size=8 is_compressed=true` | 0 | 10 | 84.9 | 57.7 | 0.648 | 0.638 | 1.77 | 0.5 |
| `appfl server_learning_rate=0.5 work_factor=2.0 max_work_seconds=1.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 buffer_size=3 is_compressed=true` | 0 | 6 | >100 | >100 | 0.570 | 0.638 | 3.59 | 0.7 |
| `appfl server_learning_rate=0.5 work_factor=2.0 max_work_seconds=1.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 buffer_size=6 is_compressed=true` | 0 | 6 | >100 | >100 | 0.550 | 0.638 | 3.62 | 0.6 |
| `appfl server_learning_rate=0.5 work_factor=6.0 max_work_seconds=3.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 buffer_size=3 is_compressed=true` | 0 | 6 | >100 | >100 | 0.571 | 0.638 | 1.98 | 0.5 |
| `appfl server_learning_rate=0.5 work_factor=6.0 max_work_seconds=3.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 buffer_size=6 is_compressed=true` | 0 | 6 | >100 | >100 | 0.547 | 0.638 | 1.99 | 0.5 |
| `appfl server_learning_rate=1.0 work_factor=2.0 max_work_seconds=1.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 buffer_size=3 is_compressed=true` | 0 | 6 | >100 | >100 | 0.586 | 0.638 | 3.56 | 0.7 |
| `appfl server_learning_rate=1.0 work_factor=2.0 max_work_seconds=1.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 buffer_size=6 is_compressed=true` | 0 | 6 | >100 | >100 | 0.579 | 0.638 | 3.62 | 0.6 |
| `appfl server_learning_rate=1.0 work_factor=6.0 max_work_seconds=3.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 buffer_size=3 is_compressed=true` | 0 | 6 | >100 | >100 | 0.596 | 0.638 | 1.98 | 0.6 |
| `appfl server_learning_rate=1.0 work_factor=6.0 max_work_seconds=3.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 buffer_size=6 is_compressed=true` | 0 | 6 | >100 | >100 | 0.581 | 0.638 | 1.99 | 0.5 |
| `flower learning_rate=0.8 server_learning_rate=1.0 work_factor=20.0 max_work_seconds=1.0 max_cycle_seconds=7.0 max_trainers_per_bank=1 server_momentum=0.8` | 0 | 5 | >100 | >100 | 0.569 | 0.638 | 0.77 | 0.4 |
| `flower learning_rate=0.8 server_learning_rate=1.0 work_factor=20.0 max_work_seconds=2.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 server_momentum=0.8` | 0 | 5 | >100 | >100 | 0.556 | 0.638 | 0.67 | 0.4 |
| `flower learning_rate=0.8 server_learning_rate=1.0 work_factor=20.0 max_work_seconds=3.0 max_cycle_seconds=14.0 max_trainers_per_bank=1 server_momentum=0.8` | 0 | 6 | >100 | >100 | 0.547 | 0.638 | 0.44 | 0.4 |
| `flower learning_rate=0.8 server_learning_rate=1.5 work_factor=20.0 max_work_seconds=1.0 max_cycle_seconds=7.0 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 5 | >100 | >100 | 0.587 | 0.638 | 0.77 | 0.4 |
| `flower learning_rate=0.8 server_learning_rate=1.5 work_factor=20.0 max_work_seconds=2.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 5 | >100 | >100 | 0.589 | 0.638 | 0.67 | 0.4 |
| `flower learning_rate=0.8 server_learning_rate=1.5 work_factor=20.0 max_work_seconds=3.0 max_cycle_seconds=14.0 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 6 | >100 | >100 | 0.585 | 0.638 | 0.44 | 0.4 |
| `flower learning_rate=0.8 server_learning_rate=2.5 work_factor=20.0 max_work_seconds=1.0 max_cycle_seconds=7.0 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 5 | >100 | >100 | 0.520 | 0.638 | 0.77 | 0.4 |
| `flower learning_rate=0.8 server_learning_rate=2.5 work_factor=20.0 max_work_seconds=2.0 max_cycle_seconds=8.0 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 5 | >100 | >100 | 0.464 | 0.638 | 0.67 | 0.4 |
| `flower learning_rate=0.8 server_learning_rate=2.5 work_factor=20.0 max_work_seconds=3.0 max_cycle_seconds=14.0 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 6 | >100 | >100 | 0.443 | 0.638 | 0.44 | 0.4 |
| `flower server_learning_rate=1.0 work_factor=3.0 max_work_seconds=0.9 max_cycle_seconds=2.15 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 3 | >100 | >100 | 0.454 | 0.638 | 1.36 | 0.4 |
| `flower server_learning_rate=1.0 work_factor=3.0 max_work_seconds=0.9 max_cycle_seconds=2.15 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 3 | >100 | >100 | 0.463 | 0.638 | 1.35 | 0.3 |
| `flower server_learning_rate=1.0 work_factor=3.0 max_work_seconds=0.9 max_cycle_seconds=3.4 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 4 | >100 | >100 | 0.493 | 0.638 | 1.16 | 0.4 |
| `flower server_learning_rate=1.0 work_factor=3.0 max_work_seconds=0.9 max_cycle_seconds=3.4 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 4 | >100 | >100 | 0.514 | 0.638 | 1.17 | 0.4 |
| `flower server_learning_rate=1.0 work_factor=8.0 max_work_seconds=2.4 max_cycle_seconds=3.65 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 3 | >100 | >100 | 0.450 | 0.638 | 0.87 | 0.3 |
| `flower server_learning_rate=1.0 work_factor=8.0 max_work_seconds=2.4 max_cycle_seconds=3.65 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 3 | >100 | >100 | 0.463 | 0.638 | 0.87 | 0.3 |
| `flower server_learning_rate=1.0 work_factor=8.0 max_work_seconds=2.4 max_cycle_seconds=4.9 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 4 | >100 | >100 | 0.491 | 0.638 | 0.89 | 0.4 |
| `flower server_learning_rate=1.0 work_factor=8.0 max_work_seconds=2.4 max_cycle_seconds=4.9 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 4 | >100 | >100 | 0.513 | 0.638 | 0.88 | 0.4 |
| `flower server_learning_rate=2.0 work_factor=3.0 max_work_seconds=0.9 max_cycle_seconds=2.15 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 3 | >100 | >100 | 0.470 | 0.638 | 1.35 | 0.4 |
| `flower server_learning_rate=2.0 work_factor=3.0 max_work_seconds=0.9 max_cycle_seconds=2.15 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 3 | >100 | >100 | 0.467 | 0.638 | 1.35 | 0.3 |
| `flower server_learning_rate=2.0 work_factor=3.0 max_work_seconds=0.9 max_cycle_seconds=3.4 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 4 | >100 | >100 | 0.513 | 0.638 | 1.14 | 0.4 |
| `flower server_learning_rate=2.0 work_factor=3.0 max_work_seconds=0.9 max_cycle_seconds=3.4 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 4 | >100 | >100 | 0.528 | 0.638 | 1.16 | 0.3 |
| `flower server_learning_rate=2.0 work_factor=8.0 max_work_seconds=2.4 max_cycle_seconds=3.65 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 3 | >100 | >100 | 0.464 | 0.638 | 0.87 | 0.3 |
| `flower server_learning_rate=2.0 work_factor=8.0 max_work_seconds=2.4 max_cycle_seconds=3.65 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 3 | >100 | >100 | 0.468 | 0.638 | 0.87 | 0.2 |
| `flower server_learning_rate=2.0 work_factor=8.0 max_work_seconds=2.4 max_cycle_seconds=4.9 max_trainers_per_bank=1 server_momentum=0.0` | 0 | 4 | >100 | >100 | 0.510 | 0.638 | 0.89 | 0.3 |
| `flower server_learning_rate=2.0 work_factor=8.0 max_work_seconds=2.4 max_cycle_seconds=4.9 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 4 | >100 | >100 | 0.527 | 0.638 | 0.88 | 0.3 |
