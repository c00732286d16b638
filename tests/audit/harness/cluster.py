"""A cluster of honest nodes, perhaps with one dishonest validator, and the record of its run."""

import itertools
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nacl.signing import SigningKey

from checker import liveness
from checker.record import History, Record, name, payload, slot_of, unname
from harness import PATIENCE, sleep_until, wait_for
from harness.api import pb
from harness.network import Network
from harness.node import Node
from harness.rogue import Rogue
from spec import shreds
from spec.cluster import Rules

_WORKER = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:])
_BASE_PORTS = itertools.cycle(range(10_000 + 1000 * _WORKER, 11_000 + 1000 * _WORKER, 100))


def each(items, action):
    """Does something to all the items at once, and gives the results."""
    with ThreadPoolExecutor(max(1, len(items))) as pool:
        return list(pool.map(action, items))


def _toml(file):
    def lines(table):
        return [f"{key} = {json.dumps(value)}" for key, value in table.items()]

    text = lines({k: v for k, v in file.items() if k not in ("protocol", "validator")})
    text += ["[protocol]", *lines(file["protocol"])]
    for validator in file["validator"]:
        text += ["[[validator]]", *lines(validator)]
    return "\n".join(text) + "\n"


class Cluster:
    """Validators are numbered as in `stakes`. With `rogue`, the audit itself plays the last.

    A stake of None makes a node that the validator file does not list. The validators in
    `guarded` have a transport key, and leave their signing key to a `Signer`. The first epoch
    ends at `last_slot`. A `rogue` is there to watch the relays, so its cluster relays every block,
    unless `path` is "one_hop". If it is "lanes", all happens in the second of two, by stripes.
    """

    node_kind = Node

    # Loopback stands for an ordinary network.
    SETTINGS = "max_datagram_bytes = 1452\n"

    def __init__(
        self, stakes, rogue=False, leaders=(), slot_ms=400, limit=8_000_000, link_mbit=0,
        schedule="clock", guarded=(), booking=(), last_slot=None, lanes=1, path="trees", **protocol,
    ):  # fmt: skip
        self.path = path
        if path == "lanes":
            lanes, leaders = 2, [it for n in leaders for it in ((n + 1) % len(stakes), n)]
        self.folder = Path(tempfile.mkdtemp(prefix="kestrel-audit-"))
        self.base_port = next(_BASE_PORTS)
        self.reads_at_once = True
        self.root = None
        self.companions, self.mount_points = [], []
        self.keys = [SigningKey(random.Random(n).randbytes(32)) for n in range(len(stakes))]
        self.transport_keys = {n: SigningKey.generate() for n in guarded}
        self.file = dict(
            cluster=os.urandom(32).hex(),
            genesis_unix_ms=int(time.time() * 1000) + 500,
            schedule=schedule,
            slot_ms=slot_ms,
            max_block_bytes=limit,
            protocol={"direct": not rogue or path == "one_hop", **protocol},
            validator=[
                dict(
                    key=self.key(n).hex(), stake=stake, address=self.address(n), link_mbit=link_mbit
                )
                for n, stake in enumerate(stakes)
                if stake is not None
            ],
        )
        for n in guarded:
            self.file["validator"][n]["transport_key"] = self.transport_key(n).hex()
        for n in booking:
            self.file["validator"][n]["books_slots"] = True
        if last_slot is not None:
            self.file["last_slot"] = last_slot
        if lanes > 1:
            self.file["lanes"] = lanes
        if leaders:
            self.file["leaders"] = [self.key(n).hex() for n in leaders]
        (self.folder / "validators.toml").write_text(_toml(self.file))
        self.rules = Rules(self.file, path == "lanes")
        honest = range(len(stakes) - rogue)
        self.record = Record()
        honest_keys = [self.key(n).hex() for n in honest]
        self.record.note(
            "setup", file=self.file, nodes=list(honest), honest_keys=honest_keys, path=path
        )
        self.network = Network(self.base_port, len(stakes))
        self.nodes = [
            self.node_kind(self, n, self.transport_keys.get(n, self.keys[n])) for n in honest
        ]
        self.rogue = Rogue(self, len(honest)) if rogue else None
        for node in (node for node in self.nodes if stakes[node.index] is None):
            node.configure(before=f'bind = "{self.address(node.index)}"\n')
        for n in guarded:
            self.nodes[n].configure(before=f'remote_signer = "{self.key(n).hex()}"\n')

    def key(self, index):
        return bytes(self.keys[index].verify_key)

    def transport_key(self, index):
        return bytes(self.transport_keys.get(index, self.keys[index]).verify_key)

    def address(self, index):
        return f"127.0.0.1:{self.base_port + index}"

    def index_of(self, rank):
        return [self.key(n) for n in range(len(self.keys))].index(self.rules.members[rank].key)

    def leader(self, slot):
        return [self.key(n) for n in range(len(self.keys))].index(self.rules.leader_key(slot))

    def name_leader(self, slot, index):
        """Settles who leads a slot that follows consensus. It tells no node."""
        self.rules.slot_leaders[slot] = self.key(index)
        self.record.note("leader", slot=slot, key=self.key(index).hex())

    def extension(self, last: int) -> pb.Epoch:
        """The request that extends the validator file's epoch. It tells no node."""
        validators = [
            pb.Validator(**entry | {"key": bytes.fromhex(entry["key"])})
            for entry in self.file["validator"]
        ]
        leaders = [bytes.fromhex(key) for key in self.file.get("leaders", [])]
        return pb.Epoch(last_slot=last, validators=validators, leaders=leaders)

    def epoch(self, first, stakes, leaders, last=2**50):
        """Settles an epoch, and gives it as the request for AddEpoch. It tells no node."""
        keys = [self.key(n) for n in leaders]
        if keys:
            self.rules.epoch_leaders[first] = keys
        in_hex = [key.hex() for key in keys]
        self.record.note("epoch", slot=first, last=last, stakes=stakes, leaders=in_hex)
        validators = [
            pb.Validator(key=self.key(n), stake=stake, address=self.address(n))
            for n, stake in enumerate(stakes)
            if stake is not None
        ]
        for n in self.transport_keys:
            validators[n].transport_key = self.transport_key(n)
        return pb.Epoch(first_slot=first, last_slot=last, validators=validators, leaders=keys)

    def mount_tmpfs(self, folder, size):
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "audit", folder], check=True)
        self.mount_points.append(folder)

    def chain(self):
        """The rooted chain, oldest first."""
        root = self.root  # A later one may not be in the record that is read.
        return sorted(History(self.record).chain(root), key=slot_of)

    def slot(self):
        return self.rules.slot_at(time.time())

    def next_slot(self, leader, after=0.0):
        """The first slot of a validator's that starts more than `after` seconds from now."""
        last, stride = max(-1, self.rules.slot_at(time.time() + after)), self.rules.stride
        slots = itertools.count(last + stride, stride)
        return next(slot for slot in slots if self.leader(slot) == leader.index)

    def running(self):
        return [node for node in self.nodes if node.process]

    def start(self, nodes=None):
        each(nodes or self.nodes, lambda node: node.start("empty"))
        each(self.running(), Node.wait_ready)
        return self

    def publish(self, node, parent, recipe):
        """Gets a block published in one of a node's slots, going on to the next if too late."""

        def once():
            node.name_the_root_if_awaited()
            slot = self.next_slot(node)
            sleep_until(self.rules.start_of(slot) - 0.3)
            result = node.publish(slot, parent, recipe)
            assert result.code in ("OK", "FAILED_PRECONDITION", "UNAVAILABLE"), result
            return result.block

        return wait_for(once, f"node {node.index} to publish")

    def sign_as(self, leader, slot, parent, recipe):
        """The name and the sets of the block that an honest leader makes of these bytes."""
        sets = shreds.cut(self.rules, self.keys[leader], slot, unname(parent), payload(recipe))
        block = name(slot, sets[-1][0].header.id)
        self.record.note("signed", block=block, parent=parent, recipe=recipe, valid=True)
        return block, sets

    def wait_complete(self, block, nodes=None):
        for node in nodes or self.running():
            wait_for(lambda: block in node.blocks("complete"), f"node {node.index} to get {block}")

    def finalize(self, block):
        self.root = block
        for node in self.running():
            node.set_root(block)
            wait_for(lambda: block in node.blocks("rooted"), f"node {node.index} to root {block}")

    def due(self, kind, slot, block=None):
        live = [node.index for node in self.running()]
        self.record.note("due", kind=kind, slot=slot, block=block, live=live)

    def settle(self):
        """Ends the faults, and questions every node until none owes anything, or patience ends."""
        self.network.lose(0)
        for node in self.running():
            node.note("counters", counters=dict(node.status().counters))
        each([node for node in self.nodes if not node.process], Node.start)
        slot = self.record.note("settle", slot=self.slot(), root=self.root).slot
        # The running slot is owed a verdict only once it has ended, and it may be a long one.
        slot_left = max(0, self.rules.start_of(slot + 1) - time.time())
        chain = History(self.record).chain(self.root)
        deadline = time.monotonic() + slot_left + PATIENCE
        unread = {node: set(chain) for node in self.nodes}

        def question(node):
            if self.root and self.root not in node.blocks("rooted"):
                node.set_root(self.root)
            unread[node] = {block for block in unread[node] if node.read(block).code != "OK"}
            for block in node.blocks("complete") - chain:
                node.read(block)
            node.forks(), node.proofs(), node.epoch_files()
            return node.status()

        self._inform(each(self.nodes, question))
        while liveness.outstanding(judged := self.record[:]) and time.monotonic() < deadline:
            time.sleep(0.5)
            self._inform(each(self.nodes, question))
        self.record.note("settled", at=judged[-1].t)

    def _inform(self, statuses):
        """Names the root at the nodes that wait for it (D4). A node is never told twice."""
        for node, status in zip(self.nodes, statuses):
            if status.not_ready == pb.NOT_READY_UNCONFIRMED and not node.was_ready_or_told():
                node.name_the_root()

    def stop(self):
        for companion in self.companions:
            companion.stop()
        each(self.running(), Node.kill)
        for mount_point in self.mount_points[::-1]:
            subprocess.run(["umount", "--lazy", "--quiet", mount_point])
        if self.rogue:
            self.rogue.stop()
        if count := self.network.counters()["oversized"]:
            self.record.note("bad_datagrams", count=count, flaw="over 1,452 bytes")
        self.network.close()

    def remove(self, evidence):
        """Removes its files, but for the record and the logs, which go to the folder `evidence`."""
        shutil.rmtree(evidence, ignore_errors=True)
        evidence.mkdir(parents=True)
        self.record.save(evidence / "record.jsonl")
        for log in self.folder.glob("node-*/log"):
            shutil.copy(log, evidence / f"{log.parent.name}.log")
        shutil.rmtree(self.folder, ignore_errors=True)
