"""What is done to the hosts. Each run leaves a record, and asserts next to nothing itself."""

import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

from nacl.signing import SigningKey

from harness import KESTREL, wait_for
from harness.cluster import each
from storm.ledger import Ledger, address
from storm.machines import addresses, shell

_EDGES = [0, 1, 1023, 1025, 131071, 131072, 131073, 262144]


@contextmanager
def span(ledger, op, **fields):
    began = time.time()
    yield
    ledger.note(op, began=began, **fields)


def calm(ledger, seconds, name, hosts):
    """Every block of this time must be taken, and be on time at these hosts."""
    with span(ledger, "calm", name=name, hosts=[host.index for host in hosts]):
        time.sleep(seconds)


def read_back(ledger, host):
    """Reads all that the host must have."""
    starts = host.status().starts
    for lane, start in enumerate(starts):
        host.read_range(
            lane, max(0, ledger.slot_of(start)), ledger.slot_of(ledger.cut[lane]), is_last=True
        )
    host.list_proofs()


def inspect(host):
    host.command("inspect", "disk/data", "--verify", "--validators", "../validators.toml")


def start_alone(ledger, host):
    """Starts it on its kept disk, and questions it without peers, so that only the disk can answer."""
    completed, name = list(host.completed), f"alone {host.index}"
    ledger.router.part(name, [host.index])
    host.start()
    for block in completed:
        host.read(block)
    host.list_proofs()
    ledger.router.drop(name)


def finish(ledger):
    ledger.halt()
    for host in ledger.running():
        wait_for(
            lambda host=host: host.name_cut(ledger.cut).rooted, f"host {host.index}'s last cut"
        )
    time.sleep(4)
    ledger.note("settled", hosts=[host.index for host in ledger.running()])


class Storm:
    """Ten validators in four lanes. All but the last book their slots, and always get a false floor.

    Validator 0 has two more hosts, a plain copy and a spare. The last validator has a copy too, and so
    signs twice. Together they have under a third of any leader's keepers. Validator 1 keeps every block.
    """

    def __init__(self, folder, **options):
        self.ledger = ledger = Ledger(
            folder, [1000] * 9 + [300], lanes=4, slot_ms=400, limit=2_000_000, books=range(9), epoch_slots=50, **options,
        )  # fmt: skip
        upstreams = f'upstreams = ["{address(1)}", "{address(2)}", "{address(3)}"]\n'
        settings = [(secret, "feed.anyone_up_to = 3") for secret in ledger.secrets] + [
            (ledger.secrets[0], f'public_address = "{address(10)}"'),
            (ledger.secrets[0], f'{upstreams}spare_key_file = "spare.key"\npublic_address = "{address(11)}"'),
            (ledger.secrets[9], f'public_address = "{address(12)}"'),
            (SigningKey.generate(), f'{upstreams}bind = "0.0.0.0:9000"'),
        ]  # fmt: skip
        for n, (secret, own) in enumerate(settings):
            own += '\nterms_dir = "disk/terms"'
            own += random.choice(
                ["", "\nshards = 2", "\nshards = 4", "\nshards = 4", "\nshards = 8"]
            )
            own += "\nallow_forgetting = true" if n not in (1, 2) else ""
            ledger.add_host(secret, own, random.choice(["ext4", "xfs"]))
        self.validators = ledger.hosts[:10]
        self.copy, self.spare, self.cheat, self.follower = ledger.hosts[10:]
        ledger.hosts[1].streams_blocks = ledger.hosts[4].streams_blocks = True
        self.is_flooded, self.ends, self.backups = False, 0, {}
        ledger.size, ledger.states_length = self._size, lambda: random.random() < 0.5

    def _size(self):
        if self.is_flooded:
            return random.randint(1_000_000, 2_000_000)
        return random.choice([random.choice(_EDGES), *[int(2_000_000 ** random.random())] * 5])

    # What each client does all the time

    def _use(self, host):
        ledger, lane = self.ledger, random.randrange(self.ledger.lanes)
        if known := ledger.name_roots(host).epochs:
            ledger.give_epochs(host, known)
        if tip := ledger.cut[lane]:
            first = max(0, ledger.slot_of(tip) - random.choice([2, 2, 10, 40, 200]))
            host.read_range(lane, first, min(first + 2, ledger.slot_of(tip)))
        if host.completed:
            host.read(random.choice(list(host.completed)))
        kept = min(map(ledger.slot_of, host.roots_seen + ledger.hosts[1].roots_seen))
        if kept > 0 and random.random() < 0.1:
            host.forget(max(1, kept - random.choice([0, 1, 5, 30, 100])))

    def _vote(self, host):
        host.send(
            "SendVote",
            random.choice([None, *self.ledger.keys]),
            random.choice([8, 200, 1400, 16384]),
        )

    def _write(self, host):
        to = random.choice(self.ledger.keys[1:4] if host is self.follower else self.ledger.keys)
        for _ in range(3):
            length = 16 << 20 if random.random() < 0.001 else 8 + int(300_000 ** random.random())
            host.send(random.choice(["SendMessage", "Ask"]), to, length)

    def start(self, host, disk="kept", joins_at=None):
        ledger = self.ledger
        if disk == "kept":
            start_alone(ledger, host)
        else:
            host.start(disk, joins_at)
        ledger.give_epochs(host, host.status().epochs)
        is_unbooked = host.key == ledger.keys[9]
        host.call("AllowSigningFrom", slot=host.floor if is_unbooked else 0)
        if not is_unbooked:
            self.sign_again(host)
        host.name_cut(ledger.cut)
        host.serve(self._use, self._vote, self._write)

    def sign_again(self, host):
        """Asks it for other blocks in the slots that its key has signed last."""
        each(self.ledger.signed[host.key][-3:], lambda place: self.ledger.propose(host, *place))

    # Faults of processes and disks

    def restart(self, host):
        host.stop(random.choice(["kill", "power", "power", "term"]))
        time.sleep(random.choice([0, 0, 0.5, 2]))
        if host.index not in self.backups and host.index != 1:
            shell(f"cp -a {host.data} {host.folder}/backup")
            self.backups[host.index] = list(host.roots_seen)
        self.start(host)

    def blackout(self, _):
        hosts = [*self.validators[1:9], self.follower]
        each(hosts, lambda host: host.stop("power"))
        each(hosts, self.start)

    def pause(self, host):
        with span(self.ledger, "paused", host=host.index):
            for _ in range(stops := random.choice([1, 20])):
                host.process.send_signal(signal.SIGSTOP)
                time.sleep(random.uniform(0, 4 / stops))
                host.process.send_signal(signal.SIGCONT)
                time.sleep(0.01)

    def starve(self, host):
        def pin(cores):
            command = ["taskset", "-apc", ",".join(map(str, cores)), str(host.process.pid)]
            subprocess.run(command, check=False, capture_output=True)

        cores = sorted(os.sched_getaffinity(0))
        with span(self.ledger, "starved", host=host.index):
            pin([core := random.choice(cores)])
            subprocess.run(
                ["timeout", "2", "taskset", "-c", str(core), "sh", "-c", "while :; do :; done"],
                check=False,
            )
            pin(cores)

    def fill_disk(self, host):
        with span(self.ledger, "full", host=host.index):
            host.image.fill()
            time.sleep(random.uniform(1, 4))
            if restarts := random.random() < 0.6:
                host.stop("power")
                self.start(host)
                time.sleep(random.uniform(0, 2))
            host.image.make_room()
        if restarts:
            # It may have been refused its floor.
            wait_for(lambda: host.call("AllowSigningFrom", slot=0), "the disk to work")

    def lose_disk(self, host):
        if host.index == 1:
            return
        host.stop("power")
        shutil.rmtree(host.data)
        if roots := self.backups.pop(host.index, None):
            shell(f"mv {host.folder}/backup {host.data}", f"sync -f {host.data}")
            host.roots_seen = roots
            self.start(host, "old")
        else:
            joins_late = host.forgets and all(self.ledger.cut) and random.random() < 0.6
            self.start(host, "empty", self.ledger.cut if joins_late else None)
        self.ledger.wait_to_root(host, min(map(self.ledger.slot_of, self.ledger.cut)))

    def harm_a_host(self):
        harms = (
            [self.restart] * 6
            + [self.lose_disk] * 3
            + [self.pause, self.fill_disk] * 2
            + [self.starve, self.blackout]
        )
        random.choice(harms)(random.choice([*self.validators[1:9], self.follower]))

    # Faults of the network

    def partition(self):
        hosts = range(len(self.ledger.hosts))
        side = random.sample(hosts, random.choice([1, 3, 7]))
        self.ledger.router.part("partition", side)
        with span(self.ledger, "parted", side=side):
            time.sleep(random.uniform(1, 4))
        self.ledger.router.drop("partition")

    def _drop_for_a_while(self, what, *matches):
        with span(self.ledger, what):
            self.ledger.router.drop(what, *matches)
            time.sleep(random.uniform(1, 4))
            self.ledger.router.drop(what)

    def one_way(self):
        some = addresses(random.sample(range(14), 2))
        self._drop_for_a_while("one_way", f"ip {random.choice(['saddr', 'daddr'])} {some}")

    def narrow(self):
        some = addresses(random.sample(range(14), 3))
        self._drop_for_a_while(
            "narrowed", f"ip daddr {some} ip length > {random.choice([1280, 1500])}"
        )

    def overload(self):
        """15 MB/s are offered to links of 60 Mbit/s."""
        router, hosts = self.ledger.router, range(len(self.ledger.hosts))
        with span(self.ledger, "overloaded"):
            each(hosts, lambda n: router.throttle(n, 60, random.choice([5, 100])))
            self.is_flooded = True
            time.sleep(4)
            self.is_flooded = False
            each(hosts, router.throttle)

    def harm_the_network(self):
        self.ledger.router.lose(random.choice([0, 0, 5, 15, 15, 30]))
        self.hide_the_twins()
        random.choice(
            [self.partition, self.cheat_unseen] * 2 + [self.one_way, self.narrow, self.overload]
        )()
        time.sleep(random.uniform(1, 4))

    # Attempts to have a slot signed twice

    def double_a_key(self):
        host = random.choice([self.validators[0], self.copy, self.spare, self.spare])
        if not host.process:
            self.start(host, "kept" if host.life else "empty")
        elif host is self.spare and random.random() < 0.7:
            self.take_over(host)
        elif random.random() < 0.4:
            self.take_over(host, "--force", "--floor", "0")
        else:
            random.choice([self.restart, self.pause, self.wipe])(host)

    def take_over(self, host, *options):
        host.command("take-over", "--config", "node.toml", *options)
        self.sign_again(host)

    def cheat_unseen(self):
        """The two hosts of the key that does not book each reach half of the others."""
        side = [*random.sample(range(9), 4), self.cheat.index]
        self.ledger.router.part("cheat", side)
        self.start(self.cheat, "kept" if self.cheat.life else "empty")
        with span(self.ledger, "parted", side=side):
            time.sleep(2.5)
        self.cheat.stop("power")
        self.ledger.router.drop("cheat")
        self.restart(self.validators[9])

    def hide_the_twins(self):
        """Each host of validator 0 reaches most keepers, and perhaps not the other two hosts."""
        twins, matches = [0, 10, 11], []
        for twin in twins:
            hidden = random.sample(range(1, 10), random.choice([0, 1, 2])) + twins * (
                random.random() < 0.7
            )
            matches += (
                [f"ip saddr {addresses([twin])} ip daddr {addresses(hidden)}"] if hidden else []
            )
        self.ledger.router.drop("twins", *matches)

    def wipe(self, host):
        host.stop("power")
        shutil.rmtree(host.data)
        self.start(host, "empty", self.ledger.cut if all(self.ledger.cut) else None)

    def _keep_on(self, harm):
        while time.time() < self.ends:
            harm()
            time.sleep(random.uniform(0, 1))

    def run(self, seconds):
        ledger = self.ledger
        each([*self.validators, self.follower], lambda host: self.start(host, "empty"))
        time.sleep(4)
        ledger.begin()
        ledger.wait_to_root(self.validators[1], ledger.slot())
        ledger.router.lose(15)
        self.validators[5].stop("power")
        calm(ledger, 10, "15% loss, and a tenth down", self.validators[:5] + self.validators[6:])
        self.start(self.validators[5])

        self.ends = time.time() + seconds
        each([self.harm_a_host, self.harm_the_network, self.double_a_key], self._keep_on)
        ledger.router.lose(0)
        ledger.router.drop("twins")
        for host in self.validators[0], self.copy, self.spare, self.validators[9]:
            if host.process:
                host.stop()
        # As the guide says to make one host the only one.
        self.start(self.validators[0])
        floor = max(host.floor for host in ledger.hosts)
        self.validators[0].command(
            "take-over", "--config", "node.toml", "--force", "--floor", str(floor)
        )
        self.start(self.validators[9])
        now = ledger.slot()
        each(ledger.running(), lambda host: ledger.wait_to_root(host, now))
        time.sleep(15)
        calm(ledger, 8, "15 s after the faults", self.validators)
        finish(ledger)

        hosts = ledger.running()
        each(hosts, lambda host: host.stop("power"))
        ledger.router.drop("everything", "ip protocol udp")
        each(hosts, inspect)
        each(hosts, lambda host: (host.start(), read_back(ledger, host)))


class Twins(Storm):
    """The network stays whole enough to book slots, while keepers lose power and the three hosts compete."""

    def harm_a_host(self):
        hosts = random.sample(self.validators[1:9], random.choice([1, 2, 3, 8]))
        each(hosts, lambda host: host.stop("power"))
        each(hosts, self.start)
        time.sleep(random.uniform(0, 5))

    def harm_the_network(self):
        self.ledger.router.lose(random.choice([0, 15]))
        self.hide_the_twins()
        time.sleep(1)


class Disks(Storm):
    """Three disks at a time are full, while their nodes forget and lose power."""

    def harm_a_host(self):
        each(random.sample([*self.validators[2:9], self.follower], 3), self.fill_disk)


class Plain:
    """Validators with the default settings, whose clients only publish and name roots."""

    def __init__(self, folder, count, file_system=None, **options):
        self.ledger = Ledger(folder, [1000] * count, **options)
        self.ledger.forks = 0
        self.hosts = [
            self.ledger.add_host(secret, "", file_system) for secret in self.ledger.secrets
        ]

    def _name_roots(self, host):
        self.ledger.name_roots(host)
        time.sleep(len(self.hosts) / 50)

    def serve(self, host):
        host.name_cut(self.ledger.cut)
        host.call("AllowSigningFrom", slot=0)
        host.serve(self._name_roots)

    def start(self):
        each(self.hosts, lambda host: host.start("empty"))
        each(self.hosts, self.serve)
        time.sleep(1)
        self.ledger.begin()

    def finish(self):
        finish(self.ledger)
        each(self.hosts[:3], lambda host: read_back(self.ledger, host))


class Paths(Plain):
    """Enough members to presume jumbo paths from a survey, and hops that narrow without a word."""

    def __init__(self, folder, **options):
        super().__init__(folder, 64, lanes=1, slot_ms=400, limit=8_000_000, **options)
        self.ledger.size = lambda: random.randint(500_000, 1_500_000)

    def _watch(self, name, seconds):
        before = self.ledger.router.counters()
        calm(self.ledger, seconds, name, self.hosts)
        after = self.ledger.router.counters()
        jumbo, total = (after[it][1] - before[it][1] for it in ("jumbo", "total"))
        self.ledger.note(
            "figure", text=f"{name}: {jumbo / total:.0%} of the bytes went in jumbo datagrams"
        )

    def run(self, seconds):
        router, groups = self.ledger.router, (addresses(range(6)), addresses(range(6, 12)))
        self.start()
        self._watch("all paths are jumbo, from the start", seconds / 3)
        hops = {
            "one member behind 1,500": lambda: router.part("hop", [20], "ip length > 1500"),
            "one member behind 1,280, inwards": lambda: router.drop(
                "hop", "ip daddr 10.0.30.2 ip length > 1280"
            ),
            "1,500 between two tenths": lambda: router.drop(
                "hop",
                *(f"ip saddr {a} ip daddr {b} ip length > 1500" for a, b in (groups, groups[::-1])),
            ),
            "1,500 between two halves": lambda: router.part("hop", range(32), "ip length > 1500"),
        }
        for name, narrow in hops.items():
            narrow()
            with span(self.ledger, "watched", name=f"{name}, the first 14 s"):
                time.sleep(14)
            self._watch(name, seconds / 6)
        router.drop("hop")
        self.finish()


class Law(Plain):
    """Links that were declared as 1 Gbit/s carry 40 Mbit/s for a while, which is a third of the load."""

    def __init__(self, folder, **options):
        super().__init__(folder, 10, lanes=4, slot_ms=200, limit=2_000_000, **options)
        self.ledger.size = lambda: random.choice([100_000, 300_000, 800_000, 1_200_000])

    def run(self, seconds):
        ledger, hosts = self.ledger, range(len(self.hosts))
        self.start()
        time.sleep(2)
        calm(ledger, 5, "before", self.hosts)
        for queue_ms in 200, 3:
            each(hosts, lambda n, queue_ms=queue_ms: ledger.router.throttle(n, 40, queue_ms))
            for name, length in ("its first 3 s", 3), ("the rest", seconds / 4):
                with span(ledger, "watched", name=f"a queue of {queue_ms} ms, {name}"):
                    time.sleep(length)
            each(hosts, ledger.router.throttle)
            with span(ledger, "watched", name="the first 5 s of mended links"):
                time.sleep(5)
            calm(ledger, 5, "mended links", self.hosts)
        self.finish()


class Upgrade(Plain):
    """The release in KESTREL_BEFORE loses power under load, and this one goes on with its folders."""

    def __init__(self, folder, **options):
        super().__init__(folder, 6, "ext4", lanes=4, slot_ms=200, limit=2_000_000, **options)
        self.ledger.size, self.ledger.forks = lambda: int(2_000_000 ** random.random()), 0.1

    def run(self, seconds):
        ledger = self.ledger
        for host in self.hosts:
            host.program = os.environ["KESTREL_BEFORE"]
        self.start()
        time.sleep(seconds / 2)
        each(self.hosts, lambda host: host.stop("power"))
        for host in self.hosts:
            host.program = KESTREL
        each(self.hosts, inspect)
        each(self.hosts, lambda host: start_alone(ledger, host))
        each(self.hosts, self.serve)
        time.sleep(3)
        calm(ledger, 8, "after the upgrade", self.hosts)
        self.finish()


RUNS = {
    "upgrade": Upgrade,
    "storm": Storm,
    "twins": Twins,
    "disks": Disks,
    "paths": Paths,
    "law": Law,
}
