"""Runs the example chain (examples/chain) on real nodes, as its operator would. Standard library only.

It needs $KESTREL, $PROJECT and Node.js. It uses the built chain in $CHAIN or in the checkout.
If there is none, it builds a copy with `npm ci`, before it enters its network namespace.
"""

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
from pathlib import Path

sys.dont_write_bytecode = True
CONTROL = "--control" in sys.argv
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


def _build(work):
    project = Path(os.environ["PROJECT"]).resolve()
    for chain in os.environ.get("CHAIN"), project / "examples/chain":
        if chain and (Path(chain) / "dist/src/main.js").exists():
            return Path(chain).resolve()
    for part in "examples/chain", "crates/api/proto":
        shutil.copytree(project / part, work / part)
    command = "npm ci --prefer-offline --no-audit --no-fund --fetch-retries 0 && npm run build"
    subprocess.run(command, shell=True, cwd=work / "examples/chain", check=True, stdout=subprocess.DEVNULL, timeout=90)
    return work / "examples/chain"


if not os.environ.get("RIG_WORK"):
    _work, _code = Path(tempfile.mkdtemp(prefix="user-")), 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        _env = dict(os.environ, RIG_WORK=str(_work), KESTREL=os.path.abspath(os.environ["KESTREL"]))
        if "NEEDS_CHAIN = False" not in Path(sys.argv[0]).read_text():
            _env["CHAIN"] = str(_build(_work))
        _unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        _shell = ["sh", "-c", 'ip link set lo up && "$@"; exit $?', "-"]
        _code = subprocess.run([*_unshare, *_shell, sys.executable, "-B", "-u", *sys.argv], env=_env, check=False).returncode
    except Exception:  # noqa: BLE001
        traceback.print_exc()
    finally:
        if os.environ.get("KEEP"):
            print("kept", _work)
        else:
            shutil.rmtree(_work, ignore_errors=True)
    sys.exit({0: 0, 41: 1}.get(_code, 2))

WORK, KESTREL, CHAIN = Path(os.environ["RIG_WORK"]), os.environ["KESTREL"], os.environ.get("CHAIN")
for _name in [it for it in os.environ if it.lower().endswith("_proxy")]:
    del os.environ[_name]


def end(code, *words):
    say({0: "RIGHT:", 1: "BUG:", 2: "CANNOT TELL:"}[code], *words)
    os._exit({0: 0, 1: 41, 2: 2}[code])


sys.excepthook = lambda *error: (traceback.print_exception(*error), end(2, "the harness failed"))


def run(*words, program=None, stdin=None, timeout=90):
    """The exit code and the output of a subcommand."""
    done = subprocess.run([program or KESTREL, *map(str, words)], input=stdin, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=timeout, check=False)
    return done.returncode, done.stdout.decode(errors="replace").strip()


def must(*words, **options):
    code, text = run(*words, **options)
    assert code == 0, f"{words}: {text}"
    return text


def until(condition, seconds):
    last = time.time() + seconds
    while not (value := condition()) and time.time() < last:
        time.sleep(0.03)
    return value


def need(condition, seconds, what):
    return until(condition, seconds) or end(2, "never saw", what)


KEYS = """const c = require('crypto'); console.log(JSON.stringify(c.generateKeyPairSync('ed25519', {
publicKeyEncoding: {type: 'spki', format: 'pem'}, privateKeyEncoding: {type: 'pkcs8', format: 'pem'}})))"""


class Host:
    """A node and its engine."""

    def __init__(self, chain, index):
        self.chain, self.index, self.dir = chain, index, chain.dir / f"node-{index}"
        self.config, self.node, self.engine = self.dir / "node.toml", None, None
        self.height, self.slot, self.errors, self.synced = 0, 0, [], None

    def tool(self, *words, **options):
        return run(*words, "--config", self.config, **options)

    def status(self):
        _, text = self.tool("status", "--json")
        return json.loads(text) if text.startswith("{") else {}

    def start_node(self):
        self.node = subprocess.Popen([KESTREL, "node", "--config", self.config], stderr=open(self.dir / "log", "a"))  # noqa: SIM115

    def start_engine(self):
        command = ["node", f"{CHAIN}/dist/src/main.js", self.dir / "engine.json"]
        self.engine = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(self.dir / "engine.log", "a"))  # noqa: SIM115
        threading.Thread(target=self._read, args=[self.engine], daemon=True).start()

    def start(self):
        self.start_node()
        self.start_engine()

    def stop(self, how=signal.SIGKILL, parts=("engine", "node")):
        for part in parts:
            getattr(self, part).send_signal(how)
        for part in parts:
            getattr(self, part).wait()

    def submit(self, transaction):
        self.chain.pending[transaction] = time.time()
        self.engine.stdin.write(transaction.encode() + b"\n")
        self.engine.stdin.flush()

    def _read(self, engine):
        chain = self.chain
        for line in engine.stdout:
            if not line.endswith(b"\n"):
                return
            line = json.loads(line)
            if "error" in line:
                self.errors.append((time.time(), line["error"]))
            elif "synced" in line:
                self.synced = line["synced"]
            elif it := line.get("executed"):
                outcome = it["hash"], it.get("digest")
                if chain.outcomes.setdefault(it["height"], outcome) != outcome:
                    end(2, f"engine {self.index} differs at height {it['height']}")
                self.height, self.slot = it["height"], it["slot"]
                for transaction in it["submitted"]:
                    if began := chain.pending.pop(transaction, None):
                        chain.waits.append(time.time() - began)


class Chain:
    """The set-up of the example's own test: validators, and RPC nodes after them."""

    def __init__(self, validators=4, rpc=1, slot_ms=200, per_snapshot=40, state_bytes=1_000_000, last_slot=None, port=7920):
        self.dir, self.port, self.slot_ms = WORK / "net", port, slot_ms
        shape = ["--nodes", validators, "--followers", rpc, "--slot-ms", slot_ms, "--port", port]
        must("init", self.dir, *shape, *(["--last-slot", last_slot] if last_slot else []))
        self.hosts = [Host(self, index) for index in range(validators + rpc)]
        self.validators, self.rpc = self.hosts[:validators], self.hosts[validators:]
        voters = [json.loads(subprocess.check_output(["node", "-e", KEYS])) for _ in self.validators]
        self.keys = [must("keygen", "--show", it.dir / "node.key") for it in self.validators]
        self.outcomes, self.pending, self.waits = {}, {}, []
        for host in self.hosts:
            text = host.config.read_text()
            host.config.write_text("allow_forgetting = true\nawait_start = true\n" + text)
            config = {
                "api": f"127.0.0.1:{port + host.index}", "tokenFile": str(host.dir / "api.token"), "folder": str(host.dir),
                "validators": [{"node": key, "voter": voter["publicKey"]} for key, voter in zip(self.keys, voters)],
                "epochs": [], "stateBytes": state_bytes, "blocksPerSnapshot": per_snapshot,
            }
            if host in self.rpc:
                config["upstreams"] = [key for nth, key in enumerate(self.keys) if f'127.0.0.1:{port + nth}"' in text]
            else:
                config["seat"] = {"index": host.index, "secret": voters[host.index]["privateKey"]}
            (host.dir / "engine.json").write_text(json.dumps(config))

    def top(self):
        return max(self.outcomes, default=0)

    def heights(self):
        return [it.height for it in self.hosts]

    def reach(self, height, hosts=None, seconds=60):
        return until(lambda: all(it.height >= height for it in hosts or self.validators), seconds)

    def report(self, since=0):
        for host in self.hosts:
            kinds = {}
            for at, text in host.errors:
                if at >= since:
                    kinds.setdefault(re.sub(r"[0-9a-f]{8,}|\d+", "N", text), []).append(text)
            for texts in kinds.values():
                say(f"   engine {host.index}: {len(texts)} x {texts[-1][:330]}")
