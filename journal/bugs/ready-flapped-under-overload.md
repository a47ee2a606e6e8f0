# An overloaded replica alternated between `ready` and `repairing` (partly fixed)

**Found by** a developer of the replica's speed (a model), seven times in one full-size run. The replica lacked nothing.

**Likely cause.** `ready` needs an inventory from the last 6 s, since a paused replica does not know what it has missed. Under overload, inventories are further apart. The run's logs do not prove that.

**Fix.** If the last two inventories were slow, three times the shorter interval is permitted, up to 20 s. A pause lengthens only one interval, and so extends nothing.

**Cost.** A replica that was overloaded and is then paused can show `ready` for up to 20 s. A single slow inventory still shows `repairing`.

**Test.** `tests/store/test_inventory_age.py`, with an expected failure for that inventory.
