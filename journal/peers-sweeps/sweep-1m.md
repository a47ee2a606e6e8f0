# Sweep on 1m.toml, seed 0, commit be85218 (local SGD rate 0.4 unless stated)

| Trial | Seed | Trainers | Holds target, s | First reaches it, s | Final AUPRC | Target | Updates/s | Cores |
|---|---|---|---|---|---|---|---|---|
| `appfl attack=sign_flip duration_seconds=130.0 learning_rate=0.4 server_learning_rate=0.5 buffer_size=24 is_compressed=true` | 0 | 60 | >130 | >130 | 0.011 | 0.647 | 12.40 | 1.8 |
| `appfl attack=sign_flip duration_seconds=130.0 learning_rate=0.8 buffer_size=12 is_compressed=true` | 0 | 60 | >130 | >130 | 0.011 | 0.647 | 12.53 | 1.8 |
| `appfl duration_seconds=120.0 buffer_size=12` | 0 | 60 | >120 | >120 | 0.614 | 0.647 | 10.46 | 2.5 |
| `appfl duration_seconds=120.0 learning_rate=0.4 server_learning_rate=0.5 buffer_size=12 is_compressed=true` | 0 | 60 | >120 | >120 | 0.552 | 0.647 | 11.99 | 2.0 |
| `appfl duration_seconds=120.0 learning_rate=0.4 server_learning_rate=0.5 buffer_size=24 is_compressed=true` | 0 | 60 | >120 | >120 | 0.497 | 0.647 | 12.08 | 2.0 |
| `appfl duration_seconds=120.0 learning_rate=0.4 server_learning_rate=0.5 buffer_size=6 is_compressed=true` | 0 | 60 | >120 | >120 | 0.608 | 0.647 | 11.99 | 1.9 |
| `appfl duration_seconds=120.0 learning_rate=0.4 server_learning_rate=1.0 buffer_size=12 is_compressed=true` | 0 | 60 | 114.6 | 91.9 | 0.652 | 0.647 | 12.13 | 1.9 |
| `appfl duration_seconds=120.0 learning_rate=0.4 server_learning_rate=1.0 buffer_size=24 is_compressed=true` | 0 | 60 | >120 | >120 | 0.586 | 0.647 | 12.04 | 2.0 |
| `appfl duration_seconds=120.0 learning_rate=0.4 server_learning_rate=1.0 buffer_size=6 is_compressed=true` | 0 | 60 | >120 | 92.1 | 0.542 | 0.647 | 12.05 | 1.9 |
| `appfl duration_seconds=120.0 learning_rate=0.4 server_learning_rate=2.0 buffer_size=12 is_compressed=true` | 0 | 60 | >120 | >120 | 0.446 | 0.647 | 11.93 | 2.0 |
| `appfl duration_seconds=120.0 learning_rate=0.4 server_learning_rate=2.0 buffer_size=24 is_compressed=true` | 0 | 60 | >120 | >120 | 0.486 | 0.647 | 11.77 | 2.1 |
| `appfl duration_seconds=120.0 learning_rate=0.4 server_learning_rate=2.0 buffer_size=6 is_compressed=true` | 0 | 60 | >120 | >120 | 0.371 | 0.647 | 11.87 | 2.1 |
| `appfl duration_seconds=120.0 learning_rate=0.8 server_learning_rate=0.5 buffer_size=12 is_compressed=true` | 0 | 60 | >120 | >120 | 0.595 | 0.647 | 12.14 | 2.0 |
| `appfl duration_seconds=120.0 learning_rate=0.8 server_learning_rate=0.5 buffer_size=24 is_compressed=true` | 0 | 60 | >120 | >120 | 0.527 | 0.647 | 12.20 | 1.8 |
| `appfl duration_seconds=120.0 learning_rate=0.8 server_learning_rate=0.5 buffer_size=6 is_compressed=true` | 0 | 60 | 113.0 | 101.8 | 0.648 | 0.647 | 12.17 | 1.8 |
| `appfl duration_seconds=120.0 learning_rate=0.8 server_learning_rate=1.0 buffer_size=12 is_compressed=true` | 0 | 60 | 83.3 | 75.5 | 0.685 | 0.647 | 12.08 | 2.2 |
| `appfl duration_seconds=120.0 learning_rate=0.8 server_learning_rate=1.0 buffer_size=24 is_compressed=true` | 0 | 60 | 116.8 | 116.8 | 0.631 | 0.647 | 12.04 | 2.0 |
| `appfl duration_seconds=120.0 learning_rate=0.8 server_learning_rate=1.0 buffer_size=6 is_compressed=true` | 0 | 60 | 118.3 | 50.7 | 0.612 | 0.647 | 12.06 | 2.0 |
| `appfl duration_seconds=120.0 learning_rate=0.8 server_learning_rate=2.0 buffer_size=12 is_compressed=true` | 0 | 60 | >120 | >120 | 0.454 | 0.647 | 12.20 | 1.8 |
| `appfl duration_seconds=120.0 learning_rate=0.8 server_learning_rate=2.0 buffer_size=24 is_compressed=true` | 0 | 60 | >120 | 94.6 | 0.605 | 0.647 | 11.87 | 2.0 |
| `appfl duration_seconds=120.0 learning_rate=0.8 server_learning_rate=2.0 buffer_size=6 is_compressed=true` | 0 | 60 | >120 | >120 | 0.398 | 0.647 | 12.14 | 1.9 |
| `appfl duration_seconds=120.0 max_cycle_seconds=10.0 buffer_size=12 is_compressed=true` | 0 | 36 | >120 | 100.4 | 0.648 | 0.647 | 11.27 | 1.4 |
| `appfl duration_seconds=120.0 server_learning_rate=2.0 buffer_size=12 staleness_exponent=1.0 is_compressed=true` | 0 | 60 | 118.3 | 97.7 | 0.650 | 0.647 | 12.13 | 1.7 |
| `appfl duration_seconds=120.0 work_factor=2.0 buffer_size=12 is_compressed=true` | 0 | 60 | 113.2 | 113.2 | 0.643 | 0.647 | 6.83 | 1.4 |
| `appfl duration_seconds=130.0 learning_rate=1.0 max_trainers_per_bank=2 buffer_size=12 is_compressed=true` | 0 | 40 | 79.3 | 69.4 | 0.710 | 0.647 | 8.52 | 1.3 |
| `appfl duration_seconds=130.0 learning_rate=1.0 max_work_seconds=1.5 buffer_size=12 is_compressed=true` | 0 | 60 | 102.9 | 92.5 | 0.679 | 0.647 | 17.40 | 2.3 |
| `appfl duration_seconds=130.0 learning_rate=1.0 max_work_seconds=3.0 buffer_size=12 is_compressed=true` | 0 | 60 | 92.8 | 80.4 | 0.705 | 0.647 | 13.51 | 2.1 |
| `appfl duration_seconds=130.0 learning_rate=1.0 server_learning_rate=0.6 buffer_size=12 staleness_exponent=0.0 is_compressed=true` | 0 | 60 | 102.4 | 61.7 | 0.726 | 0.647 | 11.97 | 1.9 |
| `appfl duration_seconds=130.0 learning_rate=1.0 server_learning_rate=0.8 buffer_size=12 staleness_exponent=0.25 is_compressed=true` | 0 | 60 | 73.8 | 60.9 | 0.717 | 0.647 | 11.93 | 1.8 |
| `appfl duration_seconds=130.0 learning_rate=1.0 server_learning_rate=1.3 max_work_seconds=3.0 max_trainers_per_bank=2 buffer_size=12 is_compressed=true` | 0 | 40 | 107.0 | 64.7 | 0.718 | 0.647 | 9.67 | 1.6 |
| `appfl duration_seconds=130.0 learning_rate=1.0 server_learning_rate=1.4 max_work_seconds=1.5 buffer_size=12 is_compressed=true` | 0 | 60 | 114.2 | 73.6 | 0.702 | 0.647 | 18.23 | 2.4 |
| `appfl duration_seconds=130.0 learning_rate=1.0 work_factor=1.5 buffer_size=12 is_compressed=true` | 0 | 60 | 79.1 | 69.3 | 0.708 | 0.647 | 8.81 | 1.5 |
| `appfl duration_seconds=130.0 learning_rate=1.2 server_learning_rate=0.5 buffer_size=6 is_compressed=true` | 0 | 60 | 105.6 | 86.8 | 0.675 | 0.647 | 11.48 | 1.9 |
| `appfl duration_seconds=130.0 learning_rate=1.2 server_learning_rate=0.7 buffer_size=12 is_compressed=true` | 0 | 60 | 92.2 | 86.4 | 0.681 | 0.647 | 11.87 | 1.8 |
| `appfl duration_seconds=130.0 learning_rate=1.2 server_learning_rate=1.0 buffer_size=12 is_compressed=true` | 0 | 60 | 91.9 | 68.9 | 0.706 | 0.647 | 11.76 | 1.9 |
| `appfl duration_seconds=130.0 learning_rate=1.2 server_learning_rate=1.3 buffer_size=16 is_compressed=true` | 0 | 60 | 73.4 | 59.2 | 0.711 | 0.647 | 11.98 | 1.7 |
| `appfl duration_seconds=130.0 learning_rate=1.2 server_learning_rate=1.3 buffer_size=16 staleness_exponent=0.5 is_compressed=true` | 0 | 60 | 84.3 | 59.1 | 0.712 | 0.647 | 12.05 | 1.8 |
| `appfl duration_seconds=130.0 learning_rate=1.2 server_learning_rate=1.5 buffer_size=24 is_compressed=true` | 0 | 60 | 103.0 | 67.0 | 0.712 | 0.647 | 12.03 | 1.8 |
| `appfl duration_seconds=130.0 learning_rate=1.4 server_learning_rate=0.6 buffer_size=12 staleness_exponent=0.0 is_compressed=true` | 0 | 60 | 71.9 | 48.6 | 0.738 | 0.647 | 11.85 | 1.9 |
| `appfl duration_seconds=130.0 learning_rate=1.4 server_learning_rate=0.9 buffer_size=16 staleness_exponent=0.0 is_compressed=true` | 0 | 60 | 128.9 | 50.1 | 0.702 | 0.647 | 11.97 | 1.9 |
| `appfl duration_seconds=130.0 learning_rate=1.4 server_learning_rate=1.1 buffer_size=16 staleness_exponent=0.25 is_compressed=true` | 0 | 60 | 127.1 | 51.1 | 0.699 | 0.647 | 11.98 | 1.9 |
| `appfl duration_seconds=130.0 learning_rate=1.4 server_learning_rate=1.2 buffer_size=24 staleness_exponent=0.0 is_compressed=true` | 0 | 60 | 122.8 | 63.0 | 0.672 | 0.647 | 12.01 | 1.8 |
| `appfl duration_seconds=130.0 learning_rate=1.8 server_learning_rate=0.5 buffer_size=6 is_compressed=true` | 0 | 60 | 87.3 | 77.6 | 0.697 | 0.647 | 11.74 | 1.9 |
| `appfl duration_seconds=130.0 learning_rate=1.8 server_learning_rate=0.7 buffer_size=12 is_compressed=true` | 0 | 60 | 83.5 | 74.5 | 0.696 | 0.647 | 11.98 | 1.7 |
| `appfl duration_seconds=130.0 learning_rate=1.8 server_learning_rate=1.0 buffer_size=12 is_compressed=true` | 0 | 60 | 72.6 | 62.9 | 0.715 | 0.647 | 12.01 | 1.8 |
| `appfl duration_seconds=130.0 learning_rate=1.8 server_learning_rate=1.3 buffer_size=16 is_compressed=true` | 0 | 60 | 74.7 | 50.5 | 0.716 | 0.647 | 11.79 | 1.8 |
| `appfl duration_seconds=130.0 learning_rate=1.8 server_learning_rate=1.5 buffer_size=24 is_compressed=true` | 0 | 60 | 78.3 | 52.0 | 0.712 | 0.647 | 11.90 | 1.7 |
| `flower attack=sign_flip duration_seconds=130.0 learning_rate=1.0 server_learning_rate=1.5 max_work_seconds=2.0 max_cycle_seconds=3.5 server_momentum=0.7` | 0 | 24 | >130 | >130 | 0.012 | 0.647 | 6.28 | 1.0 |
| `flower attack=sign_flip duration_seconds=130.0 learning_rate=1.0 server_learning_rate=1.5 max_work_seconds=2.0 max_cycle_seconds=3.5 server_momentum=0.7 rule=median byzantine_share=0.2` | 0 | 24 | >130 | >130 | 0.351 | 0.647 | 5.38 | 1.0 |
| `flower attack=sign_flip duration_seconds=130.0 learning_rate=1.0 server_learning_rate=1.5 max_work_seconds=2.0 max_cycle_seconds=3.5 server_momentum=0.7 rule=multi_krum byzantine_share=0.15` | 0 | 24 | >130 | >130 | 0.625 | 0.647 | 5.50 | 1.1 |
| `flower attack=sign_flip duration_seconds=130.0 learning_rate=1.0 server_learning_rate=1.5 max_work_seconds=2.0 max_cycle_seconds=3.5 server_momentum=0.7 rule=multi_krum byzantine_share=0.25` | 0 | 24 | >130 | >130 | 0.542 | 0.647 | 5.49 | 1.1 |
| `flower attack=sign_flip duration_seconds=130.0 learning_rate=1.0 server_learning_rate=1.5 max_work_seconds=2.0 max_cycle_seconds=3.5 server_momentum=0.7 rule=trimmed_mean byzantine_share=0.15` | 0 | 24 | >130 | >130 | 0.203 | 0.647 | 5.28 | 1.1 |
| `flower attack=sign_flip duration_seconds=130.0 learning_rate=1.0 server_learning_rate=2.5 max_work_seconds=2.0 max_cycle_seconds=3.5 server_momentum=0.7 rule=median byzantine_share=0.2` | 0 | 24 | >130 | >130 | 0.358 | 0.647 | 5.40 | 1.0 |
| `flower attack=sign_flip duration_seconds=130.0 learning_rate=1.0 server_learning_rate=2.5 max_work_seconds=2.0 max_cycle_seconds=3.5 server_momentum=0.7 rule=multi_krum byzantine_share=0.15` | 0 | 24 | >130 | 93.6 | 0.634 | 0.647 | 5.42 | 1.0 |
| `flower attack=sign_flip duration_seconds=130.0 learning_rate=1.0 server_learning_rate=2.5 max_work_seconds=2.0 max_cycle_seconds=3.5 server_momentum=0.7 rule=multi_krum byzantine_share=0.25` | 0 | 24 | >130 | >130 | 0.550 | 0.647 | 5.35 | 1.0 |
| `flower attack=sign_flip duration_seconds=130.0 learning_rate=1.0 server_learning_rate=2.5 max_work_seconds=2.0 max_cycle_seconds=3.5 server_momentum=0.7 rule=trimmed_mean byzantine_share=0.15` | 0 | 24 | >130 | >130 | 0.216 | 0.647 | 5.32 | 1.0 |
| `flower attack=sign_flip duration_seconds=150.0 learning_rate=1.0 server_learning_rate=2.5 max_work_seconds=2.0 max_cycle_seconds=4.2 server_momentum=0.7 rule=multi_krum byzantine_share=0.15` | 0 | 27 | >150 | >150 | 0.622 | 0.647 | 5.31 | 1.2 |
| `flower attack=sign_flip duration_seconds=150.0 learning_rate=1.4 server_learning_rate=1.5 max_work_seconds=2.0 max_cycle_seconds=4.2 server_momentum=0.7 rule=multi_krum byzantine_share=0.15` | 0 | 27 | >150 | >150 | 0.620 | 0.647 | 5.30 | 1.2 |
| `flower attack=sign_flip duration_seconds=150.0 learning_rate=1.4 server_learning_rate=2.0 max_work_seconds=2.0 max_cycle_seconds=4.2 server_momentum=0.7 rule=multi_krum byzantine_share=0.12` | 0 | 27 | 149.6 | 83.4 | 0.647 | 0.647 | 5.19 | 1.2 |
| `flower attack=sign_flip duration_seconds=150.0 learning_rate=1.4 server_learning_rate=2.0 max_work_seconds=2.0 max_cycle_seconds=4.2 server_momentum=0.7 rule=multi_krum byzantine_share=0.15` | 0 | 27 | 149.3 | 97.5 | 0.654 | 0.647 | 5.16 | 1.2 |
| `flower attack=sign_flip duration_seconds=150.0 learning_rate=1.4 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=6.0 server_momentum=0.7 rule=multi_krum byzantine_share=0.12` | 0 | 31 | 88.3 | 88.3 | 0.703 | 0.647 | 4.11 | 1.3 |
| `flower attack=sign_flip duration_seconds=150.0 learning_rate=1.4 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=6.0 server_momentum=0.7 rule=multi_krum byzantine_share=0.15` | 0 | 31 | 83.4 | 83.4 | 0.691 | 0.647 | 4.19 | 1.1 |
| `flower duration_seconds=120.0` | 0 | 60 | >120 | >120 | 0.155 | 0.647 | 0.00 | 1.0 |
| `flower duration_seconds=120.0 learning_rate=0.4 server_learning_rate=1.0 max_work_seconds=3.0 max_cycle_seconds=4.2` | 0 | 25 | >120 | >120 | 0.486 | 0.647 | 5.63 | 1.1 |
| `flower duration_seconds=120.0 learning_rate=0.4 server_learning_rate=1.0 max_work_seconds=3.0 max_cycle_seconds=7.2` | 0 | 33 | >120 | >120 | 0.493 | 0.647 | 5.10 | 1.2 |
| `flower duration_seconds=120.0 learning_rate=0.4 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=4.2` | 0 | 25 | >120 | >120 | 0.583 | 0.647 | 5.60 | 1.2 |
| `flower duration_seconds=120.0 learning_rate=0.4 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=7.2` | 0 | 33 | >120 | >120 | 0.572 | 0.647 | 5.05 | 1.4 |
| `flower duration_seconds=120.0 learning_rate=0.8 server_learning_rate=1.0 max_work_seconds=3.0 max_cycle_seconds=4.2` | 0 | 25 | >120 | >120 | 0.529 | 0.647 | 5.69 | 0.8 |
| `flower duration_seconds=120.0 learning_rate=0.8 server_learning_rate=1.0 max_work_seconds=3.0 max_cycle_seconds=7.2` | 0 | 33 | >120 | >120 | 0.521 | 0.647 | 5.09 | 1.2 |
| `flower duration_seconds=120.0 learning_rate=0.8 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=4.2` | 0 | 25 | >120 | >120 | 0.619 | 0.647 | 5.66 | 0.9 |
| `flower duration_seconds=120.0 learning_rate=0.8 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=7.2` | 0 | 33 | >120 | >120 | 0.614 | 0.647 | 5.06 | 1.4 |
| `flower duration_seconds=120.0 server_learning_rate=1.0 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.5` | 0 | 25 | >120 | >120 | 0.571 | 0.647 | 5.59 | 1.0 |
| `flower duration_seconds=120.0 server_learning_rate=1.0 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.8` | 0 | 25 | 118.8 | 118.8 | 0.643 | 0.647 | 5.68 | 0.9 |
| `flower duration_seconds=120.0 server_learning_rate=1.5 max_work_seconds=1.5 max_cycle_seconds=2.5 server_momentum=0.5` | 0 | 21 | >120 | >120 | 0.620 | 0.647 | 6.97 | 1.1 |
| `flower duration_seconds=120.0 server_learning_rate=1.5 max_work_seconds=3.0 max_cycle_seconds=3.4 server_momentum=0.5` | 0 | 18 | >120 | >120 | 0.615 | 0.647 | 4.73 | 0.7 |
| `flower duration_seconds=120.0 server_learning_rate=1.5 work_factor=2.0 max_work_seconds=5.0 max_cycle_seconds=7.5 server_momentum=0.5` | 0 | 29 | >120 | >120 | 0.622 | 0.647 | 3.46 | 1.1 |
| `flower duration_seconds=120.0 server_learning_rate=2.0 client_fraction=0.2 round_timeout_seconds=5.0` | 0 | 60 | >120 | >120 | 0.376 | 0.647 | 0.34 | 0.9 |
| `flower duration_seconds=120.0 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=3.4 server_momentum=0.0` | 0 | 18 | >120 | >120 | 0.593 | 0.647 | 4.80 | 0.8 |
| `flower duration_seconds=120.0 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.5` | 0 | 25 | 120.0 | 120.0 | 0.635 | 0.647 | 5.60 | 1.0 |
| `flower duration_seconds=120.0 server_learning_rate=2.0 round_timeout_seconds=5.0` | 0 | 60 | >120 | >120 | 0.396 | 0.647 | 0.78 | 1.1 |
| `flower duration_seconds=120.0 server_learning_rate=3.0 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.0` | 0 | 25 | >120 | >120 | 0.308 | 0.647 | 5.63 | 1.0 |
| `flower duration_seconds=130.0 learning_rate=0.8 server_learning_rate=1.0 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.8` | 0 | 25 | 96.8 | 96.8 | 0.667 | 0.647 | 5.67 | 0.9 |
| `flower duration_seconds=130.0 learning_rate=0.8 server_learning_rate=1.5 max_work_seconds=1.5 max_cycle_seconds=2.7 server_momentum=0.7` | 0 | 22 | 128.4 | 83.4 | 0.645 | 0.647 | 7.38 | 0.9 |
| `flower duration_seconds=130.0 learning_rate=0.8 server_learning_rate=1.5 max_work_seconds=1.5 max_cycle_seconds=3.5 server_momentum=0.7` | 0 | 27 | 94.3 | 75.2 | 0.676 | 0.647 | 7.13 | 1.2 |
| `flower duration_seconds=130.0 learning_rate=0.8 server_learning_rate=1.5 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.7` | 0 | 25 | 92.6 | 92.6 | 0.665 | 0.647 | 5.68 | 0.9 |
| `flower duration_seconds=130.0 learning_rate=0.8 server_learning_rate=2.0 max_work_seconds=2.0 max_cycle_seconds=4.2 server_momentum=0.6` | 0 | 27 | 78.2 | 78.2 | 0.668 | 0.647 | 6.18 | 1.1 |
| `flower duration_seconds=130.0 learning_rate=0.8 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.5` | 0 | 25 | 92.2 | 92.2 | 0.661 | 0.647 | 5.67 | 0.9 |
| `flower duration_seconds=130.0 learning_rate=1.4 server_learning_rate=1.0 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.8` | 0 | 25 | 74.9 | 74.9 | 0.672 | 0.647 | 5.64 | 1.0 |
| `flower duration_seconds=130.0 learning_rate=1.4 server_learning_rate=1.5 max_work_seconds=1.5 max_cycle_seconds=2.7 server_momentum=0.7` | 0 | 22 | 128.2 | 80.4 | 0.652 | 0.647 | 7.36 | 0.9 |
| `flower duration_seconds=130.0 learning_rate=1.4 server_learning_rate=1.5 max_work_seconds=1.5 max_cycle_seconds=3.5 server_momentum=0.7` | 0 | 27 | 76.2 | 56.9 | 0.682 | 0.647 | 7.05 | 1.2 |
| `flower duration_seconds=130.0 learning_rate=1.4 server_learning_rate=1.5 max_work_seconds=2.0 max_cycle_seconds=4.2 server_momentum=0.7` | 0 | 27 | 62.9 | 62.9 | 0.677 | 0.647 | 6.28 | 1.1 |
| `flower duration_seconds=130.0 learning_rate=1.4 server_learning_rate=1.5 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.7` | 0 | 25 | 74.6 | 56.9 | 0.669 | 0.647 | 5.69 | 0.9 |
| `flower duration_seconds=130.0 learning_rate=1.4 server_learning_rate=2.0 max_work_seconds=2.0 max_cycle_seconds=4.2 server_momentum=0.6` | 0 | 27 | 59.8 | 46.8 | 0.676 | 0.647 | 6.29 | 1.1 |
| `flower duration_seconds=130.0 learning_rate=1.4 server_learning_rate=2.0 max_work_seconds=2.0 max_cycle_seconds=4.2 server_momentum=0.7` | 0 | 27 | 60.9 | 48.0 | 0.677 | 0.647 | 6.24 | 1.1 |
| `flower duration_seconds=130.0 learning_rate=1.4 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.5` | 0 | 25 | 88.0 | 74.7 | 0.667 | 0.647 | 5.67 | 1.0 |
| `flower duration_seconds=130.0 learning_rate=1.4 server_learning_rate=2.0 max_work_seconds=3.0 max_cycle_seconds=5.5 server_momentum=0.7` | 0 | 30 | 59.0 | 59.0 | 0.712 | 0.647 | 5.01 | 1.1 |
| `flower duration_seconds=130.0 learning_rate=2.0 server_learning_rate=1.5 max_work_seconds=2.0 max_cycle_seconds=4.2 server_momentum=0.7` | 0 | 27 | 64.6 | 64.6 | 0.677 | 0.647 | 6.20 | 1.1 |
| `flower duration_seconds=130.0 learning_rate=2.0 server_learning_rate=1.5 max_work_seconds=3.0 max_cycle_seconds=4.2 server_momentum=0.7` | 0 | 25 | 93.3 | 62.6 | 0.671 | 0.647 | 5.68 | 1.0 |
| `volary attack=sign_flip duration_seconds=130.0` | 0 | 60 | 41.7 | 27.1 | 0.732 | 0.647 | 20.03 | 2.4 |
| `volary duration_seconds=120.0` | 0 | 60 | 24.6 | 24.6 | 0.765 | 0.647 | 19.27 | 2.5 |
