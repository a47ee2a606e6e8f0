"""`StorageNodes` for a roster without storage nodes, with no transport and no event loop."""

from types import SimpleNamespace

from volary.store.shards.holdings import Holdings
from volary.store.shards.nodes import StorageNodes


async def _refresh_no_nodes(is_sufficient=bool):
    return True


class NoStorageNodes(StorageNodes):
    def __init__(self):
        self._membership = SimpleNamespace(storage_nodes={}, denied_node_ids=frozenset())
        self.holdings = Holdings(full_mask=1, max_update_count=0)
        self.inventories = SimpleNamespace(
            select_nodes=lambda *_: frozenset(),
            select_incomplete_nodes=frozenset,
            is_overdue=lambda _: False,
            recall_updates=lambda _: None,
            refresh=_refresh_no_nodes,
        )
