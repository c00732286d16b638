"""Plain `kestrel node` processes, each on a host of its own behind one router.

Needs root, iproute2, nftables, util-linux and a C compiler. Everything lives in fresh network and PID namespaces, so no
packet can leave and no process outlives the script. Host N is 10.91.N.2, and the router's side of its link is portN.
"""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

KESTREL = os.path.abspath(os.environ.get("KESTREL", "target/release/kestrel"))
HERE, PORT, CONTROL = Path(__file__).resolve().parent, 29000, "--control" in sys.argv


def give_up(*error):
    traceback.print_exception(*error)
    print("CANNOT TELL")
    shutil.rmtree(WORK, ignore_errors=True)
    os._exit(2)


if os.getpid() != 1:
    os.execvp("unshare", ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-uB", *sys.argv])
WORK = tempfile.mkdtemp(prefix="hostlab-")
sys.excepthook = give_up
atexit.register(shutil.rmtree, WORK, ignore_errors=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.chdir(WORK)


def option(name, default):
    """The value of an argument NAME=VALUE."""
    return next((type(default)(it.split("=", 1)[1]) for it in sys.argv if it.startswith(name + "=")), default)


def sh(command, prefix=()):
    return subprocess.run([*prefix, "sh", "-ec", command], check=True, text=True, stdout=subprocess.PIPE).stdout


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)


def kestrel(*args, prefix=()):
    return subprocess.run([*prefix, KESTREL, *map(str, args)], text=True, capture_output=True, timeout=60, check=False)


def build(source, *flags):
    """Compiles a C file that lies beside this one."""
    output = f"{WORK}/{source}.out"
    subprocess.run(["cc", "-O2", *flags, "-o", output, HERE / source], check=True)
    return output


def wire(delay_ms, spoilt=0.0):
    """Sends all that the router forwards through wire.c."""
    subprocess.Popen([build("wire.c"), str(delay_ms), str(spoilt)], stdout=subprocess.PIPE).stdout.readline()
    sh("ip link set wire txqueuelen 30000 up; ip route add default dev wire table 100;"
       "ip rule add pref 10 iif lo table main; ip rule add pref 11 iif wire table main; ip rule add pref 12 table 100")


class Node:
    def __init__(self, n):
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec sleep 900"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.n, self.ip, self.enter = n, f"10.91.{n}.2", ["nsenter", "-t", str(holder.pid), "-n"]
        sh(f"ip link add name port{n} type veth peer name eth0 netns {holder.pid}; ip addr add 10.91.{n}.1/24 dev port{n}; ip link set port{n} up")
        # One segment at a time, so that the router sees packets as a wire would carry them.
        self.sh(f"ip addr add {self.ip}/24 dev eth0; ip link set eth0 gso_max_segs 1 up; ip route add default via 10.91.{n}.1")
        self.dir = Path(f"node-{n}")
        self.dir.mkdir()
        self.config, self.key = self.dir / "node.toml", kestrel("keygen", self.dir / "node.key").stdout.strip()
        self.link_mbit, self.settings, self.wrap = 1000, 'data_dir = "data"', []
        self.address = f"{self.ip}:{PORT}"

    def sh(self, command):
        return sh(command, self.enter)

    def configure(self):
        if not self.config.exists():
            self.config.write_text(f'key_file = "node.key"\nvalidator_file = "../validators.toml"\n{self.settings}\n'
                                   f'[api]\nlisten = ["unix:api.sock"]\n[metrics]\nlisten = "127.0.0.1:{PORT + 1}"\n')
            self.call("format")

    def start(self):
        self.configure()
        with open(self.dir / "log", "a") as log:
            self.process = subprocess.Popen([*self.enter, *self.wrap, KESTREL, "node", "--config", self.config], stderr=log)
        atexit.register(self.kill)
        while self.call("status").returncode == 2:
            assert self.process.poll() is None, self.log()
            time.sleep(0.05)
        self.call("set-root", "--none")
        self.call("allow-signing", 0)
        with open(self.dir / "events", "a") as events:
            subprocess.Popen([KESTREL, "watch", "--json", "--from", "0", "--config", self.config], stdout=events, stderr=subprocess.DEVNULL)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def call(self, *args, prefix=()):
        return kestrel(*args, "--config", self.config, prefix=prefix)

    def doctor(self):
        self.configure()
        return self.call("doctor", prefix=self.enter).stdout

    def metric(self, name):
        lines = self.sh(f"curl -sS --noproxy '*' 127.0.0.1:{PORT + 1}/metrics").splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(f"kestrel_{name} "))

    def log(self):
        return (self.dir / "log").read_text()

    def completed(self):
        events = map(json.loads, (self.dir / "events").read_text().split("\n")[:-1])
        return {it["block"]: it for it in reversed(list(events)) if it["event"] == "complete"}

    def publish(self, size):
        if not (file := self.dir / f"block-{size}").exists():
            file.write_bytes(os.urandom(size))
        return self.call("publish", file, prefix=["timeout", "20"])


def write_validators(nodes, leaders, settings=""):
    head = f'cluster = "{os.urandom(32).hex()}"\ngenesis_unix_ms = {time.time_ns() // 10**6}\n{settings}\n'
    entries = (f'[[validator]]\nkey = "{it.key}"\nstake = 1000\naddress = "{it.address}"\nlink_mbit = {it.link_mbit}\n' for it in nodes)
    Path("validators.toml").write_text(head + f"leaders = {json.dumps([it.key for it in leaders])}\n" + "".join(entries))


def launch(nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        assert node.call("status", "--wait", 30).returncode == 0, node.log()


def stream(leaders, size, seconds):
    """Has each leader publish in every slot of its own. Returns each block's name and when it was sent, and the refusals."""
    blocks, refusals, end = [], [], time.time() + seconds

    def lead(leader):
        while time.time() < end:
            if (result := leader.publish(size)).returncode == 0:
                blocks.append((result.stdout.strip(), time.time_ns()))
            else:
                refusals.append(result.stderr.strip() or "no answer in 20 s")
                time.sleep(0.2)

    threads = [threading.Thread(target=lead, args=[it], daemon=True) for it in leaders]
    for step in threading.Thread.start, threading.Thread.join:
        for thread in threads:
            step(thread)
    return blocks, refusals


def are_on_time(nodes, blocks):
    """Whether 99% of the pairs of a node and a block were complete within 1 s of `publish` returning, without repair."""
    time.sleep(1.5)
    seen = [(done[name], sent) for done in (node.completed() for node in nodes) for name, sent in blocks if name in done]
    timely, pairs = sum(not it["repaired"] and it["unix_nanos"] - sent <= 1e9 for it, sent in seen), len(nodes) * len(blocks)
    print(f"{len(blocks)} blocks: {timely} of {pairs} pairs were on time, and {len(seen)} complete")
    return pairs > 0 and timely >= 0.99 * pairs


def finish(is_right, text):
    print(("OK: " if is_right else "BUG: ") + text)
    sys.exit(0 if is_right else 1)


sh("ip link set lo up; sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")
