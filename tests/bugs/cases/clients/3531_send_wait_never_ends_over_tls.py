"""Over TLS, `kestrel send --wait` and `kestrel ask --wait` wait for ever if their node is stuck.

The node is paused. Each command is given `--wait 2`, and 20 s to end. `kestrel status --wait 2` runs beside them.

    --control   the API has no TLS
"""

import signal
import subprocess
import time

from rig import CONTROL, KESTREL, cluster, run, until


def main():
    (node,) = cluster("--nodes", 1, "--no-ledger")
    node.start().stop()
    if not CONTROL:
        make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 1 -subj /CN=node"
        make += " -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.pem"
        subprocess.run(make.split(), cwd=node.folder, check=True, capture_output=True)
        (node.folder / "tls.key").chmod(0o600)
        tls = '[api]\ntls_certificate_file = "tls.pem"\ntls_key_file = "tls.key"'
        node.config.write_text(node.config.read_text().replace("[api]", tls))
    node.process = subprocess.Popen([KESTREL, "node", "--config", node.config], stderr=subprocess.DEVNULL)
    until(lambda: node.cli("status").returncode == 0, 20, "the node's API")
    node.process.send_signal(signal.SIGSTOP)

    to = ["--to", node.key.hex(), "/dev/null"]
    commands = {"send": to, "ask": to, "status": []}
    running = {
        name: subprocess.Popen([KESTREL, name, "--config", node.config, "--wait", "2", *more], stderr=subprocess.DEVNULL)
        for name, more in commands.items()
    }
    end = time.monotonic() + 20
    while time.monotonic() < end and any(it.poll() is None for it in running.values()):
        time.sleep(0.1)
    codes = {name: it.poll() for name, it in running.items()}
    print("exit codes:", codes)
    if hung := [name for name, code in codes.items() if code is None]:
        return f"still waiting 20 s after --wait 2: {', '.join(hung)}"


run(main)
