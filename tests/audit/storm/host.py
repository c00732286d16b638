"""One `kestrel node` process, and a client that records what it sends to that and gets back."""

import itertools
import os
import random
import signal
import socket
import subprocess
import threading
import time
from collections import deque

from blake3 import blake3

from harness import KESTREL, wait_for
from harness.api import connect, grpc, pb
from storm.machines import Disk

_POOL = memoryview(blake3(b"storm").digest(40_000_000))
_SERIALS = itertools.count()
_TOPIC, _DEADLINE = 1, 30


def fresh_bytes(length):
    """No two are alike, unless they are under eight bytes long."""
    serial = next(_SERIALS).to_bytes(8, "little")
    return (serial + _POOL[random.randrange(len(_POOL) - length) :][:length])[:length]


def digest(data):
    return blake3(data).hexdigest(12)


def as_cut(tips):
    return pb.Cut(tips=map(bytes.fromhex, tips))


def _described(info):
    ids = {"block": info.block.id, "parent": info.parent.id, "signer": info.signer}
    return {name: value.hex() for name, value in ids.items()} | {"length": info.length}


class Host:
    """A *life* is one process. `disk` counts how often the data folder was wiped or restored."""

    def __init__(self, ledger, index, secret, settings, file_system=None):
        self.ledger, self.index, self.key = ledger, index, bytes(secret.verify_key)
        self.folder = ledger.folder / f"host-{index}"
        self.folder.mkdir()
        self.data, self.space = self.folder / "disk/data", ledger.router.attach(index)
        self.image = file_system and Disk(self.folder / "disk", file_system)
        (self.folder / "disk/terms").mkdir(parents=True)
        for name, text in ("node.key", bytes(secret).hex()), ("spare.key", os.urandom(32).hex()):
            (self.folder / name).touch(0o600)
            (self.folder / name).write_text(text)
        (self.folder / "node.toml").write_text(
            'key_file = "node.key"\nvalidator_file = "../validators.toml"\n'
            f'data_dir = "disk/data"\n{settings}\n'
            '[api]\nlisten = ["unix:api.sock"]\n'
        )
        self.forgets, self.streams_blocks = "allow_forgetting" in settings, False
        self.life, self.disk, self.process, self.is_up = 0, 0, None, False
        self.roots_seen, self.completed = [""] * ledger.lanes, deque(maxlen=60)
        self.floor, self.program, self._joined_at = 0, KESTREL, []
        self._threads, self._stopping = [], threading.Event()

    def note(self, op, **fields):
        return self.ledger.note(op, host=self.index, life=self.life, disk=self.disk, **fields)

    def command(self, *words):
        command = [*self.space.enter, self.program, *words]
        run = subprocess.run(command, check=False, cwd=self.folder, capture_output=True, text=True)
        return self.note(
            "command", words=words, exit=run.returncode, said=(run.stdout + run.stderr)[-600:]
        )

    # The process

    def start(self, disk="kept", joins_at=None):
        self.life += 1
        if disk != "kept":
            self.disk += 1
            self.completed.clear()
        if disk == "empty":
            self.roots_seen = [""] * self.ledger.lanes
            self._joined_at = joins_at or list(self.roots_seen)
            assert self.command("format", "--config", "node.toml").exit == 0
        # In a lane in which it has seen no root, a client resumes from the start that it gave.
        seen = [
            a or (b if disk == "kept" else "") for a, b in zip(self.roots_seen, self._joined_at)
        ]
        self.note("start", kind=disk, joins_at=joins_at, resumes_at=seen)
        with open(self.folder / "log", "a") as log:
            command = [*self.space.enter, self.program, "node", "--config", "node.toml"]
            self.process = subprocess.Popen(command, cwd=self.folder, stderr=log)
        wait_for(self._listens, f"host {self.index} to start")
        options = [("grpc.max_receive_message_length", -1), ("SingleThreadedUnaryStream", 1)]
        self._channel, self.api = connect(f"unix:{self.folder}/api.sock", options)
        self._stopping.clear()
        self.status()
        self._follow("Subscribe", self._take_events, from_cut=as_cut(seen))
        if self.program == KESTREL:
            self._follow("Listen", self._take_messages, topic=_TOPIC)
        self._follow("StreamVotes", self._take_votes, topic=_TOPIC)
        if self.streams_blocks:
            self._follow("StreamBlocks", self._take_blocks)
        if joins_at:
            self.note("naming", tips=joins_at)
            self.call("StartFrom", cut=as_cut(joins_at))

    def serve(self, *routines):
        """Repeats each routine until the process ends."""

        def repeat(routine):
            while not self._stopping.wait(random.uniform(0.2, 0.8)):
                routine(self)

        self.is_up = True
        for routine in routines:
            self._begin(repeat, routine)

    def _listens(self):
        assert self.process.poll() is None, (self.folder / "log").read_text()[-2000:]
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(str(self.folder / "api.sock")) == 0

    def _begin(self, task, *arguments):
        self._threads.append(threading.Thread(target=task, args=arguments, daemon=True))
        self._threads[-1].start()

    def stop(self, how="kill"):
        """By "kill", "term" or "power"."""
        self.is_up = False
        self._stopping.set()
        self.note("stop", how=how, had_ended=self.process.poll())
        if how == "power":
            self.process.send_signal(signal.SIGSTOP)
            self.note("power_cut", bit=self.image.cut_power(self._end))
        else:
            self._end(signal.SIGTERM if how == "term" else signal.SIGKILL)
        while self._threads:
            self._threads.pop().join()
        self._channel.close()
        self.process = None

    def _end(self, by=signal.SIGKILL):
        self.process.send_signal(by)
        self.process.wait(60)

    # Streams

    def _follow(self, method, take, **request):
        stream = getattr(self.api, method)(getattr(pb, f"{method}Request")(**request))
        stream.initial_metadata()
        self._begin(lambda: self.note("stream_end", method=method, **self._try(take, stream)[0]))

    def _take_events(self, stream):
        for event in stream:
            kind = event.WhichOneof("kind")
            body, fields = getattr(event, kind), {}
            if kind == "complete":
                fields = _described(body.info) | {"repaired": body.repaired}
            elif kind == "verified":
                fields = _described(body)
            elif isinstance(body, pb.BlockRef):
                fields = {"block": body.id.hex()}
            elif isinstance(body, pb.EquivocationProof):
                fields = {
                    "place": self.ledger.place(body.slot, event.lane),
                    "proof": body.encoded.hex(),
                }
            elif kind in ("missing", "invalid"):
                fields = {"place": self.ledger.place(body, event.lane)}
            entry = self.note(kind, at=event.unix_nanos / 1e9, replayed=event.replayed, **fields)
            self.ledger.hear(entry)
            if kind == "rooted":
                self.roots_seen[event.lane] = entry.block
            elif kind == "complete" and not event.replayed:
                self.completed.append(entry.block)

    def _take_messages(self, stream):
        for message in stream:
            self.note("message", sender=message.sender.hex(), hash=digest(message.data))
            if message.HasField("question"):
                answer = pb.AnswerRequest(
                    question=message.question, data=digest(message.data).encode()
                )
                self._try(self.api.Answer, answer, _DEADLINE)

    def _take_votes(self, stream):
        for vote in stream:
            self.note("vote", sender=vote.sender.hex(), hash=digest(vote.data))

    def _take_blocks(self, parts, ids=None):
        block, hasher, left = None, None, 0
        for part in parts:
            if part.HasField("info"):
                if block:
                    self.note("bytes", hash="cut short", **block)
                block, hasher, left = _described(part.info), blake3(), part.info.length
            data = part.data
            hasher.update(data)
            left -= len(data)
            if getattr(part, "missed", False):
                block = None
            elif left <= 0 and block:
                self.note("bytes", hash=hasher.hexdigest(12), **block)
                if ids is not None:
                    ids.append(block["block"])
                block = None

    # Calls

    def _try(self, call, *arguments):
        fields = {"began": time.time(), "code": "OK"}
        try:
            return fields, call(*arguments)
        except grpc.RpcError as error:
            marks = [key for key, _ in error.trailing_metadata() or () if key.startswith("kestrel")]
            return fields | {
                "code": error.code().name,
                "why": error.details(),
                "marks": marks,
            }, None
        except ValueError:
            return fields | {"code": "CHANNEL_CLOSED"}, None

    def _ask(self, method, **request):
        kind = "SendMessage" if method == "Ask" else method
        return self._try(
            getattr(self.api, method), getattr(pb, f"{kind}Request")(**request), _DEADLINE
        )

    def call(self, method, **request):
        fields, reply = self._ask(method, **request)
        self.note(
            "call", method=method, slot=request.get("slot"), lane=request.get("lane"), **fields
        )
        return reply

    def status(self):
        fields, status = self._ask("GetStatus")
        if status:
            names = "ready", "current", "overloaded", "bottleneck", "capacity_measured", "stands_by"
            fields |= {name: getattr(status, name) for name in names}
            fields |= {"capacity": status.capacity_bytes_per_second, "epochs": list(status.epochs)}
            for end in "root", "tip", "start":
                fields[f"{end}s"] = [getattr(it, end).id.hex() for it in status.lanes or [status]]
        return self.note("status", **fields)

    def name_cut(self, tips):
        self.note("naming", tips=tips)
        fields, reply = self._ask("SetRoot", cut=as_cut(tips), last=True)
        return self.note("named", tips=tips, rooted=bool(reply and reply.rooted), **fields)

    def add_epoch(self, epoch):
        fields, _ = self._try(self.api.AddEpoch, epoch, _DEADLINE)
        self.note("call", method="AddEpoch", slot=epoch.first_slot, **fields)

    def forget(self, slot):
        self.note("forgetting", slot=slot)
        self.note("forgot", slot=slot, **self._ask("ForgetBefore", slot=slot)[0])

    def publish(self, slot, lane, parent, length):
        data, life = fresh_bytes(length), {"life": self.life, "disk": self.disk}
        self.floor = max(self.floor, slot + 1)
        block = {"place": self.ledger.place(slot, lane), "parent": parent, "length": length}
        block |= {"signer": self.key.hex(), "hash": digest(data)}
        begin = pb.PublishRequest.Begin(
            slot=slot, lane=lane, parent=pb.BlockRef(id=bytes.fromhex(parent)) if parent else None,
            length=length if self.ledger.states_length() else None,
        )  # fmt: skip
        parts = [
            pb.PublishRequest(data=data[at : at + 500_000]) for at in range(0, length, 500_000)
        ]
        parts = [pb.PublishRequest(begin=begin), *parts, pb.PublishRequest(finish=pb.Nothing())]
        self.note("offer", **block)
        fields, reply = self._try(self.api.Publish, iter(parts), _DEADLINE)
        fields |= life | {"host": self.index, "block": reply and reply.block.id.hex()}
        if reply:
            self.ledger.signed[self.key].append((slot, lane, parent))
        return self.ledger.note("published", **block, **fields)

    def _read(self, method, **request):
        ids, request = [], getattr(pb, f"{method}Request")(**request)
        fields, _ = self._try(
            lambda: self._take_blocks(getattr(self.api, method)(request, 120), ids)
        )
        return fields | {"blocks": ids}

    def read(self, block):
        return self.note("read", asked=block, **self._read("GetBlock", id=bytes.fromhex(block)))

    def read_range(self, lane, first, last=None, **more):
        fields = self._read("GetBlocks", lane=lane, first_slot=first, last_slot=last)
        return self.note("range", lane=lane, first=first, last=last, **fields, **more)

    def list_proofs(self):
        fields, proofs = self._try(
            lambda: list(self.api.ListProofs(pb.ListProofsRequest(), _DEADLINE))
        )
        places = [self.ledger.place(proof.slot, proof.lane) for proof in proofs or ()]
        return self.note("proofs", places=places, **fields)

    def send(self, method, to, length):
        """By "SendMessage", "Ask" or "SendVote"."""
        data = fresh_bytes(length)
        sent = {
            "method": method,
            "sender": self.key.hex(),
            "to": to and to.hex(),
            "hash": digest(data),
        }
        self.note("sending", **sent)
        fields, reply = self._ask(method, to=to, topic=_TOPIC, data=data)
        answer = reply.data.decode(errors="replace") if reply and method == "Ask" else None
        self.note("was_sent", answer=answer, length=length, **sent, **fields)
