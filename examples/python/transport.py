"""Uses two nodes that have no ledger: broadcasts, votes, and serves a block from its own store.

    pip install -r examples/python/requirements.txt
    python examples/python/transport.py LEADER_API LEADER_TOKEN_FILE OTHER_API OTHER_TOKEN_FILE

The nodes must be new, and made by `kestrel init --no-ledger --consensus-slots`. It broadcasts until
the first block has left their memory, which is soon with `memory_bytes = 3000000` in their configs.
"""

import argparse
import itertools
import os
import queue
import sys
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc  # type: ignore[import-untyped]

# The stubs are made from the .proto as the program starts, so there is nothing to generate.
sys.path.append(str(Path(__file__).resolve().parents[2] / "crates/api/proto"))
proto, services = grpc.protos_and_services("kestrel/v1/turbine.proto")

MESSAGE_BYTES = 128 * 1024
TIMEOUT_S = 120
VOTES = 1


class Node:
    """One validator's node, and the store that the validator keeps beside it."""

    def __init__(self, address: str, token_file: Path) -> None:
        self.stub = services.TurbineStub(grpc.insecure_channel(address))
        self.token = [("authorization", f"Bearer {token_file.read_text().strip()}")]
        self.key: bytes = self.call("GetStatus", proto.GetStatusRequest()).key
        self.store: dict[int, list[Any]] = {}
        self.served: set[int] = set()

    def call(self, method: str, request: Any) -> Any:
        return getattr(self.stub, method)(request, metadata=self.token, timeout=TIMEOUT_S)

    def open(self, method: str, request: Any) -> Any:
        """Opens a stream, and returns once the node will miss nothing for it."""
        stream = self.call(method, request)
        stream.initial_metadata()
        return stream

    def broadcast(self, slot: int, block: bytes) -> bytes:
        """Returns the block's id as soon as it is signed."""
        begin = proto.PublishRequest.Begin(slot=slot, return_when_signed=True)
        messages = [proto.PublishRequest(begin=begin)]
        for at in range(0, len(block), MESSAGE_BYTES):
            messages.append(proto.PublishRequest(data=block[at : at + MESSAGE_BYTES]))
        messages.append(proto.PublishRequest(finish=proto.Nothing()))
        return bytes(self.call("Publish", iter(messages)).block.id)

    def serve_from_store(self) -> None:
        """Answers the peers that ask for blocks which have left the node's memory."""
        answers: queue.SimpleQueue[Any] = queue.SimpleQueue()
        requests = self.open("ServeBlocks", iter(answers.get, None))

        def answer_all() -> None:
            for request in requests:
                blocks = self.store.get(request.slot, [])
                if blocks:
                    self.served.add(request.slot)
                answers.put(proto.StoredBlocks(request=request, blocks=blocks))

        threading.Thread(target=answer_all, daemon=True).start()


def read_block(parts: Iterator[Any]) -> tuple[Any, bytes]:
    """The next block's first part, which has its info and headers, and all of its bytes."""
    block = [next(parts)]
    while not block[-1].last:
        block.append(next(parts))
    return block[0], b"".join(part.data for part in block)


def vote_until_heard(voter: Node, block_id: bytes, heard: threading.Event) -> None:
    """A vote may be lost, so it is sent again."""
    while not heard.is_set():
        voter.call("SendVote", proto.SendVoteRequest(topic=VOTES, data=block_id))
        heard.wait(0.2)


def run(leader: Node, other: Node) -> None:
    leader.call("AllowSigningFrom", proto.AllowSigningFromRequest(slot=0))  # The key is new.
    parts = other.open("StreamBlocks", proto.StreamBlocksRequest())
    votes = leader.open("StreamVotes", proto.StreamVotesRequest(topic=VOTES))
    other.serve_from_store()
    slots = itertools.count(1)

    def deliver(block: bytes) -> bytes:
        """Broadcasts a block in the next slot, and returns its id once it has been voted for."""
        slot = next(slots)
        for node in (leader, other):
            node.call("OpenSlot", proto.OpenSlotRequest(slot=slot, leader=leader.key))
        block_id = leader.broadcast(slot, block)

        first, data = read_block(parts)
        if (first.info.block.id, data) != (block_id, block):
            sys.exit("the other node delivered another block")
        other.store[slot] = [proto.StoredBlocks.Block(headers=first.headers, data=data)]

        heard = threading.Event()
        threading.Thread(target=vote_until_heard, args=(other, block_id, heard), daemon=True).start()
        next(vote for vote in votes if (vote.sender, vote.data) == (other.key, block_id))
        heard.set()
        print(f"slot {slot}: {len(block)} bytes were delivered and voted for as {block_id.hex()[:8]}")
        return block_id

    block = os.urandom(1_000_000)
    block_id = deliver(block)
    # Blocks leave memory in the order in which the node finished them, which need not be that of their slots.
    while True:
        for length in (0, 100, 2_000_000, 2_000_000):
            deliver(os.urandom(length))
        if read_block(leader.call("FetchBlock", proto.FetchBlockRequest(id=block_id)))[1] != block:
            sys.exit("the leader fetched different bytes")
        if 1 in other.served:
            break
    print("the leader has the first block again, from the other validator's store")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    for role in ("leader", "other"):
        parser.add_argument(role, help="HOST:PORT of a node with stake")
        parser.add_argument(f"{role}_token_file", type=Path, help="that node's token")
    args = parser.parse_args()
    try:
        run(Node(args.leader, args.leader_token_file), Node(args.other, args.other_token_file))
    except grpc.RpcError as error:
        sys.exit(f"{error.code().name}: {error.details()}")


if __name__ == "__main__":
    main()
