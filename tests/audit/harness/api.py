"""The gRPC API, compiled from the published .proto."""

import os
import sys

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
os.environ.setdefault("GRPC_VERBOSITY", "NONE")

import grpc

from checker.record import name, unname
from harness import REPOSITORY

sys.path.append(str(REPOSITORY / "crates/api/proto"))
pb, _services = grpc.protos_and_services("kestrel/v1/turbine.proto")


def connect(target, options=()):
    usual = [("grpc.use_local_subchannel_pool", 1), ("grpc.default_authority", "localhost")]
    channel = grpc.insecure_channel(target, [*usual, *options])
    return channel, _services.TurbineStub(channel)


def ref(block):
    if block is not None:
        slot, block_id = unname(block)
        return pb.BlockRef(slot=slot, id=block_id)


def named(reference):
    return name(reference.slot, reference.id) if reference.id else None


def attempt(call):
    """The status code's name, and the reply if there is one."""
    try:
        return "OK", call()
    except grpc.RpcError as error:
        return error.code().name, None


def describe(event):
    """An event as the fields of an entry."""
    kind = event.WhichOneof("kind")
    body = getattr(event, kind)
    fields = dict(kind=kind, at=event.unix_nanos / 1e9, replayed=event.replayed)
    if kind == "complete":
        info, body = body.info, body.info.block
        fields |= dict(parent=named(info.parent), length=info.length, signer=info.signer.hex())
        fields["repaired"] = event.complete.repaired
    if isinstance(body, pb.BlockRef):
        fields["block"] = named(body)
    if kind == "equivocation":
        fields["proof"] = body.encoded.hex()
    return fields | dict(slot=body if isinstance(body, int) else getattr(body, "slot", None))
