"""Publishes a block at one node, sees it arrive at another, reads it back and finalizes it.

    pip install -r examples/python/requirements.txt
    python examples/python/round_trip.py LEADER_API LEADER_TOKEN_FILE OTHER_API
"""

import argparse
import os
import sys
import time
from pathlib import Path

import grpc

# The stubs are made from the .proto as the program starts, so there is nothing to generate.
sys.path.append(str(Path(__file__).resolve().parents[2] / "crates/api/proto"))
proto, services = grpc.protos_and_services("kestrel/v1/turbine.proto")

MESSAGE_BYTES = 128 * 1024
TIMEOUT_S = 60


def publish(node, credentials, block):
    """Publishes `block` on the node's tip in one of its coming slots, and returns its name."""
    status = node.GetStatus(proto.GetStatusRequest())
    slot = status.next_leader_slots[1]  # The first may start before the call arrives.
    starts_ms = status.genesis_unix_ms + slot * status.slot_ms
    time.sleep(max(0, starts_ms / 1e3 - status.unix_nanos / 1e9 - 1))  # 1.5 s early is allowed.

    def messages():
        parent = status.tip if status.HasField("tip") else None
        yield proto.PublishRequest(begin=proto.PublishRequest.Begin(slot=slot, parent=parent))
        for at in range(0, len(block), MESSAGE_BYTES):
            yield proto.PublishRequest(data=block[at : at + MESSAGE_BYTES])
        yield proto.PublishRequest(finish=proto.Nothing())

    return node.Publish(messages(), metadata=credentials, timeout=TIMEOUT_S).block


def wait_until_connected(node, name):
    """Replaying from the block's slot means that the event cannot be missed."""
    events = node.Subscribe(proto.SubscribeRequest(from_slot=name.slot), timeout=TIMEOUT_S)
    for event in events:
        if event.WhichOneof("kind") == "connected" and event.connected == name:
            events.cancel()
            return


def read(node, name):
    parts = node.GetBlock(proto.GetBlockRequest(slot=name.slot, id=name.id), timeout=TIMEOUT_S)
    return b"".join(part.data for part in parts)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("leader", help="HOST:PORT of a node with stake")
    parser.add_argument("token_file", type=Path, help="that node's token")
    parser.add_argument("other", help="HOST:PORT of any node")
    parser.add_argument("--floor", type=int, help="the lowest slot that a restarted leader may sign")
    args = parser.parse_args()
    leader = services.TurbineStub(grpc.insecure_channel(args.leader))
    other = services.TurbineStub(grpc.insecure_channel(args.other))
    credentials = [("authorization", f"Bearer {args.token_file.read_text().strip()}")]

    if args.floor is not None:
        floor = proto.AllowSigningFromRequest(slot=args.floor)
        leader.AllowSigningFrom(floor, metadata=credentials, timeout=TIMEOUT_S)

    block = os.urandom(1_000_000)
    name = publish(leader, credentials, block)
    print(f"published {len(block)} bytes as {name.slot}/{name.id.hex()}")

    wait_until_connected(other, name)
    if read(other, name) != block:
        sys.exit("the other node returned different bytes")
    print("the other node has the same bytes")

    answer = leader.SetRoot(proto.SetRootRequest(block=name), metadata=credentials)
    print("rooted" if answer.rooted else "the leader is fetching the block's ancestors")


if __name__ == "__main__":
    try:
        main()
    except grpc.RpcError as error:
        sys.exit(f"{error.code().name}: {error.details()}")
