"""One honest validator: its process, and a client that records every call and event."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from checker.record import payload, slot_of
from harness import KESTREL, PATIENCE, wait_for
from harness.api import attempt, connect, describe, grpc, named, pb, ref
from harness.lanes import InLastLane
from harness.layout import stored_epochs

CONFIG = """\
key_file = "node.key"
validator_file = "../validators.toml"
data_dir = "disk/data"

[api]
listen = ["unix:api.sock", "127.0.0.1:{port}"]
token_file = "api.token"
"""
_PIECE = 100_000
_FAULTS = "start", "kill", "crashed", "pause", "resume", "cut", "heal", "events_end"


class Node:
    def __init__(self, cluster, index, key):
        self.cluster, self.index = cluster, index
        self.folder = cluster.folder / f"node-{index}"
        self.data = self.folder / "disk/data"
        self.token = os.urandom(16).hex()
        self.environment, self.launcher = {}, []
        self.life, self.disk, self.process, self.is_up = 0, 0, None, False
        self.events, self._start_in_config = [], None
        self._reader = ThreadPoolExecutor(1)
        self.data.parent.mkdir(parents=True)
        (self.folder / "node.toml").write_text(cluster.SETTINGS + CONFIG.format(port=cluster.base_port + index))
        for file, secret in ("node.key", bytes(key).hex()), ("api.token", self.token):
            (self.folder / file).touch(0o600)
            (self.folder / file).write_text(secret + "\n")

    def note(self, op, **fields):
        return self.cluster.record.note(op, node=self.index, **fields)

    def configure(self, before="", after=""):
        """Adds keys at the top of its config, or tables at the end."""
        config = self.folder / "node.toml"
        config.write_text(before + config.read_text() + after)

    def configure_start(self, block, more=""):
        self._start_in_config = block
        self.configure(after=f'[start]\nblock = "{block}"\n{more}')

    def name_upstreams(self, indexes):
        """The first is named with its key, and the others by their addresses alone."""
        keys = [self.cluster.transport_key(n).hex() for n in indexes]
        first, *others = map(self.cluster.address, indexes)
        self.configure(before=f"upstreams = {json.dumps([f'{keys[0]}@{first}', *others])}\n")
        self.note("upstreams", named=keys)

    def allow_followers(self, listed=(), anyone_up_to=0):
        keys = [self.cluster.transport_key(n).hex() for n in listed]
        self.configure(after=f"[feed]\nkeys = {json.dumps(keys)}\nanyone_up_to = {anyone_up_to}\n")
        self.note("policy", listed=keys, anyone_up_to=anyone_up_to)

    # The process

    def run(self, verb):
        """Runs a command on its config, to its end."""
        options = dict(cwd=self.folder, env=os.environ | self.environment, timeout=PATIENCE)
        command = [KESTREL, verb, "--config", "node.toml"]
        return subprocess.run(command, capture_output=True, text=True, **options)

    def format(self):
        run = self.run("format")
        assert run.returncode == 0, run.stderr

    def recover(self):
        """A recovery must refuse an archive that is unmounted, and is then run again."""

        def has_recovered():
            run = self.run("recover")
            assert run.returncode == 0 or "the archive has no identity" in run.stderr, run.stderr
            return run.returncode == 0

        wait_for(has_recovered, "the recovery to find its archive")

    def needs_recovery(self):
        run = subprocess.run([KESTREL, "inspect", self.data], capture_output=True, text=True)
        return run.returncode != 0 and "kestrel recover" in run.stderr

    def start(self, disk="kept"):
        """Starts the node on its folder as it is, which `disk` describes, and follows it."""
        self.note("start", life=self.life + 1, disk=disk)
        self.events = []
        if disk == "empty" or not self.life:
            self.format()
        if self._start_in_config and disk == "empty":
            start = dict(block=self._start_in_config, start=True)
            self.note("ask_root", **start)
            self.note("set_root", code="OK", began=time.time(), **start)
        self._spawn()
        self._connect(disk)
        stream = self.api.Subscribe(pb.SubscribeRequest(from_slot=0))
        self._follower = threading.Thread(target=self._follow, args=[stream])
        self._follower.start()
        stream.initial_metadata()
        # This floor rules nothing out, so the node's record and its clock stay under test.
        if disk == "kept" or not self.cluster.rules.follows_consensus:
            self.allow_signing_from(0)
        self.status()
        self.note("up")
        self.is_up = True

    def _spawn(self):
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen(
                [*self.launcher, KESTREL, "node", "--config", "node.toml"],
                cwd=self.folder, stderr=log, env=os.environ | self.environment,
            )  # fmt: skip

    def _connect(self, disk):
        wait_for(self._listens, f"node {self.index} to start")
        self._channel, self.api = connect(f"unix:{self.folder}/api.sock")
        if self.cluster.path == "lanes":
            self.api = InLastLane(self.api, self.cluster.rules.lanes)
        self.life, self.disk = self.life + 1, self.disk + (disk != "kept")

    def _listens(self):
        assert self.process.poll() is None, (self.folder / "log").read_text()[-2000:]
        with socket.socket(socket.AF_UNIX) as probe:
            return probe.connect_ex(str(self.folder / "api.sock")) == 0

    def _follow(self, stream):
        with suppress(grpc.RpcError):
            for event in stream:
                entry = self.note("event", life=self.life, **describe(event))
                self.events.append(entry)
                if entry.kind == "complete" and not entry.replayed and self.cluster.reads_at_once:
                    self._reader.submit(self.read, entry.block)
        self.note("events_end", life=self.life, code=stream.code().name, why=stream.details())

    def kill(self, how=signal.SIGKILL):
        """Ends the process, and gives its exit code."""
        process, self.process, self.is_up = self.process, None, False
        if process.poll() is not None:
            self.note("crashed", code=process.returncode)
        self.note("kill", life=self.life, peak_mb=_peak_mb(process))
        process.send_signal(how)
        code = process.wait(PATIENCE)
        self._follower.join()
        self._channel.close()
        return code

    def back_up(self):
        """Copies the data folder while the node runs. A file that goes meanwhile is left out."""
        with suppress(shutil.Error):
            shutil.copytree(self.data, self.folder / "backup")

    def restart_on(self, disk):
        """Restarts it on its "kept" disk, on an "empty" one, or on its "backup"."""
        self.kill()
        if disk != "kept":
            shutil.rmtree(self.data)
        if disk == "backup":
            shutil.move(self.folder / "backup", self.data)
            if self.needs_recovery():
                self.recover()
        self.start(disk)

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

    def was_ready_or_told(self):
        """Whether it has been ready, or has taken a call that names the root."""
        life = [e for e in list(self.cluster.record) if (e.node, e.life) == (self.index, self.life)]
        was_told = any(e.op in ("set_root", "no_root") and e.code == "OK" for e in life)
        return was_told or any(e.ready or e.kind == "ready" for e in life)

    def diagnosis(self):
        """Its state and its latest doings, for whoever has only a failed test's output."""
        lines = [f"node {self.index}, in life {self.life} on disk {self.disk}"]
        if self.process and self.life:
            threads = Path(f"/proc/{self.process.pid}/task").glob("*")
            with suppress(OSError):
                lines.append(f"threads: {dict(Counter(map(_where_it_waits, threads)))}")
            fields, status = self._call("GetStatus", pb.GetStatusRequest(), within=3)
            lines.append(f"status: {_summary(status) if status else fields['code']}")
        own = [entry for entry in list(self.cluster.record) if entry.node == self.index]
        faults = [entry for entry in own if entry.op in _FAULTS]
        events = [entry for entry in own if entry.op == "event"]
        failed = [entry for entry in own if entry.code not in (None, "OK") and entry not in faults]
        for entry in sorted(faults[-6:] + events[-3:] + failed[-3:], key=lambda entry: entry.t):
            fields = (f"{key}={str(value)[:100]}" for key, value in entry.items() if key != "node")
            lines.append(" ".join(fields))
        with suppress(FileNotFoundError):
            lines += (self.folder / "log").read_text().splitlines()[-6:]
        return "\n    ".join(lines)

    def name_the_root(self) -> None:
        self.set_root(self.cluster.root) if self.cluster.root else self.set_no_root()

    def name_the_root_if_awaited(self) -> None:
        if self.status().not_ready == pb.NOT_READY_UNCONFIRMED:
            self.name_the_root()

    def wait_ready(self):
        def is_ready() -> bool:
            self.name_the_root_if_awaited()
            return self.status().ready

        wait_for(is_ready, f"node {self.index} to be ready")

    # Calls

    def _call(self, method, request, collect=lambda reply: reply, within=PATIENCE, ask=None):
        """The fields of the call's entry, and the reply.

        `ask` is an entry to note first. It never precedes the start of the life that gets the call.
        """
        fields, call = dict(life=self.life, began=time.time()), getattr(self.api, method)
        if ask:
            self.note(**ask)
        try:
            code, reply = attempt(lambda: collect(call(request, within)))
        except ValueError:
            code, reply = "CHANNEL_CLOSED", None
        # The node ends a call at its deadline too, with another code, and may be the first to.
        if code == "CANCELLED" and time.time() - fields["began"] > 0.9 * within:
            code = "DEADLINE_EXCEEDED"
        return fields | dict(code=code), reply

    def status(self):
        fields, status = self._call("GetStatus", pb.GetStatusRequest())
        assert status, f"node {self.index} gave no status: {fields['code']}"
        fields |= dict(ready=status.ready, why=pb.NotReady.Name(status.not_ready))
        fields["current"] = status.current
        fields |= dict(epochs=list(status.epochs), lost_epochs=list(status.lost_epochs))
        fields |= dict(running=_if_set(status, "slot"), stake=status.stake)
        fields |= dict(depth=_if_set(status.feed, "depth"), upstream=status.feed.upstream_key.hex())
        fields["feeding"] = [key.hex() for key in status.feed.feeding]
        self.note("status", root=named(status.root), tip=named(status.tip), **fields)
        return status

    def counter(self, what):
        """The counter with this name, or the only one whose name ends in these words."""
        counters = self.status().counters.items()
        (value,) = (value for name, value in counters if f"_{name}".endswith(f"_{what}"))
        return value

    def publish(self, slot, parent, recipe, before_finish=lambda: True, before_data=lambda: None):
        """Streams a block, and finishes it if `before_finish` returns true."""
        block = dict(slot=slot, parent=parent, recipe=recipe)
        data = payload(recipe)

        def parts():
            yield pb.PublishRequest(begin=pb.PublishRequest.Begin(slot=slot, parent=ref(parent)))
            before_data()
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
        return self._name_root("SetRoot", pb.SetRootRequest, block=block)

    def set_no_root(self):
        fields, _ = self._call("SetRoot", pb.SetRootRequest(last=True), ask=dict(op="ask_no_root"))
        return self.note("no_root", **fields)

    def start_from(self, block):
        return self._name_root("StartFrom", pb.StartFromRequest, block=block, start=True)

    def _name_root(self, method, request, **root):
        ask = dict(op="ask_root", **root)
        fields, reply = self._call(method, request(block=ref(root["block"])), ask=ask)
        return self.note("set_root", rooted=bool(reply and reply.rooted), **root, **fields)

    def _call_about(self, slot, op, method, request, **more):
        fields, _ = self._call(method, request, ask=dict(op=f"ask_{op}", slot=slot, **more))
        return self.note(op, slot=slot, **more, **fields)

    def fill_from(self, slot):
        return self._call_about(slot, "fill", "FillFrom", pb.FillFromRequest(slot=slot))

    def allow_signing_from(self, slot):
        request = pb.AllowSigningFromRequest(slot=slot)
        return self._call_about(slot, "floor", "AllowSigningFrom", request)

    def open_slot(self, slot, leader=None):
        key = self.cluster.key(self.cluster.leader(slot) if leader is None else leader)
        return self._call_about(slot, "open", "OpenSlot", pb.OpenSlotRequest(slot=slot, leader=key))

    def add_epoch(self, epoch, settled=False):
        """If the epoch is `settled`, the checker holds the node to it."""
        return self._call_about(epoch.first_slot, "add_epoch", "AddEpoch", epoch, settled=settled)

    def leaders(self, slot, count):
        fields, reply = self._call("GetLeaders", pb.GetLeadersRequest(first_slot=slot, count=count))
        keys = [key.hex() for key in reply.leaders] if reply else []
        return self.note("leaders", slot=slot, leaders=keys, **fields).leaders

    def epoch_files(self):
        self.note("epoch_files", slots=stored_epochs(self.data))

    def await_block(self, block, within=PATIENCE):
        request = pb.AwaitBlockRequest(id=ref(block).id)
        fields, info = self._call("AwaitBlock", request, within=within)
        if info:
            fields |= dict(block=named(info.block), parent=named(info.parent), length=info.length)
            fields["signer"] = info.signer.hex()
        return self.note("awaited", asked=block, **fields)

    def fetch(self, block):
        self._call("Fetch", pb.FetchRequest(block=ref(block)))

    def forks(self):
        fields, reply = self._call("ListForks", pb.ListForksRequest())
        blocks = [named(entry.info.block) for entry in reply.blocks]
        return self.note("forks", blocks=blocks, **fields).blocks

    def proofs(self):
        fields, proofs = self._call("ListProofs", pb.ListProofsRequest(), list)
        pairs = [(proof.slot, proof.encoded.hex()) for proof in proofs if proof.leader_confirmed]
        return self.note("proofs", proofs=pairs, **fields).proofs


def _if_set(message, field):
    return getattr(message, field) if message.HasField(field) else None


def _where_it_waits(thread):
    return f"{(thread / 'comm').read_text().strip()} in {(thread / 'wchan').read_text()}"


def _summary(status):
    counters = {name: value for name, value in sorted(status.counters.items()) if value}
    return (
        f"ready={status.ready} not_ready={pb.NotReady.Name(status.not_ready)} "
        f"disk_fault={status.disk_fault} root={named(status.root)} tip={named(status.tip)} {counters}"
    )


def _peak_mb(process):
    if process.returncode is None:
        peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
        return peak and int(peak[1]) * 1024 / 1e6
