"""Pool insertion, removal and pool_epoch."""

from collections.abc import Iterator

from ..history import History
from ..records import NodeRecord, PoolAdd, PoolEpochReply, PoolRemove
from ..violation import Violation


def _check_counts(process: list[NodeRecord]) -> Iterator[Violation]:
    """Tracks a lower and an upper bound on the probe transactions in one process's pool."""
    confirmed_ids: set[str] = set()
    possible_ids: set[str] = set()
    for reply in process:
        if isinstance(reply, PoolRemove) and not reply.is_client_error:
            confirmed_ids.difference_update(reply.transaction_ids)
            if reply.is_success:
                possible_ids.difference_update(reply.transaction_ids)
        elif isinstance(reply, PoolAdd) and not reply.is_client_error:
            request_ids = set(reply.transaction_ids)
            minimum, maximum = len(request_ids - possible_ids), len(request_ids - confirmed_ids)
            possible_ids |= request_ids
            if not reply.is_success:
                continue
            confirmed_ids = set() if reply.evicted_count else confirmed_ids | request_ids
            total_count = len(reply.transaction_ids)
            if (
                not minimum <= reply.added_count <= maximum
                or reply.added_count + reply.duplicate_count != total_count
            ):
                message = (
                    f"added_count={reply.added_count} duplicate_count={reply.duplicate_count} at "
                    f"{reply.time_ms:.1f} ms, expected {minimum} to {maximum} new of {total_count}"
                )
                yield Violation("wrong-pool-count", reply.node, None, message)


def _check_epochs(history: History) -> Iterator[Violation]:
    used_epochs: set[tuple[int, str]] = set()
    for node in history.node_histories:
        for process in node.processes:
            epochs = {
                str(reply.pool_epoch)
                for reply in process
                if isinstance(reply, PoolEpochReply) and reply.pool_epoch is not None
            }
            prefix = f"the process started at {process[0].time_ms:.1f} ms"
            if len(epochs) > 1:
                message = f"{prefix} has several values of pool_epoch: {sorted(epochs)}"
                yield Violation("unstable-pool-epoch", node.node, None, message)
            for epoch in sorted(epochs):
                if (node.node, epoch) in used_epochs:
                    message = f"{prefix} has the pool_epoch={epoch} of an earlier process"
                    yield Violation("reused-pool-epoch", node.node, None, message)
                used_epochs.add((node.node, epoch))


def check_pools(history: History) -> Iterator[Violation]:
    yield from _check_epochs(history)
    for node in history.node_histories:
        for process in node.processes:
            yield from _check_counts(process)
