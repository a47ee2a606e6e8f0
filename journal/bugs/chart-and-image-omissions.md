# The chart could not listen on IPv6, and the image could not train privately

**Found by** an independent tester of the integrations and deployments (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `relay.listen_host` or `etcd.listen_peer_url` in `config` rendered invalid TOML | The chart wrote both keys first | It omits a key that `config` sets |
| So did a `[relay]` table | TOML cannot reopen a table that dotted keys have defined | Rendering fails, and asks for dotted keys |
| Under a privacy policy, the image's trainer would exit and ask for `volary[privacy]` | The image installed no extra | It installs that one, with SciPy |

The chart was rendered with helm. Neither an IPv6 cluster nor a container engine was available.

**Tests.** `test_config_replaces_the_listen_addresses` and `test_image_can_train_under_a_privacy_policy`.
