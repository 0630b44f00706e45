"""Lists what the relay holds, also while it is catching up."""

from blockrelay_client import Block, BlockNotHeldError, RelayClient


def list_held_blocks(relay: RelayClient, height: int) -> list[Block]:
    """An empty result does not mean that the network has no block at height."""
    try:
        return relay.list_blocks(height)
    except BlockNotHeldError:
        return []
