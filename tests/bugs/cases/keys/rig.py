"""What the scripts in this folder share: a namespace, validators and their hosts, epochs, and a small engine.

The program is $KESTREL. The .proto is read from the checkout in $PROJECT.
"""

import glob
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
os.environ.setdefault("GRPC_VERBOSITY", "NONE")
CONTROL = "--control" in sys.argv
PROCESSES = []
grpc = pb = services = KESTREL = None


def main(trial):
    """Runs `trial(folder)` in a namespace of its own. It returns whether the bug showed, and a verdict."""
    global grpc, pb, services, KESTREL
    code, folder = 2, None
    try:
        if not os.environ.get("RIG_INSIDE"):
            os.environ["RIG_INSIDE"] = "1"
            flags = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
            os.execvp("unshare", ["unshare", *flags, sys.executable, "-B", *sys.argv])
        subprocess.run(["ip", "link", "set", "lo", "up", "gso_max_segs", "1"], check=True)
        KESTREL = os.path.abspath(os.environ["KESTREL"])
        import grpc as module

        sys.path.append(os.path.join(os.environ["PROJECT"], "crates/api/proto"))
        grpc = module
        pb, services = grpc.protos_and_services("kestrel/v1/turbine.proto")
        folder = Path(tempfile.mkdtemp(prefix="keys-"))
        shows, verdict = trial(folder)
        code, verdict = int(bool(shows)), ("BUG: " if shows else "OK: ") + verdict
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
        verdict = "CANNOT TELL"
    for process in PROCESSES:
        process.kill()
        process.wait()
    if folder and not os.environ.get("KEEP"):
        shutil.rmtree(folder, ignore_errors=True)
    shutil.rmtree(Path(__file__).parent / "__pycache__", ignore_errors=True)
    sys.stderr.flush()
    print(verdict, flush=True)
    os._exit(code)


def run(*args, check=True, timeout=70):
    done = subprocess.run([KESTREL, *map(str, args)], capture_output=True, text=True, timeout=timeout, check=False)
    done.said = (done.stdout + done.stderr).strip()
    assert not check or done.returncode == 0, f"kestrel {args}: {done.said}"
    return done


def spawn(*args, log, env=None):
    with open(log, "a") as file:
        PROCESSES.append(subprocess.Popen([KESTREL, *map(str, args)], stdout=file, stderr=file, env=env))
    return PROCESSES[-1]


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def until(condition, what=None, within=20):
    """Waits for a true value. Without `what`, running out of time is no error."""
    end = time.time() + within
    while not (value := condition()) and time.time() < end:
        time.sleep(0.02)
    assert value or what is None, f"waited in vain for {what}"
    return value


def drop(*rules):
    """From now on, drops the packets that match any of these rules of nft, and no others."""
    text = "".join(f"{rule} drop; " for rule in rules)
    text = f"table inet t {{}}\ndelete table inet t\ntable inet t {{ chain c {{ type filter hook input priority 0; {text}}}; }}"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def cut_off(*ports):
    drop(*[f"udp {end} {port}" for port in ports for end in ("sport", "dport")])


class Epoch:
    """`members` maps a validator's number to the fields of its entry that differ from the usual."""

    def __init__(self, net, first, last, members, slot_ms=None, leaders=None):
        self.net, self.first, self.last, self.slot_ms = net, first, last, slot_ms
        members = members if isinstance(members, dict) else {key: {} for key in members}
        usual = lambda n: {"stake": 1000, "port": 7500 + n, "books": net.books, "transport": net.transport_keys[n]}
        self.members = {n: usual(n) | more for n, more in members.items()}
        self.leaders = [n for n, it in self.members.items() if it["stake"]] if leaders is None else leaders
        self.start_ms = round(net.start_of(first) * 1000) if first else net.genesis_ms

    def entries(self):
        keys = self.net.keys
        text = f"last_slot = {self.last}\nleaders = {[keys[n] for n in self.leaders]}\n"
        for n, it in self.members.items():
            text += f'[[validator]]\nkey = "{keys[n]}"\nstake = {it["stake"]}\naddress = "127.0.0.1:{it["port"]}"\n'
            text += "books_slots = true\n" * it["books"] + f'transport_key = "{it["transport"]}"\n' * (it["transport"] != keys[n])
        return text

    def toml(self):
        times = f"slot_ms = {self.slot_ms}\n" + f"start_unix_ms = {self.start_ms}\n" * (not self.net.consensus)
        return f"first_slot = {self.first}\n" + times * bool(self.slot_ms) + self.entries()

    def message(self):
        keys = [bytes.fromhex(it) for it in self.net.keys]
        epoch = pb.Epoch(first_slot=self.first, last_slot=self.last, leaders=[keys[n] for n in self.leaders], slot_ms=self.slot_ms)
        if self.slot_ms and not self.net.consensus:
            epoch.start_unix_ms = self.start_ms
        for n, it in self.members.items():
            transport = bytes.fromhex(it["transport"]) if it["transport"] != self.net.keys[n] else b""
            key = {"booking_key" if it["books"] else "key": keys[n]}
            epoch.validators.add(stake=it["stake"], address=f"127.0.0.1:{it['port']}", transport_key=transport, **key)
        return epoch


class Net:
    """The keys of `count` validators, and a validator file whose epoch ends with `last`. Leaders are listed, and lead in turn."""

    def __init__(self, folder, count, last, members=None, slot_ms=400, lanes=1, consensus=False, books=False, signers=False, age=-1.5, leaders=None):
        self.folder, self.slot_ms, self.lanes, self.consensus, self.books, self.signers = folder, slot_ms, lanes, consensus, books, signers
        self.cluster, self.genesis_ms, self.hosts = os.urandom(32).hex(), round((time.time() - age) * 1000), []
        self.keys = [self.keygen(f"{n}.key") for n in range(count)]
        self.transport_keys = [self.keygen(f"{n}.transport") for n in range(count)] if signers else list(self.keys)
        self.epochs = [Epoch(self, 0, last, range(count) if members is None else members, leaders=leaders)]
        head = f'cluster = "{self.cluster}"\ngenesis_unix_ms = {self.genesis_ms}\nslot_ms = {slot_ms}\nlanes = {lanes}\n'
        (folder / "validators.toml").write_text(head + 'schedule = "consensus"\n' * consensus + self.epochs[0].entries())

    def keygen(self, name):
        return run("keygen", self.folder / name).stdout.strip()

    def add_epoch(self, slots, members=None, **more):
        """Makes the next epoch, and gives it to nobody."""
        first = self.epochs[-1].last + 1
        self.epochs.append(Epoch(self, first, first + slots - 1, self.epochs[-1].members if members is None else members, **more))
        return self.epochs[-1]

    def epoch_of(self, slot):
        return next(it for it in reversed(self.epochs) if it.first <= slot)

    def start_of(self, slot):
        it = self.epoch_of(slot)
        return (it.start_ms + (slot - it.first) * (it.slot_ms or self.slot_ms)) / 1000

    def slot(self):
        now = time.time() * 1000
        it = next((it for it in reversed(self.epochs) if it.start_ms <= now), self.epochs[0])
        return it.first + int((now - it.start_ms) // (it.slot_ms or self.slot_ms))

    def wait_for(self, slot):
        time.sleep(max(0, self.start_of(slot) - time.time()))

    def leader(self, slot, lane=0):
        it = self.epoch_of(slot)
        turn = it.leaders or [n for n, entry in it.members.items() if entry["stake"]]
        width = min(len(turn), self.lanes)
        return turn[((slot - it.first) * width + lane) % len(turn)] if lane < width else None

    def host(self, validator, name=None, **more):
        self.hosts.append(Host(self, validator, name or f"v{validator}", **more))
        return self.hosts[-1]


class Host:
    """One node. `validator` is None for a follower. `lines` go to the top of its config."""

    def __init__(self, net, validator, name, lines="", spare_port=None, upstreams=(), ledger=True):
        self.net, self.validator, self.name, self.ledger = net, validator, name, ledger
        self.folder = net.folder / name
        self.folder.mkdir()
        self.config, self.process, self.signer, self.api, self.life, self.events = self.folder / "node.toml", None, None, None, 0, []
        if validator is None:
            net.keygen(f"{name}/node.key")
        else:
            shutil.copy(net.folder / f"{validator}.{'transport' if net.signers else 'key'}", self.folder / "node.key")
        if validator is not None and net.signers:
            lines += f'\nremote_signer = "{net.keys[validator]}"'
        if spare_port:
            net.keygen(f"{name}/spare.key")
            lines += f'\nspare_key_file = "spare.key"\npublic_address = "127.0.0.1:{spare_port}"'
        if upstreams:
            lines += f"\nupstreams = {[f'127.0.0.1:{it}' for it in upstreams]}"
        disk = 'data_dir = "data"\n[feed]\nanyone_up_to = 8' if ledger else 'ledger = false\nterms_dir = "terms"'
        self.config.write_text(f'{lines}\nkey_file = "node.key"\nvalidator_file = "../validators.toml"\n{disk}\n[api]\nlisten = ["unix:api.sock"]\n')
        self.wipe()

    def __repr__(self):
        return self.name

    def wipe(self):
        if self.ledger:
            shutil.rmtree(self.folder / "data", ignore_errors=True)
            self.cli("format")

    def cli(self, *args, **options):
        return run(*args, "--config", self.config, **options)

    def log(self):
        return (self.folder / "log").read_text()

    def set_clock(self, seconds):
        """Shifts this node's wall clock with libfaketime. Call it once before the start."""
        (self.folder / "clock.new").write_text(f"{seconds:+}\n")
        os.replace(self.folder / "clock.new", self.folder / "clock")

    def start(self, must=True):
        """Returns whether the node came up."""

        def listens():
            with socket.socket(socket.AF_UNIX) as probe:
                return probe.connect_ex(str(self.folder / "api.sock")) == 0

        env = None
        if (self.folder / "clock").exists():
            library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
            env = os.environ | {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(self.folder / "clock"), "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        self.process = spawn("node", "--config", self.config, log=self.folder / "log", env=env)
        until(lambda: self.process.poll() is not None or listens(), f"{self} to listen")
        if self.process.poll() is not None:
            assert not must, self.log()[-1500:]
            return False
        options = [("grpc.use_local_subchannel_pool", 1), ("grpc.default_authority", "localhost")]
        api = services.TurbineStub(grpc.insecure_channel(f"unix:{self.folder}/api.sock", options))
        stream = api.Subscribe(pb.SubscribeRequest())
        stream.initial_metadata()
        background(self._follow, stream)
        self.life, self.api = self.life + 1, api
        if self.net.signers and self.validator is not None and not self.signer:
            self.start_signer()
        return True

    def start_signer(self):
        options = ["--cluster", self.net.cluster, "--lanes", self.net.lanes, "--record", self.folder / "record", "--config", self.config]
        self.signer = spawn("sign", self.net.folder / f"{self.validator}.key", *options, log=self.folder / "signer.log")

    def _follow(self, stream):
        try:
            for event in stream:
                self.events.append((time.time(), event.WhichOneof("kind"), event))
        except grpc.RpcError:
            pass

    def stop(self, how=signal.SIGKILL):
        self.api = None
        self.process.send_signal(how)
        self.process.wait(20)

    def call(self, method, request=None, within=5):
        """The name of the status code, and the reply or the refusal's text."""
        if (api := self.api) is None:
            return "DOWN", ""
        try:
            return "OK", getattr(api, method)(pb.Nothing() if request is None else request, timeout=within)
        except grpc.RpcError as error:
            return error.code().name, error.details()

    def must(self, method, request=None):
        code, reply = self.call(method, request)
        assert code == "OK", (self, method, code, reply)
        return reply

    def status(self):
        return self.must("GetStatus", pb.GetStatusRequest())

    def publish(self, slot, parent, data, lane=0):
        begin = pb.PublishRequest.Begin(slot=slot, lane=lane, parent=pb.BlockRef(id=parent) if parent else None)
        parts = [pb.PublishRequest(begin=begin), pb.PublishRequest(data=data), pb.PublishRequest(finish=pb.Nothing())]
        return self.call("Publish", iter(parts), within=8)

    def told(self, kind, since=0):
        return [(at, event) for at, its, event in list(self.events) if its == kind and at >= since]


class Engine:
    """Stands in for consensus. It gives each process its epochs, the root and a true floor, in that order, and opens the slots.

    Every host of a slot's leader publishes bytes of its own. A block is final once another validator's host has it.
    A host in `absent` is given nothing, as if its engine were down.
    """

    def __init__(self, net, size=5000):
        self.net, self.size, self.cut, self.calls, self.final, self.refusals = net, size, [b""] * net.lanes, [], [], []
        self.asked, self.absent, self.tended, self.opened, self.lock = {}, set(), set(), -1, threading.Lock()
        self.known = lambda host: net.epochs[1:]
        background(self._tick)

    def _give(self, host, method, request):
        code, why = host.call(method, request)
        if code not in ("OK", "DOWN"):
            self.refusals.append((time.time(), host, method, code, why))
        return code == "OK"

    def _tend(self, host):
        life = 0
        while True:
            time.sleep(0.015)
            if host.api is None or host in self.absent:
                continue
            if life != host.life:
                life, given, named, has_floor, opened = host.life, set(), None, host.validator is None, -1
            for epoch in self.known(host):
                if (epoch.first, epoch.last) not in given and self._give(host, "AddEpoch", epoch.message()):
                    given.add((epoch.first, epoch.last))
            if host.ledger and (cut := list(self.cut)) != named and self._give(host, "SetRoot", pb.SetRootRequest(cut=pb.Cut(tips=cut), last=True)):
                named = cut
            has_floor = has_floor or self._give(host, "AllowSigningFrom", pb.AllowSigningFromRequest(slot=self.asked.get(host.validator, -1) + 1))
            if self.net.consensus and (slot := self.opened) > opened:
                for it in range(max(opened + 1, slot - 3), slot + 1):
                    self._open(host, it)
                opened = slot

    def _open(self, host, slot):
        for lane in range(self.net.lanes):
            if (leader := self.net.leader(slot, lane)) is not None:
                self._give(host, "OpenSlot", pb.OpenSlotRequest(slot=slot, leader=bytes.fromhex(self.net.keys[leader]), lane=lane))

    def _tick(self):
        while True:
            for host in set(self.net.hosts) - self.tended:
                self.tended.add(host)
                background(self._tend, host)
            slot = max(self.net.slot() + 1, self.opened + 1)
            self.net.wait_for(slot)
            self.opened = slot
            for lane in range(self.net.lanes):
                for host in self.net.hosts:
                    if host.validator is not None and host.validator == self.net.leader(slot, lane) and host not in self.absent:
                        self.asked[host.validator] = slot
                        background(self._lead, host, slot, lane)

    def _lead(self, host, slot, lane):
        if self.net.consensus:
            self._open(host, slot)
        parent, data, began = self.cut[lane], os.urandom(self.size), time.time()
        code, reply = host.publish(slot, parent, data, lane)
        block = reply.block.id if code == "OK" else None
        self.calls.append({"host": host, "slot": slot, "lane": lane, "code": code, "why": "" if block else reply, "block": block, "at": began, "end": time.time()})

        def holds(it):
            return any(kind == "complete" and event.complete.info.block.id == block for _, kind, event in it.events[-80:])

        if block and until(lambda: any(holds(it) for it in self.net.hosts if it.validator not in (None, host.validator)), None, 0.5):
            with self.lock:
                if self.cut[lane] == parent:
                    self.cut[lane] = block
                    self.final.append((slot, block, data))
