"""Real `kestrel node` processes in namespaces of their own. It needs root, $KESTREL and $PROJECT."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
try:
    if not os.environ.get("RIG_INSIDE"):
        os.environ.update(RIG_INSIDE="1", GRPC_VERBOSITY="NONE", GRPC_ENABLE_FORK_SUPPORT="0", PATH=os.environ["PATH"] + ":/usr/sbin:/sbin")
        UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        subprocess.run([*UNSHARE, "true"], check=True)
        os.execvp("unshare", [*UNSHARE, sys.executable, "-B", "-u", *sys.argv])
    import grpc
    from nacl.signing import SigningKey

    KESTREL = str(Path(os.environ["KESTREL"]).resolve())
    sys.path.append(str(Path(os.environ["PROJECT"]).resolve() / "crates/api/proto"))
    pb, services = grpc.protos_and_services("kestrel/v1/turbine.proto")
except Exception:  # noqa: BLE001
    traceback.print_exc()
    print("CANNOT TELL")
    sys.exit(2)

CONTROL = "--control" in sys.argv
TOP = Path(tempfile.mkdtemp(prefix="kestrel-"))


def sh(line):
    return subprocess.run(line, shell=True, check=True, text=True, stdout=subprocess.PIPE).stdout


def run(main):
    """`main` returns whether the bug showed, and a sentence."""
    def too_long(*_):
        raise TimeoutError
    code = 2
    signal.signal(signal.SIGALRM, too_long), signal.alarm(170)
    try:
        sh(f"ip link set lo up gso_max_segs 1 && mount -t tmpfs -o size=3g none {TOP}")
        sh("nft add table ip t && nft 'add chain ip t c { type filter hook input priority 0; }'")
        shows, verdict = main()
        code = int(bool(shows))
        print(("BUG: " if shows else "OK: ") + verdict)
    except BaseException:  # noqa: BLE001
        traceback.print_exc()
        print("CANNOT TELL")
    subprocess.run(["umount", "--lazy", TOP], check=False), TOP.rmdir()
    os._exit(code)  # This is the namespace's first process, so the nodes end with it.


def until(condition, seconds, step=0.03):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(step)
    return result


def must(condition, what, seconds=30):
    if not (result := until(condition, seconds)):
        raise RuntimeError(f"gave up waiting for {what}")
    return result


def spawn(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def place_of(block):
    return int.from_bytes(block[24:], "little") if block else -1


def cut_off(*nodes):
    """Cuts these nodes off from all others, and joins the rest again."""
    rules = "".join(f"add rule ip t c ip {end} {it.ip} drop\n" for it in nodes for end in ("saddr", "daddr"))
    subprocess.run(["nft", "-f", "-"], input="flush chain ip t c\n" + rules, text=True, check=True)


CLOCK_SOURCE = """#include <fcntl.h>
#include <time.h>
#include <unistd.h>
#include <sys/mman.h>
#include <sys/syscall.h>
static volatile int *back;
__attribute__((constructor)) static void map(void) { back = mmap(0, 4, PROT_READ, MAP_SHARED, open("../back", O_RDONLY), 0); }
int clock_gettime(clockid_t id, struct timespec *t) { int r = syscall(SYS_clock_gettime, id, t); if (id == CLOCK_REALTIME && back) t->tv_sec -= *back; return r; }
"""


def clock_behind(seconds):
    """Returns an environment for nodes, and sets the wall clock of all that have it. The machine's clock is not touched."""
    if not (TOP / "back").exists():
        subprocess.run(["cc", "-shared", "-fPIC", "-o", TOP / "clock.so", "-xc", "-"], input=CLOCK_SOURCE, text=True, check=True)
        (TOP / "back").touch()
    with open(TOP / "back", "r+b") as back:
        back.write(seconds.to_bytes(4, sys.byteorder, signed=True))
    return {"LD_PRELOAD": str(TOP / "clock.so")}


class Answer:
    def __init__(self, call):
        self.code, self.why, self.value, self.marks = "OK", "", None, {}
        try:
            self.value = call()
        except grpc.RpcError as error:
            self.code, self.why, self.marks = error.code().name, error.details(), dict(error.trailing_metadata() or ())
        except ValueError:
            self.code = "CLOSED"

    def __bool__(self):
        return self.code == "OK"

    def __repr__(self):
        return f"{self.code} {self.why}".strip()

    def must(self):
        if not self:
            raise RuntimeError(repr(self))
        return self.value


class Stream:
    """Reads a stream into `items`. `end` is its outcome, once it has ended."""

    def __init__(self, call, pause=0):
        self.call, self.items, self.end, self.pause = call, [], None, pause
        call.initial_metadata()
        spawn(lambda: setattr(self, "end", Answer(self._read)))

    def _read(self):
        for item in self.call:
            self.items.append(item)
            time.sleep(self.pause)

    def of(self, kind):
        return [getattr(it, kind) for it in list(self.items) if it.WhichOneof("kind") == kind]


class Node:
    def __init__(self, net, index, secret=None):
        self.net, self.index, self.secret = net, index, secret or SigningKey.generate()
        self.key, self.ip, self.folder = bytes(self.secret.verify_key), f"127.0.0.{10 + index}", TOP / f"node-{index}"
        self.address, self.process, self.top, self.tables, self.env = f"{self.ip}:9000", None, "", "", {}
        (self.folder / "disk").mkdir(parents=True)
        sh(f"mount -t tmpfs -o size=1g none {self.folder}/disk")
        (self.folder / "node.key").touch(0o600)
        (self.folder / "node.key").write_text(bytes(self.secret).hex())

    def kestrel(self, *words):
        return subprocess.run([KESTREL, *map(str, words)], cwd=self.folder, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=60, check=False)

    def start(self):
        data = "" if "ledger = false" in self.top else 'data_dir = "disk/data"\n'
        (self.folder / "node.toml").write_text(f'key_file = "node.key"\nvalidator_file = "../validators.toml"\nbind = "{self.address}"\n'
                                               f'{data}{self.top}\n[api]\nlisten = ["unix:api.sock"]\n{self.tables}\n')
        if data and not (self.folder / "disk/data").exists():
            self.kestrel("format", "--config", "node.toml").check_returncode()
        (self.folder / "api.sock").unlink(missing_ok=True)
        with open(self.folder / "log", "a") as log:
            self.process = subprocess.Popen([KESTREL, "node", "--config", "node.toml"], cwd=self.folder, stderr=log, env=os.environ | self.env)
        must(lambda: (self.folder / "api.sock").exists() or self.process.poll() is not None, "a start")
        assert self.process.poll() is None, self.log()
        self.api = self.connect()
        must(lambda: self.call("GetStatus"), "an answer")
        return self

    def connect(self, *options):
        usual = [("grpc.default_authority", "localhost"), ("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1)]
        return services.TurbineStub(grpc.insecure_channel(f"unix:{self.folder}/api.sock", [*usual, *options]))

    def log(self):
        return (self.folder / "log").read_text()

    def kill(self, how=signal.SIGKILL):
        self.process.send_signal(how), self.process.wait(30)
        return self

    def wipe(self):
        sh(f"rm -r {self.folder}/disk/data")
        return self

    def fill_disk(self):
        subprocess.run("mount -o remount,size=$(( $(df --output=used . | tail -1) + 1024 ))k . && cat /dev/zero >ballast 2>/dev/null", shell=True, cwd=self.folder / "disk", check=False)

    def make_room(self):
        sh(f"rm {self.folder}/disk/ballast && mount -o remount,size=1g {self.folder}/disk")

    def call(self, method, request=None, timeout=20, **fields):
        kind = {"Ask": "SendMessage"}.get(method, method) + "Request"
        return Answer(lambda: getattr(self.api, method)(request or getattr(pb, kind)(**fields), timeout=timeout))

    def read(self, method, timeout=20, **fields):
        return Answer(lambda: list(getattr(self.api, method)(getattr(pb, method + "Request")(**fields), timeout=timeout)))

    def stream(self, method, **fields):
        return Stream(getattr(self.api, method)(getattr(pb, method + "Request")(**fields)))

    def status(self):
        return self.call("GetStatus").must()

    def set_cut(self, tips, last=True):
        return self.call("SetRoot", cut=pb.Cut(tips=tips), last=last)

    def root(self, *tips):
        must(lambda: self.set_cut(tips).must().rooted, f"node {self.index} to root")

    def publish(self, slot, parent=b"", data=b"block", lane=0, **begin):
        parts = [pb.PublishRequest(begin=pb.PublishRequest.Begin(slot=slot, lane=lane, parent=pb.BlockRef(id=parent) if parent else None, **begin))]
        parts += [pb.PublishRequest(data=data[at:at + 10**6]) for at in range(0, len(data), 10**6)] + [pb.PublishRequest(finish=pb.Nothing())]
        return Answer(lambda: self.api.Publish(iter(parts), timeout=30).block.id)

    def entry(self, stake=1000, **more):
        return pb.Validator(key=self.key, stake=stake, address=self.address, **more)


class Net:
    """`count` validators, and `others` that the validator file does not list."""

    def __init__(self, count, others=0, leaders=None, row=None, **file):
        self.nodes = [Node(self, n) for n in range(count + others)]
        self.file = {"cluster": os.urandom(32).hex(), "genesis_unix_ms": int(time.time() * 1000), "slot_ms": 400} | file
        if leaders:
            self.file["leaders"] = [self.nodes[n].key.hex() for n in leaders]
        rows = [{"key": it.key.hex(), "stake": 1000, "address": it.address} | (row or {}) for it in self.nodes[:count]]
        tables = ("\n".join(f"{k} = {json.dumps(v)}" for k, v in table.items()) for table in [self.file, *rows])
        (TOP / "validators.toml").write_text("\n[[validator]]\n".join(tables) + "\n")
        self.lanes = file.get("lanes", 1)

    def start(self, nodes=None):
        """Starts new nodes, which are told that no block is final and that they have signed nothing."""
        for it in nodes or self.nodes:
            it.start().call("AllowSigningFrom", slot=0).must()
            "ledger = false" in it.top or it.set_cut([b""] * self.lanes).must()
        return self.nodes

    def lead(self, leader, slot, parent=b"", data=b"block", lane=0, at=None, is_cut_off=False):
        """If slots follow consensus: opens the slot at the running nodes, and publishes in it."""
        for it in at or [it for it in self.nodes if it.process and it.process.poll() is None]:
            it.call("OpenSlot", slot=slot, lane=lane, leader=leader.key).must()
        # A transport would wait for a peer that has opened the slot.
        is_alone = (is_cut_off or at == [leader]) and "ledger = false" in leader.top
        return leader.publish(slot, parent, data, lane, return_when_signed=is_alone).must()
