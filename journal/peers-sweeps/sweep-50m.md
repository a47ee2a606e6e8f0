# Sweep on 50m.toml, seed 0, commit be85218 (local SGD rate 0.4 unless stated)

| Trial | Seed | Trainers | Holds target, s | First reaches it, s | Final AUPRC | Target | Updates/s | Cores |
|---|---|---|---|---|---|---|---|---|
| `appfl duration_seconds=600.0 learning_rate=0.6 server_learning_rate=1.0 work_factor=4.0 max_work_seconds=15.0 max_cycle_seconds=250.0 max_trainers_per_bank=1 buffer_size=5 is_compressed=true` | 0 | 8 | >600 | >600 | 0.618 | 0.659 | 0.23 | 2.3 |
| `appfl duration_seconds=600.0 learning_rate=0.8 server_learning_rate=1.0 work_factor=6.0 max_work_seconds=15.0 max_trainers_per_bank=1 buffer_size=4 is_compressed=true` | 0 | 10 | >600 | 555.8 | 0.645 | 0.659 | 0.21 | 1.5 |
| `appfl duration_seconds=600.0 learning_rate=0.8 server_learning_rate=2.0 work_factor=3.0 max_work_seconds=10.0 max_trainers_per_bank=1 buffer_size=8 is_compressed=true` | 0 | 10 | >600 | 506.5 | 0.643 | 0.659 | 0.29 | 1.7 |
| `appfl duration_seconds=600.0 learning_rate=1.0 server_learning_rate=0.8 work_factor=3.0 max_work_seconds=10.0 max_cycle_seconds=220.0 max_trainers_per_bank=2 buffer_size=6 staleness_exponent=0.25 is_compressed=true` | 0 | 15 | 474.7 | 474.7 | 0.674 | 0.659 | 0.39 | 2.3 |
| `appfl duration_seconds=600.0 learning_rate=1.0 server_learning_rate=1.3 work_factor=4.0 max_work_seconds=12.0 max_cycle_seconds=120.0 buffer_size=8 is_compressed=true` | 0 | 19 | 554.5 | 554.5 | 0.664 | 0.659 | 0.45 | 2.7 |
| `flower attack=sign_flip duration_seconds=600.0 learning_rate=1.0 server_learning_rate=1.5 work_factor=20.0 max_work_seconds=15.0 max_cycle_seconds=70.0 max_trainers_per_bank=1 server_momentum=0.5 rule=multi_krum byzantine_share=0.2` | 0 | 5 | >600 | >600 | 0.572 | 0.659 | 0.06 | 0.9 |
| `flower duration_seconds=600.0 learning_rate=1.0 server_learning_rate=1.5 work_factor=20.0 max_work_seconds=15.0 max_cycle_seconds=70.0 max_trainers_per_bank=1 server_momentum=0.5` | 0 | 5 | >600 | >600 | 0.591 | 0.659 | 0.06 | 0.8 |
