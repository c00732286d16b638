"""One honest validator: its process, and a client that records every call and event."""

import os
import re
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blake3 import blake3

from checker.record import payload, slot_of
from harness import KESTREL, PATIENCE, wait_for
from harness.api import attempt, connect, describe, named, pb, ref

CONFIG = """\
key_file = "node.key"
validator_file = "../validators.toml"
data_dir = "disk/data"

[api]
listen = ["unix:api.sock", "127.0.0.1:{port}"]
token_file = "api.token"
"""
_PIECE = 100_000


class Node:
    def __init__(self, cluster, index, key):
        self.cluster, self.index = cluster, index
        self.folder = cluster.folder / f"node-{index}"
        self.data = self.folder / "disk/data"
        self.token = os.urandom(16).hex()
        self.environment = {}
        self.life, self.process = 0, None
        self.events = []
        self._reader = ThreadPoolExecutor(1)
        self.data.parent.mkdir(parents=True)
        (self.folder / "node.toml").write_text(CONFIG.format(port=cluster.base_port + index))
        for file, secret in ("node.key", bytes(key).hex()), ("api.token", self.token):
            (self.folder / file).touch(0o600)
            (self.folder / file).write_text(secret + "\n")

    def note(self, op, **fields):
        return self.cluster.record.note(op, node=self.index, **fields)

    # The process

    def start(self, disk="kept"):
        """Starts the node on its folder as it is, which `disk` describes, and follows it."""
        self.note("start", life=self.life + 1, disk=disk)
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen(
                [KESTREL, "node", "--config", "node.toml"],
                cwd=self.folder, stderr=log, env=os.environ | self.environment,
            )  # fmt: skip
        wait_for(self._listens, f"node {self.index} to start")
        self._channel, self.api = connect(f"unix:{self.folder}/api.sock")
        self.life, self.events = self.life + 1, []
        stream = self.api.Subscribe(pb.SubscribeRequest(from_slot=0))
        self._follower = threading.Thread(target=attempt, args=[lambda: self._follow(stream)])
        self._follower.start()
        self.status()
        self.note("up")

    def _listens(self):
        assert self.process.poll() is None, (self.folder / "log").read_text()[-2000:]
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(str(self.folder / "api.sock")) == 0

    def _follow(self, stream):
        for event in stream:
            entry = self.note("event", life=self.life, **describe(event))
            self.events.append(entry)
            if entry.kind == "complete" and not entry.replayed and self.cluster.reads_at_once:
                self._reader.submit(self.read, entry.block)

    def kill(self, how=signal.SIGKILL):
        """Ends the process, and gives its exit code."""
        process, self.process = self.process, None
        if process.poll() is not None:
            self.note("crashed", code=process.returncode)
        self.note("kill", peak_mb=_peak_mb(process))
        process.send_signal(how)
        code = process.wait(PATIENCE)
        self._follower.join()
        self._channel.close()
        return code

    def following(self):
        return self._follower.is_alive()

    def pause(self):
        self.note("pause")
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)
        self.note("resume")

    def cut(self):
        self.cluster.network.cut(self.index)
        self.note("cut")

    def heal(self):
        self.note("heal")
        self.cluster.network.cut(self.index, off=False)

    def restart_alone(self, meanwhile=lambda: None):
        """Restarts it with no peers, and asks for all that it had: only its disk can answer."""
        self.kill()
        claimed = self.blocks("complete")
        meanwhile()
        self.cut()
        self.start()
        for block in claimed:
            self.read(block)
        self.proofs()
        self.status()
        self.heal()

    # What it has said in this life

    def blocks(self, kind):
        return {event.block for event in list(self.events) if event.kind == kind}

    def told(self, kind, slot=None):
        return [e for e in list(self.events) if e.kind == kind and slot in (None, e.slot)]

    def wait_ready(self):
        wait_for(lambda: self.status().ready, f"node {self.index} to be ready")

    # Calls

    def _call(self, method, request, collect=lambda reply: reply):
        """The fields of the call's entry, and the reply."""
        fields = dict(life=self.life, began=time.time())
        try:
            code, reply = attempt(lambda: collect(getattr(self.api, method)(request, PATIENCE)))
        except ValueError:
            code, reply = "CHANNEL_CLOSED", None
        return fields | dict(code=code), reply

    def status(self):
        fields, status = self._call("GetStatus", pb.GetStatusRequest())
        assert status, f"node {self.index} gave no status: {fields['code']}"
        self.note("status", ready=status.ready, root=named(status.root), **fields)
        return status

    def counter(self, what):
        """The counter with this name, or the only one whose name ends in these words."""
        counters = self.status().counters.items()
        (value,) = (value for name, value in counters if f"_{name}".endswith(f"_{what}"))
        return value

    def publish(self, slot, parent, recipe, before_finish=lambda: True):
        """Streams a block, and finishes it if `before_finish` returns true."""
        block = dict(slot=slot, parent=parent, recipe=recipe)
        data = payload(recipe)

        def parts():
            yield pb.PublishRequest(begin=pb.PublishRequest.Begin(slot=slot, parent=ref(parent)))
            for at in range(0, len(data), _PIECE):
                yield pb.PublishRequest(data=data[at : at + _PIECE])
            if before_finish():
                self.note("offer", **block)
                yield pb.PublishRequest(finish=pb.Nothing())

        fields, reply = self._call("Publish", parts())
        return self.note("published", block=reply and named(reply.block), **block, **fields)

    def read(self, block=None, slot=None):
        """Reads a block by its name, or by its slot alone."""
        hasher, got = blake3(), dict(length=0)

        def collect(stream):
            for part in stream:
                got.setdefault("block", named(part.info.block))
                got["length"] += len(part.data)
                hasher.update(part.data)

        slot = slot_of(block) if block else slot
        request = pb.GetBlockRequest(slot=slot, id=block and ref(block).id)
        fields, _ = self._call("GetBlock", request, collect)
        return self.note("read", slot=slot, asked=block, hash=hasher.hexdigest(), **got, **fields)

    def set_root(self, block):
        self.note("ask_root", block=block)
        fields, reply = self._call("SetRoot", pb.SetRootRequest(block=ref(block)))
        return self.note("set_root", block=block, rooted=bool(reply and reply.rooted), **fields)

    def fetch(self, block):
        self._call("Fetch", pb.FetchRequest(block=ref(block)))

    def forks(self):
        fields, reply = self._call("ListForks", pb.ListForksRequest())
        blocks = [named(entry.info.block) for entry in reply.blocks]
        return self.note("forks", blocks=blocks, **fields).blocks

    def proofs(self):
        fields, proofs = self._call("ListProofs", pb.ListProofsRequest(), list)
        pairs = [(proof.slot, proof.encoded.hex()) for proof in proofs]
        return self.note("proofs", proofs=pairs, **fields).proofs


def _peak_mb(process):
    if process.returncode is None:
        peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
        return peak and int(peak[1]) * 1024 / 1e6
