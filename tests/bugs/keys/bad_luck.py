"""A search for a slot that is signed twice, and for a healthy validator that does not sign, on real processes.

Validator 0 has three hosts: its first, a copy of that, and a spare. Each always gets the floor 0, proposes its own bytes in every slot,
and under consensus begins each life some slots in the past. Faults come at random, within the threat model's assumptions. After each
spell of them one host is left, and must sign soon. A signature is any set that a node has verified, or any block that Publish returned.
See `--help`, and journal/breaking-bookings.md.
"""

import argparse
import collections
import contextlib
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import keysrig as rig

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--spells", type=int, default=3, help="how many spells of faults, of 15 s each")
parser.add_argument("--lanes", type=int, default=1)
for flag, meaning in {
    "consensus": "slots follow consensus",
    "signers": "each host has a `kestrel sign`, which forgets its record at each start",
    "transports": "no node has a ledger, so the third host is a copy too",
    "epochs": "the keepers and their stakes change every 40 slots, and each epoch is extended once",
    "unbooked": "the validator does not book, which shows that a double signature is seen",
    "control": "there are no faults, and only the first host runs",
}.items():
    parser.add_argument(f"--{flag}", action="store_true", help=meaning)
ARGS = parser.parse_args()

SLOT_MS, SPELL, EPOCH_SLOTS = 200, 15, 40
# The promise is about 3 s. The verdict is about being stuck, and the times themselves are printed.
STUCK_AFTER = 8
CLOCK = """#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *off;
__attribute__((constructor)) static void map(void) { off = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0); }
int clock_gettime(clockid_t id, struct timespec *t) { int r = syscall(SYS_clock_gettime, id, t); if (id == CLOCK_REALTIME && off) t->tv_sec += *off; return r; }
"""


class Run:
    def __init__(self, folder: Path) -> None:
        flags = {"--consensus-slots": ARGS.consensus, "--remote-signers": ARGS.signers, "--no-ledger": ARGS.transports}
        options = ["--slot-ms", SLOT_MS, "--block-size", "1MB", "--book-slots", *(it for it in flags if flags[it])]
        options += ["--last-slot", EPOCH_SLOTS - 1] * ARGS.epochs
        # Nodes 5 to 7 are struck from the validator file, and become further hosts.
        net = self.net = rig.Net(folder, 8, lanes=ARGS.lanes, options=options)
        head, *self.entries = re.split(r"(?=\[\[validator\]\])", net.file.read_text())
        if ARGS.unbooked:
            self.entries = [it.replace("books_slots = true\n", "") for it in self.entries]
        self.leaders = f"leaders = {net.keys[: ARGS.lanes]}\n"
        net.file.write_text(self.leaders + head.split("\n", 1)[1] + "".join(self.entries[:4]))
        first, *self.keepers, joiner, copy, third, keepers_spare = net.hosts
        self.hosts, self.spares = [first, copy, third], [] if ARGS.transports else [third, keepers_spare]
        self.keepers += [joiner] * ARGS.epochs
        joiner.put(f'bind = "127.0.0.1:{joiner.port}"')
        if not ARGS.transports:
            joiner.put('upstreams = ["127.0.0.1:7502"]')
            # One keeper has failed over before the run, while it had booked nothing.
            self.keepers[0] = keepers_spare
        for host, validator in (copy, 0), (third, 0), (keepers_spare, 1):
            self.make_host_of(validator, host)

        self.dice, self.folder, self.library = random.Random(ARGS.seed), folder, folder / "clock.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.library, "-xc", "-"], input=CLOCK, text=True, check=True)
        self.offsets: dict[rig.Host, int] = {}
        self.lags: dict[rig.Host, int] = {}
        self.backups: dict[rig.Host, list[Path]] = {it: [] for it in self.hosts}
        self.tags: dict[tuple[int, int], set[bytes]] = collections.defaultdict(set)
        self.signed: dict[rig.Host, list[float]] = {it: [] for it in self.hosts}
        self.refusals: dict[rig.Host, str] = {}
        self.faults: collections.Counter[str] = collections.Counter()
        for host in net.hosts:
            self.step_clock(host, 0)
        for host in self.keepers:
            host.drop("terms_dir")
            host.put('terms_dir = "terms"')
            (host.folder / "terms").mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", host.folder / "terms"], check=True)
        for host in self.hosts:
            self.back_up(host)

    def make_host_of(self, validator: int, host: rig.Host) -> None:
        source = self.net.hosts[validator].folder
        if host in self.spares:
            shutil.copy(host.folder / "node.key", host.folder / "spare.key")
            host.put('spare_key_file = "spare.key"')
            host.put('upstreams = ["127.0.0.1:7502", "127.0.0.1:7503"]')
        shutil.copy(source / "node.key", host.folder)
        if ARGS.signers:
            shutil.rmtree(host.folder / "signing.key.slots")
            subprocess.run(["cp", "-a", *source.glob("signing.key*"), host.folder], check=True)
            host.drop("remote_signer")
            host.put(f'remote_signer = "{self.net.keys[validator]}"')
        host.put(f'public_address = "127.0.0.1:{host.port}"')
        host.put(f'bind = "127.0.0.1:{host.port}"')

    def start(self, host: rig.Host) -> None:
        shutil.rmtree(host.folder / "node.key.launch", ignore_errors=True)
        self.lags[host] = self.dice.choice([0, 4, 12]) if ARGS.consensus and host in self.hosts else 0
        os.environ.update(LD_PRELOAD=str(self.library), CLOCK_FILE=str(self.folder / f"clock-{host.index}"))
        try:
            host.start()
        finally:
            del os.environ["LD_PRELOAD"]
        sets = host.api.StreamBytes(rig.pb.StreamBytesRequest())
        sets.initial_metadata()
        background(self.note_sets, sets)
        if ARGS.signers and host in self.hosts:
            # The signer forgets all that it has signed, as if its operator had falsely said so.
            (host.folder / "signing.key.signed").unlink(missing_ok=True)
            (host.folder / "signing.key.slots" / self.net.keys[0] / self.net.cluster).write_text("none\n")
            host.start_signer(host.folder / "signing.key", host.folder / "signing.key.signed")
        host.call("SetRoot", rig.pb.SetRootRequest(last=True))
        if host in self.hosts:
            host.call("AllowSigningFrom", rig.pb.AllowSigningFromRequest(slot=0))
        background(self.engine, host, host.api)

    def kill(self, host: rig.Host) -> None:
        if host.process:
            host.stop(signal.SIGKILL)
            if host.signer:
                host.stop_signer()

    def note_sets(self, sets: Iterator) -> None:
        with contextlib.suppress(rig.grpc.RpcError):
            for it in sets:
                if it.number == 0:
                    self.tags[it.slot, it.lane].add(it.data[:16])

    def epoch(self, number: int, slots: int) -> object:
        dice, net = random.Random(f"{ARGS.seed} {number}"), self.net
        members = [0, 1, *dice.sample([2, 3, 4], dice.choice([2, 3]))]
        validators = [rig.pb.Validator(stake=dice.randrange(700, 1300), address=f"127.0.0.1:{7500 + it}") for it in members]
        for entry, index in zip(validators, members, strict=True):
            setattr(entry, "key" if index or ARGS.unbooked else "booking_key", bytes.fromhex(net.keys[index]))
            entry.transport_key = bytes.fromhex(net.transport_keys[index]) * ARGS.signers
        first, leaders = number * EPOCH_SLOTS, map(bytes.fromhex, net.keys[: ARGS.lanes])
        return rig.pb.Epoch(first_slot=first, last_slot=first + slots - 1, validators=validators, leaders=leaders)

    def engine(self, host: rig.Host, api: object) -> None:
        """Runs for one life of a host."""
        net, slot, halves = self.net, -1, 2
        while host.api is api:
            time.sleep(0.02)
            now = net.slot() + (0 if ARGS.consensus else self.offsets[host] * 1000 // SLOT_MS) - self.lags[host]
            if now == slot or now < 0:
                continue
            slot = now
            while ARGS.epochs and halves * EPOCH_SLOTS // 2 < net.slot() + 30 and host.api is api:
                code, _ = host.call("AddEpoch", self.epoch(halves // 2, (halves % 2 + 1) * EPOCH_SLOTS // 2))
                halves += code not in ("DOWN", "UNAVAILABLE", "DEADLINE_EXCEEDED")
            for lane in range(ARGS.lanes):
                if ARGS.consensus:
                    host.call("OpenSlot", rig.pb.OpenSlotRequest(slot=slot, lane=lane, leader=bytes.fromhex(net.keys[lane])))
            if host in self.hosts:
                background(self.propose, host, slot)

    def propose(self, host: rig.Host, slot: int) -> None:
        # A streamed block has its first sets signed long before its last.
        is_streamed = slot % 8 == 0
        tag = os.urandom(16)
        data = tag + bytes(600_000 if is_streamed else 3000)
        code, reply = host.publish(slot, None, data, pause=lambda: time.sleep(0.12 * is_streamed))
        if code == "OK":
            self.tags[slot, 0].add(tag)
            self.signed[host].append(time.time())
        else:
            self.refusals[host] = f"{code}: {reply}"

    def step_clock(self, host: rig.Host, seconds: int) -> None:
        path = self.folder / f"clock-{host.index}"
        with path.open("r+b" if path.exists() else "wb") as file:
            file.write(struct.pack("q", seconds))
        self.offsets[host] = seconds

    def back_up(self, host: rig.Host) -> None:
        to = self.folder / f"backup-{host.index}-{len(self.backups[host])}"
        subprocess.run(["cp", "-a", "--sparse=always", host.folder, to], check=True)
        self.backups[host].append(to)

    def restore(self, host: rig.Host, backup: Path) -> None:
        log = host.log()
        shutil.rmtree(host.folder)
        subprocess.run(["cp", "-a", "--sparse=always", backup, host.folder], check=True)
        (host.folder / "log").write_text(log)

    def set_network(self, cuts: list[tuple[rig.Host, rig.Host]], loss: int, is_blind: bool) -> None:
        """Blind hosts get no large packets, and so no blocks. Only bookings can then keep them from signing again."""
        rules = [f"udp sport {a.port} udp dport {b.port} drop;" for pair in cuts for a, b in (pair, pair[::-1])]
        rules += [f"udp dport {it.port} udp length > 700 drop;" for it in self.hosts if is_blind]
        rules += [f"meta l4proto udp numgen random mod 100 < {loss} drop;"] * bool(loss)
        rig.nft(f"flush ruleset\ntable inet t {{ chain c {{ type filter hook input priority 0; {' '.join(rules)} }}; }}")

    def split(self) -> None:
        dice, (first, copy, third) = self.dice, self.hosts
        cuts = [it for it in [(first, copy), (first, third), (copy, third)] if dice.random() < 0.85]
        cuts += [(host, keeper) for host in self.hosts for keeper in self.keepers if dice.random() < 0.15]
        self.set_network(cuts, dice.choice([0, 5, 15]), dice.random() < 0.8)

    def take_over(self, host: rig.Host, *more: object) -> list[object]:
        return ["take-over", *([] if host in self.spares else ["--force", "--floor", 0]), "--wait", 3, *more]

    def fault(self) -> None:
        dice = self.dice
        host, keeper = dice.choice(self.hosts), dice.choice(self.keepers)
        kinds = ["wipe", "wipe", "restore", "back up", "pause", "split", "split", "step", "restart keeper", "restart keepers", "pause keeper", "step keeper"]
        kinds += ["take over", "take over", "interrupt", "hand over"] * (not ARGS.transports) + ["fill disk"] * ARGS.consensus
        kind = dice.choice(kinds)
        self.faults[kind] += 1
        print(f"slot {self.net.slot()}: {kind}, with host {host.index} or keeper {keeper.index}")
        if kind in ("wipe", "restore", "back up"):
            self.kill(host)
            if kind == "back up":
                self.back_up(host)
            else:
                self.restore(host, self.backups[host][0] if kind == "wipe" else dice.choice(self.backups[host]))
            self.start(host)
        elif kind.startswith("pause"):
            paused = (host if kind == "pause" else keeper).process
            paused.send_signal(signal.SIGSTOP)
            threading.Timer(dice.uniform(0.3, 4), paused.send_signal, [signal.SIGCONT]).start()
        elif kind == "split":
            self.split()
        elif kind == "step":
            self.step_clock(host, dice.choice([-10, -3, -1, 0, 0, 1, 3, 60]))
        elif kind == "step keeper":
            self.step_clock(keeper, dice.choice([-3, -1, 0]))
        elif kind.startswith("restart"):
            restarted = self.keepers if kind == "restart keepers" else [keeper]
            for it in restarted:
                self.kill(it)
                self.step_clock(it, 0)
            for it in restarted:
                self.start(it)
        elif kind == "fill disk":
            with contextlib.suppress(OSError):
                (keeper.folder / "terms/ballast").write_bytes(bytes(2_000_000))
        elif kind == "interrupt":
            command = rig.spawn(*self.take_over(host), "--config", host.config, log=self.folder / "take-over.log")
            time.sleep(dice.uniform(0.005, 0.06))
            command.kill()
            self.kill(host)
            self.start(host)
        else:
            old = dice.choice([it for it in self.hosts if it is not host])
            host.cli(*self.take_over(host, *["--from", old.config] * (kind == "hand over")), check=False)

    def heal(self) -> tuple[str, float]:
        """Leaves one host to sign, by the guide's steps. Returns how, and how long it took from the last of them."""
        survivor = self.dice.choice(self.hosts[: 1 if ARGS.control else 3])
        self.set_network([], 0, False)
        for host in self.keepers + self.hosts:
            if host.process:
                host.process.send_signal(signal.SIGCONT)
            self.step_clock(host, 0)
            (host.folder / "terms/ballast").unlink(missing_ok=True)
        # Keepers that have just started book nothing, and a host that lags could ask only for spent slots.
        self.lags = dict.fromkeys(self.lags, 0)
        time.sleep(3)
        for host in self.hosts:
            if host is not survivor:
                self.kill(host)
        how = "left alone"
        if survivor.status().stands_by or (not ARGS.transports and self.dice.random() < 0.5):
            survivor.cli(*self.take_over(survivor))
            how = "taken over"
        began = time.time()
        # One block may have been booked before.
        def steady() -> list[float]:
            times = [it for it in self.signed[survivor] if it > began]
            return [a for a, b in zip(times, times[9:], strict=False) if b - a < 14 * SLOT_MS / 1000]

        times = rig.until(steady, None, STUCK_AFTER + 3)
        took = times[0] - began if times else float("inf")
        print(f"host {survivor.index}, {how}, signs steadily after {took:.1f} s; last refusal: {self.refusals.get(survivor)}")
        if not times:
            print(survivor.cli("status", check=False).said)
        return how, took


def background(work: Callable, *args: object) -> None:
    threading.Thread(target=work, args=args, daemon=True).start()


def trial(folder: Path) -> tuple[bool, str]:
    run, waits = Run(folder), []
    for keeper in run.keepers:
        run.start(keeper)
        if keeper in run.spares and not ARGS.unbooked:
            keeper.cli("take-over")
    for _ in range(ARGS.spells):
        run.split()
        for host in run.hosts[: 1 if ARGS.control else 3]:
            if not host.process:
                run.start(host)
        end = time.time() + SPELL
        while time.time() < end and not ARGS.control:
            time.sleep(run.dice.uniform(0.1, 1.5))
            run.fault()
        if not ARGS.unbooked:
            waits.append(run.heal()[1])
    proofs = sum(len(it.told("equivocation") + it.told("unconfirmed_proof")) for it in run.net.hosts)
    twice = sorted(slot for (slot, _), tags in list(run.tags.items()) if len(tags) > 1)
    assert run.tags, "nothing was signed"
    print(dict(run.faults), "blocks by host:", [len(it) for it in run.signed.values()])
    return bool(twice or proofs or max(waits, default=0) > STUCK_AFTER), (
        f"{len(run.tags)} of {run.net.slot()} slots signed, in {run.faults.total()} faults; twice: {twice}; {proofs} proofs; "
        f"signing again after {[round(it, 1) for it in waits]} s"
    )


rig.main(trial)
