"""The blocks that the ledger signs and archives."""

import random
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path

from nacl.signing import SigningKey

from history_checker.block_format import HEADER_LAYOUT, SIGNATURE_DOMAIN, compute_commitment

CHAIN = "life-cycle"
CHAIN_ID = sha256(CHAIN.encode()).hexdigest()
TRANSACTION_BYTES = 1000


@dataclass(frozen=True)
class Block:
    block_id: str
    height: int
    header: str = ""
    signature: str = ""

    @property
    def transactions_file(self) -> str:
        return f"blocks/{self.block_id}.txs"


GENESIS = Block(CHAIN_ID, height=0)


class BlockFactory:
    def __init__(self, directory: Path, generator: random.Random, block_bytes: int) -> None:
        self._directory = directory
        self._generator = generator
        self._transaction_count = block_bytes // TRANSACTION_BYTES
        self._key = SigningKey(generator.randbytes(32))
        self.public_key = bytes(self._key.verify_key).hex()
        self.blocks: list[Block] = []
        (directory / "blocks").mkdir()

    def create_block(self, parent: Block, stream_key: str) -> Block:
        body = b"".join(
            TRANSACTION_BYTES.to_bytes(4, "little") + self._generator.randbytes(TRANSACTION_BYTES)
            for _ in range(self._transaction_count)
        )
        commitment = compute_commitment(body)
        header = HEADER_LAYOUT.pack(
            1,
            bytes.fromhex(CHAIN_ID),
            parent.height + 1,
            bytes.fromhex(parent.block_id),
            commitment.transaction_count,
            commitment.transaction_bytes,
            bytes.fromhex(commitment.transaction_root),
            bytes.fromhex(self.public_key),
            bytes.fromhex(stream_key),
            0,
        )
        block_id = sha256(header).digest()
        signature = self._key.sign(SIGNATURE_DOMAIN + block_id).signature
        block = Block(block_id.hex(), parent.height + 1, header.hex(), signature.hex())
        (self._directory / block.transactions_file).write_bytes(body)
        self.blocks.append(block)
        return block
