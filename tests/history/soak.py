"""Runs a ledger on four nodes that share one archive, and kills them at random.

Node 0 is never killed, so that its memory shows any leak. Node 1 three times falls further behind
than its disk holds, and must catch up within its limit. Near the end, the last node loses its
disk, joins late, and fills in the chain. Then every rooted block is read back from every node, and
each data folder is verified together with the archive.
"""

import argparse
import ctypes
import os
import random
import re
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
os.environ.setdefault("GRPC_VERBOSITY", "NONE")

import grpc

sys.path.append(str(Path(__file__).parents[2] / "crates/api/proto"))
pb, services = grpc.protos_and_services("kestrel/v1/turbine.proto")

KESTREL = os.environ["KESTREL"]
NODES = 4
PATIENCE = 120
# The root follows the best block at this distance.
ROOT_LAG = 3
MEMORY_BOUND_MB = 160
# For this many seconds, a node that is far behind finds its archive gone.
OUTAGE = 10


def wait_for(condition, what, patience=PATIENCE):
    deadline = time.monotonic() + patience
    while not (result := condition()):
        assert time.monotonic() < deadline, f"waited {patience} s for {what}"
        time.sleep(0.1)
    return result


def attempt(call):
    """The reply, or None if the node refused or is down."""
    try:
        return call()
    except grpc.RpcError:
        return None


def contents(slot, length):
    return random.Random(slot).randbytes(length)


class Node:
    def __init__(self, folder, archive, limit):
        self.folder, self.peak_mb = folder, 0
        # Whoever stops and starts the node holds this.
        self.in_hand = threading.Lock()
        self.may_exceed_limit = False
        config = folder / "node.toml"
        text = re.sub(r"listen = \[.*\]", 'listen = ["unix:api.sock"]', config.read_text())
        config.write_text(f'{text}[history]\narchive = "{archive}"\nlocal_limit_bytes = {limit}\n')
        options = [("grpc.default_authority", "localhost"), ("grpc.max_reconnect_backoff_ms", 200)]
        channel = grpc.insecure_channel(f"unix:{folder}/api.sock", options)
        self.api = services.TurbineStub(channel)
        self.start()

    def start(self):
        with open(self.folder / "log", "a") as log:
            command = [KESTREL, "node", "--config", self.folder / "node.toml"]
            self.process = subprocess.Popen(command, stderr=log)

    def wipe(self):
        shutil.rmtree(self.folder / "data")
        command = [KESTREL, "format", "--config", self.folder / "node.toml"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def kill(self):
        has_crashed = self.process.poll() not in (None, -signal.SIGKILL)
        assert not has_crashed, (self.folder / "log").read_text()[-2000:]
        if self.process.returncode is None:
            self.peak_mb = max(self.peak_mb, self.memory_mb("VmHWM"))
        self.process.kill()
        self.process.wait()

    def status(self, timeout=PATIENCE):
        return attempt(lambda: self.api.GetStatus(pb.GetStatusRequest(), timeout))

    def memory_mb(self, field="VmRSS"):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(re.search(field + r":\s*(\d+)", status)[1]) * 1024 / 1e6

    def disk_mb(self):
        """The space of its segments, as the file system gives it, without the unwritten reserve."""
        total = 0
        for path in list(self.folder.glob("data/segments/*")):
            # The search for data ends in an error, and a file may have moved meanwhile.
            with suppress(OSError), open(path, "rb", buffering=0) as file:
                while True:
                    start = file.seek(file.tell(), os.SEEK_DATA)
                    total += file.seek(start, os.SEEK_HOLE) - start
        return total / 1e6

    def set_root(self, block):
        request = pb.SetRootRequest(block=pb.BlockRef(slot=block[0], id=block[1]))
        reply = attempt(lambda: self.api.SetRoot(request, 5))
        return reply is not None and reply.rooted

    def read(self, block):
        parts = self.api.GetBlock(pb.GetBlockRequest(slot=block[0], id=block[1]), PATIENCE)
        return b"".join(part.data for part in parts)


class Ledger:
    """A stand-in for consensus. Leaders build on the latest block that two nodes have."""

    def __init__(self, nodes, block_bytes):
        self.nodes, self.block_bytes = nodes, block_bytes
        self.parents, self.root, self.slots = {}, None, 0

    def chain(self, block, end=None):
        """The block and its ancestors, down to but not including the block `end`."""
        while block is not None and block != end:
            yield block
            block = self.parents[block]

    def above_root(self, status):
        """A node's chain above the root, if its tip is a known descendant of the root."""
        tip = status and (status.tip.slot, status.tip.id)
        chain = list(self.chain(tip, self.root)) if tip in self.parents else []
        return chain if chain and self.parents[chain[-1]] == self.root else []

    def publish(self, node, slot, parent):
        # Slots are published once each and in order, so this one is a true floor.
        if (status := node.status(0.1)) and not status.HasField("signing_floor"):
            attempt(lambda: node.api.AllowSigningFrom(pb.AllowSigningFromRequest(slot=slot), 5))
        begin = pb.PublishRequest.Begin(slot=slot)
        if parent:
            begin.parent.slot, begin.parent.id = parent
        data, step = contents(slot, self.block_bytes), 1_000_000
        parts = [pb.PublishRequest(data=data[at : at + step]) for at in range(0, len(data), step)]
        parts = [pb.PublishRequest(begin=begin), *parts, pb.PublishRequest(finish=pb.Nothing())]
        if reply := attempt(lambda: node.api.Publish(iter(parts), 5)):
            self.parents[slot, reply.block.id] = parent

    def run(self, seconds):
        first = self.nodes[0].status()
        by_key = {node.status().key: node for node in self.nodes}
        self.slots = int(seconds * 1000 / first.slot_ms)
        with ThreadPoolExecutor(32) as calls:
            for slot in range(first.slot + 2, first.slot + 2 + self.slots):
                start = (first.genesis_unix_ms + slot * first.slot_ms) / 1000
                time.sleep(max(0, start - 0.03 - time.time()))
                chains = [self.above_root(node.status(0.1)) for node in self.nodes]
                held = [block for chain in chains for block in chain]
                best = max((block for block in held if held.count(block) >= 2), default=self.root)
                leaders = self.nodes[0].api.GetLeaders(pb.GetLeadersRequest(first_slot=slot, count=1))
                calls.submit(self.publish, by_key[leaders.leaders[0]], slot, best)
                self.root = [*list(self.chain(best, self.root))[ROOT_LAG:], self.root][0]
                for node in self.nodes if self.root else ():
                    calls.submit(node.set_root, self.root)


def disturb(nodes, ledger, options, done):
    """Kills nodes at random for most of the run, and then has one join late."""
    chance, kills = random.Random(options.seed), 0
    end = time.monotonic() + 0.85 * options.seconds
    while (gap := chance.uniform(0.5, 1.5) * options.kill_gap) < end - time.monotonic():
        if done.wait(gap):
            break
        node = chance.choice(nodes)
        if node.in_hand.acquire(blocking=False):
            node.kill()
            kills += 1
            time.sleep(chance.uniform(0, 1))
            node.start()
            node.in_hand.release()
    join_late(nodes[-1], ledger)
    return kills


def fall_behind(node, ledger, options, done):
    """Has a node catch up after a long downtime, after another that ends in an outage of its
    archive, and on an empty folder."""
    limit_mb, block_mb = options.limit_bytes / 1e6, options.block_bytes / 1e6
    for how in ("after a downtime", "after an outage", "on an empty folder"):
        done.wait(options.seconds / 15)
        with node.in_hand:
            node.kill()
            had = len(ledger.parents)
            if how == "on an empty folder":
                node.wipe()
                had = 0
            while (len(ledger.parents) - had) * block_mb < 1.5 * limit_mb:
                assert not done.wait(0.1), "the run is too short for a node to fall behind"
            behind_mb = (len(ledger.parents) - had) * block_mb
            if how == "after an outage":
                start_in_an_outage(node, ledger, limit_mb, block_mb)
            else:
                node.start()
            took, most_mb = catch_up(node, ledger, behind_mb)
        print(f"{how}, a node caught up {behind_mb:.0f} MB in {took:.0f} s,", end=" ")
        print(f"with at most {most_mb:.0f} MB on its disk", flush=True)
        assert most_mb <= limit_mb, "a node went over its limit while it caught up"


def start_in_an_outage(node, ledger, limit_mb, block_mb):
    """Starts a node without its archive. Only new blocks may then take it over its limit."""
    link, had = node.folder / "archive", len(ledger.parents)
    archive = link.readlink()
    link.unlink()
    node.may_exceed_limit = True
    node.start()
    time.sleep(OUTAGE)
    assert node.status().archive.fault
    assert node.disk_mb() <= limit_mb + (len(ledger.parents) - had) * block_mb
    link.symlink_to(archive)
    wait_for(lambda: not node.status().archive.fault, "a node to find its archive again")
    wait_for(lambda: node.disk_mb() <= limit_mb, "a node to get back within its limit")
    node.may_exceed_limit = False


def catch_up(node, ledger, behind_mb):
    """Waits until a node has the root. Returns how long that took, and its most MB on disk."""
    began, disk = time.monotonic(), []

    def has_root():
        disk.append(node.disk_mb())
        slot, status = ledger.root[0], node.status(1)
        assert not (status and status.disk_fault)
        return status and status.ready and status.root.slot >= slot

    wait_for(has_root, "a node to catch up", PATIENCE + behind_mb / 10)
    return time.monotonic() - began, max(disk)


def join_late(node, ledger):
    """Restarts a node on an empty folder, from the root, and times how soon it is ready."""
    node.kill()
    node.wipe()
    (slot, block_id), began = (root := ledger.root), time.monotonic()
    with open(node.folder / "node.toml", "a") as config:
        config.write(f'[start]\nblock = "{slot}/{block_id.hex()}"\n')
    node.start()
    status = wait_for(lambda: (it := node.status()) and it.ready and it, "the joiner to be ready")
    took, chain = time.monotonic() - began, list(ledger.chain(root))
    print(f"a node joined after {len(chain)} blocks, and was ready in {took:.2f} s")
    assert status.start.id == block_id
    try:
        node.read(chain[-1])
        raise AssertionError("the joiner has a block from before its start")
    except grpc.RpcError as refusal:
        assert refusal.code() == grpc.StatusCode.OUT_OF_RANGE, refusal
    node.api.FillFrom(pb.FillFromRequest(slot=0), PATIENCE)


def sample(nodes, done):
    """Node 0's memory and the largest data folder, about once a second."""
    samples = []
    while not done.wait(1):
        disk = max(node.disk_mb() for node in nodes if not node.may_exceed_limit)
        samples.append((nodes[0].memory_mb(), disk))
    return samples


def start_s3(stack):
    """Starts an S3 server with one bucket, and points the nodes' environment at it."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = [sys.executable, "-m", "moto.server", "--host", "127.0.0.1", "--port", str(port)]
    server = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    stack.callback(server.kill)
    endpoint = f"http://127.0.0.1:{port}"
    os.environ.update(AWS_ENDPOINT=endpoint, AWS_ALLOW_HTTP="true", no_proxy="127.0.0.1")
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")

    def make_bucket():
        try:
            return urllib.request.urlopen(urllib.request.Request(f"{endpoint}/ledger", method="PUT"))
        except OSError:
            return None

    wait_for(make_bucket, "the S3 server")
    return server


def freeze_for_a_while(server, node, done, after):
    """Stops the S3 server, until `node` is over its limit and has rooted ten more slots."""
    done.wait(after)
    server.send_signal(signal.SIGSTOP)

    def over_limit():
        status = node.status()
        return status.archive.local_bytes > status.archive.limit_bytes and status

    try:
        slot = wait_for(over_limit, "node 0 to go over its limit").root.slot
        wait_for(lambda: node.status().root.slot >= slot + 10, "node 0 to keep up")
    finally:
        server.send_signal(signal.SIGCONT)
    print("while S3 was frozen, node 0 went over its limit and kept up")


def mount(*args):
    if ctypes.CDLL(None, use_errno=True).mount(*args, None):
        raise OSError(ctypes.get_errno(), "mount")


def unmount(path, lazily=True):
    return ctypes.CDLL(None).umount2(bytes(path), 2 if lazily else 0) == 0


class Volume:
    """A file system in memory, which keeps its files while it is not at its mount point. The
    processes that are started from now on find it slow."""

    BIND = 4096

    def __init__(self, folder, stack):
        self.home, self.point = folder / "volume", folder / "mount-point"
        for path in (self.home, self.point):
            path.mkdir()
            stack.callback(unmount, path)
        mount(b"tmpfs", bytes(self.home), b"tmpfs", 0)
        self.mount()
        source, library = Path(__file__).with_name("slow_paths.c"), folder / "slow_paths.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        os.environ["LD_PRELOAD"] = str(library)

    def mount(self):
        mount(bytes(self.home), bytes(self.point), None, self.BIND)


def unmount_often(volume, node, ledger, options, done):
    """Unmounts the archive several times a second, and once for long enough to be noticed."""
    wait_for(lambda: node.status().archive.archived_before > 0, "a block to move")
    wait_for(lambda: unmount(volume.point, lazily=False), "the archive to be idle")
    try:
        wait_for(lambda: node.status().archive.fault, "node 0 to miss its archive")
    finally:
        volume.mount()
    chance, unmounts = random.Random(options.seed), 0
    while not done.wait(chance.uniform(0, 0.2)):
        assert unmount(volume.point)
        time.sleep(chance.uniform(0, 0.05))
        strays = list(volume.point.iterdir())
        volume.mount()
        assert not strays, f"a node wrote under the mount point: {strays}"
        unmounts += 1
    print(f"the archive was unmounted {unmounts} times, and nothing was written under it")


def read_often(node, ledger, done):
    """Reads the oldest block. That may fail while the archive is away, but not as a loss."""
    wait_for(lambda: node.status().archive.archived_before > 0, "a block to move")
    *_, oldest = ledger.chain(ledger.root)
    while not done.is_set():
        try:
            assert node.read(oldest) == contents(oldest[0], ledger.block_bytes)
        except grpc.RpcError as refusal:
            assert refusal.code() == grpc.StatusCode.UNAVAILABLE, refusal


def check_node(node, ledger):
    wait_for(lambda: node.set_root(ledger.root), "a node to reach the root")
    wait_for(lambda: not node.status().HasField("start"), "the joiner to fill in the chain")

    def within_limit():
        status = node.status()
        # The joiner wrote its oldest block last, so that one may be the last to move.
        has_moved = status.archive.archived_before or status.counters["archive_moved_blocks"]
        return has_moved and status.archive.local_bytes <= status.archive.limit_bytes

    wait_for(within_limit, f"{node.folder.name} to get within its limit")
    for block in ledger.chain(ledger.root):
        assert node.read(block) == contents(block[0], ledger.block_bytes), f"{block} is wrong"
    counters = node.status().counters
    assert counters["archive_reads"] > 0 and counters["disk_damaged_blocks"] == 0, counters
    return counters


def verify_folder(node, archive):
    command = [KESTREL, "inspect", node.folder / "data", "--verify", "--archive", archive]
    command += ["--validators", node.folder.parent / "validators.toml"]
    inspected = subprocess.run(command, capture_output=True, text=True)
    assert inspected.returncode == 0, inspected.stdout[-2000:] + inspected.stderr
    return ", ".join(inspected.stdout.splitlines()[-2:])


def main(options, stack):
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="kestrel-history-")))
    init = [KESTREL, "init", folder / "net", "--nodes", str(NODES), "--port", str(options.port)]
    # A limit of under four of the largest blocks need not hold.
    init += ["--max-block-bytes", str(options.block_bytes)]
    subprocess.run([*init, "--slot-ms", str(options.slot_ms)], check=True, stdout=subprocess.DEVNULL)
    server = start_s3(stack) if options.s3 else None
    volume = Volume(folder, stack) if options.unmount else None
    archive = "s3://ledger/blocks" if server else (volume.point if volume else folder) / "archive"
    if not server:
        archive.mkdir()
    subprocess.run([KESTREL, "archive", "init", archive], check=True, stdout=subprocess.DEVNULL)
    nodes = []
    for index in range(NODES):
        # Each node reaches a folder by a link of its own, so that one node can lose it.
        link = folder / f"net/node-{index}/archive"
        if not server:
            link.symlink_to(archive)
        nodes.append(Node(link.parent, archive if server else link, options.limit_bytes))
        stack.callback(nodes[-1].kill)
    nothing_is_final = pb.SetRootRequest(last=True)
    for node in nodes:
        wait_for(lambda: attempt(lambda: node.api.SetRoot(nothing_is_final, 5)), "a node to start")
    wait_for(lambda: all((it := node.status()) and it.ready for node in nodes), "ready nodes")

    ledger, done = Ledger(nodes, options.block_bytes), threading.Event()
    with ThreadPoolExecutor(2 * NODES) as pool:
        disturbed = pool.submit(disturb, nodes[1:], ledger, options, done)
        samples = pool.submit(sample, nodes, done)
        if server:
            faults = [(freeze_for_a_while, server, nodes[0], done, options.seconds / 3)]
        elif volume:
            faults = [(unmount_often, volume, nodes[0], ledger, options, done)]
            faults += [(read_often, nodes[0], ledger, done)]
        else:
            faults = [(fall_behind, nodes[1], ledger, options, done)]
        faults = [pool.submit(*fault) for fault in faults]
        try:
            ledger.run(options.seconds)
        finally:
            done.set()
        for fault in faults:
            fault.result()
        kills = disturbed.result()
        blocks = len(list(ledger.chain(ledger.root)))
        print(f"{blocks} blocks were rooted in {ledger.slots} slots, with {kills} kills")
        memory, disk = zip(*samples.result())
        sixths = [memory[len(memory) * n // 6 : len(memory) * (n + 1) // 6] for n in range(6)]
        medians = [round(statistics.median(sixth)) for sixth in sixths]
        print(f"node 0's median memory in each sixth of the run: {medians} MB")
        print(f"its peak: {max(memory):.0f} MB; the most that any node had on disk: {max(disk):.0f} MB")
        sys.stdout.flush()
        counters = list(pool.map(lambda node: check_node(node, ledger), nodes))
        moved, uploads = (counters[0][f"archive_{what}"] for what in ("moved_blocks", "uploads"))
        print(f"node 0 moved {moved} blocks to the archive, in {uploads} segments")
        print(f"every node gave back all {blocks} blocks", flush=True)
        for node in nodes:
            node.kill()
        peaks = [round(node.peak_mb) for node in nodes]
        print(f"the most memory that each node ever had: {peaks} MB")
        print(*pool.map(lambda node: verify_folder(node, archive), nodes), sep="\n")
    # A short run ends before the node's buffers have reached their full size.
    if options.seconds >= 600:
        assert medians[-1] <= 1.1 * medians[2], "node 0's memory grew"
    assert max(peaks) < MEMORY_BOUND_MB, "a node took too much memory"
    assert server or volume or max(disk) <= options.limit_bytes / 1e6, "a node went over its limit"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=1800)
    parser.add_argument("--block-bytes", type=int, default=1_000_000)
    parser.add_argument("--limit-bytes", type=int, default=500_000_000)
    parser.add_argument("--kill-gap", type=float, default=15, help="mean seconds between kills")
    parser.add_argument("--s3", action="store_true", help="use an S3 server, and freeze it once")
    parser.add_argument("--unmount", action="store_true", help="unmount the archive again and again")
    parser.add_argument("--slot-ms", type=int, default=400)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, default=7950)
    with ExitStack() as stack:
        main(parser.parse_args(), stack)
