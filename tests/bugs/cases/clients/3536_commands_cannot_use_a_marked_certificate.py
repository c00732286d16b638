"""A node starts with a TLS certificate that has a byte-order mark, and then no command can reach it by its config.

    --control   the file has no mark
"""

import subprocess

from rig import CONTROL, KESTREL, cluster, run, until


def main():
    (node,) = cluster("--nodes", 1, "--no-ledger")
    make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 1 -subj /CN=node"
    make += " -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out plain.pem"
    subprocess.run(make.split(), cwd=node.folder, check=True, capture_output=True)
    (node.folder / "tls.key").chmod(0o600)
    (node.folder / "tls.pem").write_bytes((b"" if CONTROL else b"\xef\xbb\xbf") + (node.folder / "plain.pem").read_bytes())
    tls = '[api]\ntls_certificate_file = "tls.pem"\ntls_key_file = "tls.key"'
    node.config.write_text(node.config.read_text().replace("[api]", tls))
    node.process = subprocess.Popen([KESTREL, "node", "--config", node.config], stderr=subprocess.DEVNULL)
    until(lambda: node.cli("status", "--ca-file", node.folder / "plain.pem").returncode == 0, 20, "the node's API")
    done = node.cli("status")
    if done.returncode:
        return f"the node serves, and `kestrel status --config` says: {done.stderr.decode().strip()}"


run(main)
