"""Copies the node's memory pool into the relay."""

from blockrelay_client import RelayClient, compute_transaction_id

from .rpc import RpcClient

# A batch occupies one of the node's RPC threads, and a block may confirm all its transactions.
BATCH_TRANSACTION_COUNT = 100


class PoolMirror:
    def __init__(self, node: RpcClient, relay: RelayClient) -> None:
        self._node = node
        self._relay = relay
        self._pool_epoch = ""
        self._relay_ids: dict[str, bytes] = {}

    def update_pool(self) -> None:
        pool_epoch = self._relay.get_status()["pool_epoch"]
        if pool_epoch != self._pool_epoch:
            self._pool_epoch, self._relay_ids = pool_epoch, {}
        best_id = self._node.call_method("getbestblockhash")
        native_ids = set(self._node.call_method("getrawmempool"))
        added_ids = list(native_ids - self._relay_ids.keys())
        for index in range(0, len(added_ids), BATCH_TRANSACTION_COUNT):
            # For each confirmed transaction, some nodes read its whole block from disk.
            if self._node.call_method("getbestblockhash") != best_id:
                break
            self._add_transactions(added_ids[index : index + BATCH_TRANSACTION_COUNT])
        if removed_ids := self._relay_ids.keys() - native_ids:
            self._relay.remove_transactions(self._relay_ids[key] for key in removed_ids)
            for native_id in removed_ids:
                del self._relay_ids[native_id]

    def _add_transactions(self, native_ids: list[str]) -> None:
        results = self._node.call_batch("getrawtransaction", ([key] for key in native_ids))
        # A transaction has no result if it has left the pool meanwhile.
        transactions = {
            native_id: bytes.fromhex(result)
            for native_id, result in zip(native_ids, results, strict=True)
            if result
        }
        self._relay.add_transactions(transactions.values())
        for native_id, transaction in transactions.items():
            self._relay_ids[native_id] = compute_transaction_id(transaction)
