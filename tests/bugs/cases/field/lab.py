"""Shared by the cases: plain `kestrel node` processes, each on a host of its own behind one router.

Needs root, iproute2, nftables, util-linux and a C compiler. Everything lives in fresh network and PID namespaces, so
no packet can leave and no process outlives the case. Host N is 10.91.N.2, and the router's side is portN.
A case exits with 0 if the product is right, 1 if the fault shows, and 2 if it cannot tell. `--control` leaves the trigger out.
"""
import atexit
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

sys.excepthook = lambda *error: (traceback.print_exception(*error), print("CANNOT TELL"), atexit._run_exitfuncs(), os._exit(2))
KESTREL = os.path.abspath(shutil.which(os.environ["KESTREL"]))
HERE = os.path.dirname(os.path.abspath(__file__))
PORT = 29000
CONTROL = "--control" in sys.argv
if os.getpid() != 1:
    os.execvp("unshare", ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", sys.executable, "-uB", *sys.argv])
WORK = tempfile.mkdtemp(prefix="field-case-")
atexit.register(shutil.rmtree, WORK, ignore_errors=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
os.chdir(WORK)


def option(name, default):
    """The value of an argument NAME=VALUE."""
    return next((type(default)(it.split("=", 1)[1]) for it in sys.argv if it.startswith(name + "=")), default)


def sh(command, prefix=()):
    return subprocess.run([*prefix, "sh", "-ec", command], check=True, text=True, stdout=subprocess.PIPE).stdout


def nft(rules, prefix=()):
    subprocess.run([*prefix, "nft", "-f", "-"], input=rules + "\n", text=True, check=True)


def kestrel(*args, prefix=(), timeout=60):
    return subprocess.run([*prefix, KESTREL, *map(str, args)], text=True, capture_output=True, timeout=timeout, check=False)


def build(source, *flags):
    """Compiles a C file that lies beside this one."""
    output = f"{WORK}/{source}.out"
    if not os.path.exists(output):
        subprocess.run(["cc", "-O2", *flags, "-o", output, f"{HERE}/{source}"], check=True)
    return output


sh("ip link set lo up; sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0")


class Host:
    def __init__(self, n, wired=True):
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec sleep 900"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.n, self.pid, self.ip = n, holder.pid, f"10.91.{n}.2"
        self.enter = ["nsenter", "-t", str(holder.pid), "-n"]
        if wired:
            sh(f"ip link add name port{n} type veth peer name eth0 netns {holder.pid}; ip addr add 10.91.{n}.1/24 dev port{n}; ip link set port{n} up")
            # One segment at a time, so that the router sees packets as a wire would carry them.
            self.sh(f"ip addr add {self.ip}/24 dev eth0; ip link set eth0 gso_max_segs 1 up; ip route add default via 10.91.{n}.1")

    def sh(self, command):
        return sh(command, self.enter)

    def nft(self, rules):
        nft(rules, self.enter)

    def received(self):
        """The bytes that have reached its interface."""
        return int(open(f"/proc/{self.pid}/net/dev").read().split("eth0:")[1].split()[0])


def wire(delay_ms, loss=0.0):
    """Sends all forwarded IPv4 through wire.c. Returns a function that gives the wire new settings."""
    process = subprocess.Popen([build("wire.c")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    process.stdout.readline()
    sh("ip link set wire mtu 9000 txqueuelen 30000 up; ip route add default dev wire table 100;"
       "ip rule add pref 10 iif lo table main; ip rule add pref 11 iif wire table main; ip rule add pref 12 table 100")

    def change(delay_ms, loss=0.0, further_ms=0, chance=0):
        print(delay_ms, loss, further_ms, chance, file=process.stdin, flush=True)

    change(delay_ms, loss)
    WIRES.append(process)
    return change


WIRES = []


class Node:
    formatted, more = False, ""

    def __init__(self, n, host=None):
        self.n, self.host, self.dir = n, host or Host(n), f"node-{n}"
        os.mkdir(self.dir)
        self.config = f"{self.dir}/node.toml"
        self.key = kestrel("keygen", f"{self.dir}/node.key").stdout.strip()
        self.address, self.stake, self.link, self.settings, self.wrap = f"{self.host.ip}:{PORT}", 1000, 1000, "", []

    def entry(self):
        return f'[[validator]]\nkey = "{self.key}"\nstake = {self.stake}\naddress = "{self.address}"\nlink_mbit = {self.link}\n{self.more}\n'

    def configure(self):
        with open(self.config, "w") as f:
            f.write(f'key_file = "node.key"\nvalidator_file = "../validators.toml"\ndata_dir = "data"\n{self.settings}\n'
                    f'[api]\nlisten = ["unix:api.sock"]\n[metrics]\nlisten = "127.0.0.1:{PORT + 1 + self.n}"\n')
        if not self.formatted:
            self.formatted = self.call("format").returncode == 0

    def start(self):
        self.configure()
        self.process = subprocess.Popen([*self.host.enter, *self.wrap, KESTREL, "node", "--config", self.config], stderr=open(f"{self.dir}/log", "a"))  # noqa: SIM115
        atexit.register(self.kill, self.process)
        while self.call("status").returncode == 2:
            if self.process.poll() is not None:
                raise RuntimeError(self.log())
            time.sleep(0.05)
        self.call("set-root", "--none")  # In place of an engine.
        self.call("allow-signing", 0)  # No case has a leader start twice.
        subprocess.Popen([KESTREL, "watch", "--json", "--from", "0", "--config", self.config], stdout=open(f"{self.dir}/events", "a"), stderr=subprocess.DEVNULL)  # noqa: SIM115

    def kill(self, process=None):
        (process or self.process).kill()
        (process or self.process).wait()

    def call(self, *args, **options):
        return kestrel(*args, "--config", self.config, **options)

    def doctor(self):
        self.configure()
        return self.call("doctor", prefix=self.host.enter)

    def status(self):
        return json.loads(self.call("status", "--json").stdout)

    def metrics(self, pattern):
        fetch = f"import urllib.request as u; print(u.build_opener(u.ProxyHandler({{}})).open('http://127.0.0.1:{PORT + 1 + self.n}/metrics').read().decode())"
        text = subprocess.run([*self.host.enter, sys.executable, "-c", fetch], text=True, capture_output=True, check=True).stdout
        pairs = (line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("kestrel_"))
        return {name[8:]: float(value) for name, value in pairs if re.search(pattern, name)}

    def peak_mb(self):
        return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{self.process.pid}/status").read())[1]) // 1000

    def log(self):
        return open(f"{self.dir}/log").read()

    def warnings(self):
        """Leaves out what every case causes: no engine names roots, and the machine's socket buffers may be small."""
        lines = [line[28:] for line in self.log().splitlines() if " WARN " in line or " ERROR " in line]
        return [line[:230] for line in lines if "rmem_max" not in line and "receive buffer" not in line]

    def events(self, kind):
        lines = [line for line in open(f"{self.dir}/events") if line.endswith("\n")]  # noqa: SIM115
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def completed(self):
        return {event["block"]: event for event in reversed(self.events("complete"))}

    def publish(self, size, *args):
        """Returns the block's name and the time at which its leader had finished, or None."""
        if not os.path.exists(f"block-{self.n}-{size}"):
            with open(f"block-{self.n}-{size}", "wb") as f:
                f.write(os.urandom(size))
        result = self.call("publish", *args, f"block-{self.n}-{size}", prefix=["timeout", "20"], timeout=30)
        self.refusal = result.stderr.strip() or "no answer in 20 s"
        return (result.stdout.strip(), time.time_ns()) if result.returncode == 0 else None


def write_validators(nodes, leaders=None, settings=""):
    """Returns the time of genesis."""
    genesis = time.time_ns() // 10**6
    with open("validators.toml", "w") as f:
        f.write(f'cluster = "{os.urandom(32).hex()}"\ngenesis_unix_ms = {genesis}\n{settings}\n')
        if leaders:
            f.write(f"leaders = {json.dumps([node.key for node in leaders])}\n")
        f.write("".join(node.entry() for node in nodes))
    return genesis


def launch(nodes, ready=None):
    for node in nodes:
        node.start()
    for node in nodes if ready is None else ready:
        assert node.call("status", "--wait", 30).returncode == 0, node.log()


class Stream:
    """Has each leader publish in every slot of its own, until `stop`. Only its own failures end a leader's thread."""

    def __init__(self, leaders, size):
        self.blocks, self.refusals, self.by, self.size, self.on = [], [], {}, size, True
        self.threads = [threading.Thread(target=self.lead, args=[it], daemon=True) for it in leaders]
        for thread in self.threads:
            thread.start()

    def lead(self, leader):
        while self.on:
            if block := leader.publish(self.size):
                self.by[block] = leader
                self.blocks.append(block)
            else:
                self.refusals.append((leader.refusal[:400], time.time_ns()))
                time.sleep(0.2)

    def stop(self):
        self.on = False
        for thread in self.threads:
            thread.join()
        return self

    def between(self, start=0, end=float("inf"), leaders=None):
        return [it for it in self.blocks if start <= it[1] < end and (leaders is None or self.by[it] in leaders)]

    def refused(self, start=0, end=float("inf")):
        return [why for why, at in self.refusals if start <= at < end]


def stream(leaders, size, seconds):
    running = Stream(leaders, size)
    time.sleep(seconds)
    return running.stop()


def tally(label, nodes, blocks):
    """Prints and returns (on time, complete, all) pairs. On time is within 1 s of `publish` returning, without repair."""
    if not blocks:
        print(f"{label}: no blocks")
        return 0, 0, 0
    deadline = blocks[-1][1] + 3.5e9
    while time.time_ns() < deadline and any(name not in done for done in (node.completed() for node in nodes) for name, _ in blocks):
        time.sleep(0.3)
    seen = [(done[name], sent) for done in (node.completed() for node in nodes) for name, sent in blocks if name in done]
    timely = sum(not event["repaired"] and event["unix_nanos"] - sent <= 1e9 for event, sent in seen)
    waits = sorted((event["unix_nanos"] - sent) // 10**6 for event, sent in seen) or [None]
    pairs = len(nodes) * len(blocks)
    print(f"{label}: {timely} of {pairs} on time ({len(blocks)} blocks), {len(seen)} complete, {sum(e['later_wave'] for e, _ in seen)} by a later wave, "
          f"{sum(e['repaired'] for e, _ in seen)} by repair, median wait {waits[len(waits) // 2]} ms, longest {waits[-1]} ms")
    return timely, len(seen), pairs


def holds(label, nodes, blocks):
    """Whether 99% of the pairs were on time."""
    timely, _, pairs = tally(label, nodes, blocks)
    return pairs > 0 and timely >= 0.99 * pairs


def leave(code):
    atexit._run_exitfuncs()
    os._exit(code)


def require(condition, why):
    if not condition:
        print("CANNOT TELL:", why)
        leave(2)


def finish(right, figure=""):
    print(("HELD" if right else "FAILED") + (" (control)" if CONTROL else "") + (": " + figure if figure else ""))
    leave(0 if right else 1)
