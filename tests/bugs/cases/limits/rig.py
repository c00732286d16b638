"""The project's `wanlab` (plain `kestrel node` processes on imitated links), with a client that records more.

It needs root, `cc`, `ip` and /dev/net/tun. $KESTREL is the program, and $PROJECT the checkout.
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from math import inf
from pathlib import Path

sys.dont_write_bytecode = True
if not {"KESTREL", "PROJECT"} <= set(os.environ):
    print("CANNOT TELL: set KESTREL to the program, and PROJECT to the checkout")
    sys.exit(2)
sys.argv[0] = os.path.abspath(sys.argv[0])
os.environ["KESTREL"] = os.path.abspath(os.environ["KESTREL"])
os.environ["PROJECT"] = os.path.abspath(os.environ["PROJECT"])
os.chdir(os.environ["PROJECT"])
sys.path[:0] = [os.path.abspath(it) for it in ("tests/bugs/network", "tests/audit")]
# A shared disk would add stalls of its own.
tempfile.tempdir = os.environ.get("DATA", "/dev/shm")

import wanlab
from harness.api import connect, grpc, pb
from wanlab import CONTROL, KESTREL, main, sleep_until, spawn  # noqa: F401


def setting(name, default):
    """A number that the environment may replace."""
    return type(default)(os.environ.get(name, default))


class Rig(wanlab.Lab):
    """Blocks state their length.

    With `by_votes`, a leader builds on its own node's tip, and only a block that two thirds have connected is rooted.
    Otherwise it builds on the last block whose Publish returned OK, and that is rooted 2 s later."""

    states_length, by_votes = True, False

    def __init__(self, *args, **options):
        super().__init__(*args, **options)
        # The imitated network must not wait for a core.
        os.setpriority(os.PRIO_PROCESS, self.wan.pid, -15)
        self.connected, self.rooted = {}, {}
        self.final = [None] * self.lanes
        self.tips = {}

    def _listen(self, i, events):
        def noted():
            for event in events:
                kind = event.WhichOneof("kind")
                if kind in ("connected", "rooted"):
                    block = getattr(event, kind)
                    getattr(self, kind).setdefault((i, block.slot, event.lane), event.unix_nanos / 1e9)
                    if kind == "connected" and self.by_votes:
                        self._vote(i, event.lane, block)
                yield event

        super()._listen(i, noted())

    def _vote(self, i, lane, ref):
        block = self.blocks.get((ref.slot, lane))
        if block and self._descends(block, self.final[lane]):
            block.ref = ref
            if ref.slot > getattr(self.tips.get((i, lane)), "slot", -1):
                self.tips[i, lane] = block
            if 3 * sum((node, ref.slot, lane) in self.connected for node in range(self.n)) > 2 * self.n:
                self.final[lane] = block

    @staticmethod
    def _descends(block, ancestor):
        while block is not None and ancestor is not None and block.slot > ancestor.slot:
            block = block.parent
        return ancestor is None or block is ancestor

    def _root(self, nodes):
        if not self.by_votes:
            return super()._root(nodes)
        request = pb.SetRootRequest(cut=pb.Cut(tips=[it.ref.id if it else b"" for it in self.final]), last=not any(self.final))
        for i in nodes:
            self.stubs[i].SetRoot.future(request, timeout=2).add_done_callback(lambda _: None)

    def _parent(self, block):
        if not self.by_votes:
            return self.chains[block.lane][-1] if self.chains[block.lane] else None
        tip, final = self.tips.get((block.leader, block.lane)), self.final[block.lane]
        return tip if tip and self._descends(tip, final) else final

    def _publish(self, block, pieces, over):
        block.parent, chain = self._parent(block), self.chains[block.lane]
        length = {"length": block.size} if self.states_length else {}
        begin = pb.PublishRequest.Begin(slot=block.slot, parent=block.parent and block.parent.ref, **length, **self._lane(block.lane))
        parts = [{"begin": begin}, {"data": self.data[:block.size]}, {"finish": pb.Nothing()}]
        try:
            block.ref = self.stubs[block.leader].Publish(iter([pb.PublishRequest(**it) for it in parts]), timeout=20).block
            block.ended = time.time()
            if block.parent is (chain[-1] if chain else None):
                chain.append(block)
        except grpc.RpcError as error:
            block.ended, block.error = time.time(), f"{error.code().name}: {error.details()}"

    def advised(self, node):
        """A slot's worth of the capacity that the node tells just now."""
        return int(self.stubs[node].GetStatus(pb.GetStatusRequest(), timeout=5).capacity_bytes_per_second * self.slot_s)

    def resident_mb(self, i):
        with open(f"/proc/{self.processes[i].pid}/status") as file:
            return int(re.search(r"VmRSS:\s+(\d+)|$", file.read())[1] or 0) / 1e3

    def waits(self, block, table=None):
        """The seconds from the leader's last shred until each other node had the block."""
        sent = self.sent.get((block.slot, block.lane), block.ended)
        ats = [(table or self.complete).get((i, block.slot, block.lane), inf) for i in range(self.n) if i != block.leader]
        return [(it[0] if isinstance(it, tuple) else it) - sent for it in ats]

    def timeline(self, step=2):
        """Prints what became of the blocks, and what the nodes said, for each `step` seconds."""
        print("  second  blocks refused failed  signed MB/s  on time  slowest s  told MB/s    measured overloaded bottleneck")
        for k in range(int(max(it.t for it in self.blocks.values()) // step) + 1):
            blocks = [it for it in self.blocks.values() if it.t // step == k]
            taken = [it for it in blocks if not it.error]
            refused = sum("nothing of it was signed" in (it.error or "") for it in blocks)
            waits = [wait for it in taken for wait in self.waits(it)] or [0]
            said = [(i, it) for at, i, it in self.statuses if at // step == k]
            told = [it.capacity_bytes_per_second / 1e6 for _, it in said] or [0]
            print(f"  {k * step:6} {len(blocks):7} {refused:7} {len(blocks) - len(taken) - refused:6} {sum(it.size for it in taken) / step / 1e6:12.2f}"
                  f" {sum(it <= 1 for it in waits) / len(waits):8.0%} {max(waits):10.1f}  {min(told):5.2f} to {max(told):<6.2f}"
                  f" {len({i for i, it in said if it.capacity_measured}):4} {len({i for i, it in said if it.overloaded}):8}"
                  f"      {' '.join(sorted({it.bottleneck for _, it in said}))}")
        print(f"  the imitated network ran at most {self.net[0] * 1000:.0f} ms behind")

    def chain(self, lane=0):
        """The final blocks of a lane, oldest first."""
        blocks, block = [], self.final[lane] if self.by_votes else (self.chains[lane] or [None])[-1]
        while block:
            blocks, block = [block, *blocks], block.parent
        return blocks

    def own_disk(self, i):
        """Puts the node's data on a loop device of its own, before it starts. Returns the device's numbers."""
        data = self.dir / f"c/node-{i}/data"
        before = data.rename(data.with_name("before"))
        device = loop_disk(data, 1500)
        subprocess.run(["cp", "-a", f"{before}/.", data], check=True)
        return device

    def cgroup(self, controller, nodes, threads=()):
        return cgroup(controller, [self.processes[i].pid for i in nodes], threads)


def loop_disk(folder, megabytes):
    """Mounts a new image at `folder`, and returns its device's numbers. It goes with the script's mount namespace."""
    folder.mkdir()
    subprocess.run(f"truncate -s {megabytes}M {folder}.img && mkfs.ext4 -q -E lazy_itable_init=0,lazy_journal_init=0 {folder}.img"
                   f" && mount -o loop {folder}.img {folder} && rmdir {folder}/lost+found", shell=True, check=True)
    return f"{os.major(folder.stat().st_dev)}:{os.minor(folder.stat().st_dev)}"


@contextlib.contextmanager
def cgroup(controller, processes, threads=()):
    """A new cgroup (version 1) with only these in it. It gives a function that writes one of its settings."""
    own = re.search(rf"^\d+:(?:.*,)?{controller}(?:,.*)?:(.*)$", Path("/proc/self/cgroup").read_text(), re.MULTILINE)[1]
    parent = Path(f"/sys/fs/cgroup/{controller}{own}")
    group = Path(tempfile.mkdtemp(prefix="kestrel-limits-", dir=parent))
    try:
        for name, members in ("cgroup.procs", processes), ("tasks", threads):
            for it in members:
                (group / name).write_text(str(it))
        yield lambda name, value: (group / f"{controller}.{name}").write_text(str(value))
    finally:
        for thread in (group / "tasks").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (parent / "tasks").write_text(thread)
        group.rmdir()


def cluster(scenario, during=lambda folder: None, options=(), data=None):
    """Runs `kestrel cluster`. `during` is given the folder of the nodes' sockets. Returns the run, its report and its record."""
    folder = Path(tempfile.mkdtemp(dir=os.environ["WANLAB_INSIDE"]))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    (folder / "scenario.toml").write_text(scenario)
    data = Path(data or folder)
    files = ["--scenario", folder / "scenario.toml", "--report", folder / "report", "--events", folder / "record", "--data", data]
    spawn(during, data)
    run = subprocess.run([KESTREL, "cluster", *files, *options], capture_output=True, text=True, check=False)
    assert run.returncode in (0, 1), run.stderr
    return run, json.loads((folder / "report").read_text()), [json.loads(it) for it in (folder / "record").read_text().splitlines()]


def stub_of(folder, node):
    """The API of a node of a run of `kestrel cluster`, once it answers."""
    while True:
        for path in folder.glob(f"*/{node}.sock"):
            with contextlib.suppress(grpc.RpcError):
                (stub := connect(f"unix:{path}")[1]).GetStatus(pb.GetStatusRequest(), timeout=1)
                return stub
        time.sleep(0.05)


def note_sets(stub, seen):
    """Adds the slot and lane of every signed set that a node has verified to `seen`."""
    with contextlib.suppress(grpc.RpcError):
        for it in stub.StreamBytes(pb.StreamBytesRequest()):
            seen.add((it.slot, it.lane))
