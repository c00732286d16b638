"""A node's client that knows lanes, votes and transports, and records every call and answer."""

import itertools
import random
import threading
import time
from collections import deque

from blake3 import blake3

from harness import PATIENCE
from harness.api import grpc, pb
from harness.node import Node

# A block's bytes are a slice of this, so the client spends little time on making them.
_POOL = blake3(b"blocks").digest(48_000_000)
_TOPIC = 1


def _cut(tips):
    return pb.Cut(tips=map(bytes.fromhex, tips))


def _described(info):
    ids = {
        "block": info.block.id.hex(),
        "parent": info.parent.id.hex(),
        "signer": info.signer.hex(),
    }
    return ids | {"slot": info.block.slot, "length": info.length}


def _blocks(parts):
    """Joins a stream's parts into blocks. One that is cut short in silence gets a wrong hash."""
    block, hasher, left = None, None, 0
    for part in parts:
        if part.HasField("info"):
            if block:
                yield block | {"hash": "cut short"}
            block, hasher = _described(part.info) | {"lane": part.lane}, blake3()
            left = part.info.length
        data = part.data
        hasher.update(data)
        left -= len(data)
        if block and (left <= 0 or getattr(part, "missed", False)):
            yield block | {"hash": hasher.hexdigest(), "missed": getattr(part, "missed", False)}
            block = None
    if block:
        yield block | {"hash": "cut short"}


class Client(Node):
    def __init__(self, cluster, index, key):
        super().__init__(cluster, index, key)
        self.key = cluster.key(index)
        self.is_transport, self.is_member = False, index < cluster.scene.nodes
        self.has_engine, self.floor, self.last_signed = True, 0, None
        self.claimed = deque(maxlen=40)
        self._readers, self._votes = [], itertools.count()

    def drop_ledger(self, memory_bytes):
        self.is_transport = True
        self.edit('data_dir = "disk/data"', f"ledger = false\nmemory_bytes = {memory_bytes}")

    def edit(self, old, new):
        config = self.folder / "node.toml"
        assert old in config.read_text()
        config.write_text(config.read_text().replace(old, new))

    # The process

    def start(self, disk="kept", joins_at=None):
        """Starts the node as the guides say. With a cut in `joins_at`, it joins late and fills in."""
        self.note("start", life=self.life + 1, disk=disk, joins_at=joins_at)
        if disk != "kept":
            self._roots_seen = [""] * self.cluster.scene.lanes
            self.claimed.clear()
        if disk == "empty" and not self.is_transport:
            self.format()
        self._spawn()
        self._connect(disk)
        self.status()
        if joins_at:
            self.note("ask_cut", life=self.life, tips=joins_at)
            self.call("StartFrom", cut=_cut(joins_at))
            self.call("FillFrom", slot=0)
        replay = {} if self.is_transport else {"from_cut": _cut(self._roots_seen)}
        self._follower = self._listen("Subscribe", self._take_events, **replay)
        self._listen("StreamVotes", self._take_votes, topic=_TOPIC)
        if self.index in self.cluster.scene.streamers:
            self._listen("StreamBlocks", self._take_blocks)
        # A kept disk gets a floor that rules nothing out, so its signing record stays under test.
        has_record = disk == "kept" and not self.is_transport
        self.call("AllowSigningFrom", slot=0 if has_record else self.floor)
        self.note("up", life=self.life)
        self.is_up = True

    def kill(self, *how):
        code = super().kill(*how)
        while self._readers:
            self._readers.pop().join()
        return code

    def kill_while_starting(self, seconds):
        self._spawn()
        time.sleep(seconds)
        self.kill()

    # Streams

    def _listen(self, method, take, **request):
        stream = getattr(self.api, method)(getattr(pb, f"{method}Request")(**request))
        stream.initial_metadata()

        def read():
            fields, _ = self._attempt(lambda: take(stream))
            self.note("stream_end", method=method, **fields)

        self._readers.append(threading.Thread(target=read))
        self._readers[-1].start()
        return self._readers[-1]

    def _take_events(self, stream):
        for event in stream:
            kind = event.WhichOneof("kind")
            body, fields = kind and getattr(event, kind), {}
            if kind == "complete":
                fields = _described(body.info) | {"repaired": body.repaired}
            elif kind == "verified":
                fields = _described(body)
            elif isinstance(body, pb.BlockRef):
                fields = {"block": body.id.hex(), "slot": body.slot}
            elif isinstance(body, pb.EquivocationProof):
                fields = {"slot": body.slot, "proof": body.encoded.hex()}
            elif kind in ("missing", "invalid"):
                fields = {"slot": body}
            fields |= {"lane": event.lane, "at": event.unix_nanos / 1e9, "replayed": event.replayed}
            entry = self.note("event", life=self.life, kind=kind, **fields)
            if not event.replayed and entry.t > entry.at + 3:
                self.cluster.client_lags_until = entry.t + 0.5
            if kind == "rooted":
                self._roots_seen[event.lane] = entry.block
            elif kind == "complete" and not event.replayed:
                self.claimed.append(entry.block)

    def _take_votes(self, stream):
        for vote in stream:
            self.note("vote", sender=vote.sender.hex(), hash=blake3(vote.data).hexdigest())

    def _take_blocks(self, stream, ids=None):
        for block in _blocks(stream):
            self.note("block", **block)
            if ids is not None:
                ids.append(block["block"])

    # Calls

    def _attempt(self, call):
        """The fields of a call's entry, and its reply."""
        fields = {"life": self.life, "began": time.time()}
        try:
            return fields | {"code": "OK"}, call()
        except grpc.RpcError as error:
            no_block = "kestrel-no-block" in dict(error.trailing_metadata() or ())
            return fields | {
                "code": error.code().name,
                "why": error.details(),
                "no_block": no_block,
            }, None
        except ValueError:
            return fields | {"code": "CHANNEL_CLOSED"}, None

    def _ask(self, method, collect=lambda reply: reply, **request):
        request = getattr(pb, f"{method}Request")(**request)
        return self._attempt(lambda: collect(getattr(self.api, method)(request, PATIENCE)))

    def call(self, method, **request):
        """Makes a call that must succeed, unless the node is killed."""
        fields, reply = self._ask(method, **request)
        self.note(
            "call", method=method, slot=request.get("slot"), lane=request.get("lane"), **fields
        )
        return reply

    def status(self):
        fields, status = self._ask("GetStatus")
        if status:
            fields |= {"ready": status.ready, "current": status.current}
            for end in "root", "tip", "start":
                fields[f"{end}s"] = [getattr(it, end).id.hex() for it in status.lanes or [status]]
        return self.note("status", **fields)

    def set_cut(self, tips):
        self.note("ask_cut", life=self.life, tips=tips)
        fields, reply = self._ask("SetRoot", cut=_cut(tips), last=True)
        return self.note("set_cut", tips=tips, rooted=bool(reply and reply.rooted), **fields)

    def publish(self, slot, lane, parent, length, before_finish=lambda: True):
        """Streams a block, and finishes it if `before_finish` returns true."""
        self.floor = max(self.floor, slot + 1)
        data = memoryview(_POOL)[random.randrange(len(_POOL) - length) :][:length]
        block = {
            "slot": slot,
            "lane": lane,
            "parent": parent,
            "length": length,
            "signer": self.key.hex(),
        }
        block["hash"] = blake3(data).hexdigest()

        def parts():
            reference = pb.BlockRef(id=bytes.fromhex(parent)) if parent else None
            begin = pb.PublishRequest.Begin(slot=slot, lane=lane, parent=reference)
            yield pb.PublishRequest(begin=begin)
            for at in range(0, length, 1 << 20):
                yield pb.PublishRequest(data=bytes(data[at : at + (1 << 20)]))
            if before_finish():
                self.note("offer", **block)
                yield pb.PublishRequest(finish=pb.Nothing())

        fields, reply = self._attempt(lambda: self.api.Publish(parts(), PATIENCE))
        if reply:
            self.last_signed = slot, lane, parent
        return self.note("published", block=reply and reply.block.id.hex(), **block, **fields)

    def _read(self, method, **request):
        ids = []
        fields, _ = self._ask(method, lambda stream: self._take_blocks(stream, ids), **request)
        return fields | {"blocks": ids}

    def read(self, block):
        method = "FetchBlock" if self.is_transport else "GetBlock"
        return self.note("read", asked=block, **self._read(method, id=bytes.fromhex(block)))

    def read_range(self, lane, first, last=None):
        fields = self._read("GetBlocks", lane=lane, first_slot=first, last_slot=last)
        return self.note("range", lane=lane, first=first, last=last, **fields)

    def vote(self, to=None):
        data = f"{self.index}:{next(self._votes)}:".encode().ljust(random.choice([0, 100, 1392]))
        vote = {"sender": self.key.hex(), "to": to and to.hex(), "hash": blake3(data).hexdigest()}
        self.note("send_vote", **vote)
        self._ask("SendVote", to=to, topic=_TOPIC, data=data)
