"""1323. A follower that pins the signing key of a trusted upstream never hears it, and warns of nothing.

That is the key that `kestrel status` shows. The follower also has another upstream, as `kestrel init` gives it.
With --control the follower names the transport key, from the validator file.
"""

import re
import subprocess

from rig import CONTROL, FOLDER, KESTREL, cluster, run, until


def main():
    upstream, other, follower = cluster("--nodes", 2, "--followers", 1, "--remote-signers")
    file = (FOLDER / "net/validators.toml").read_text()
    upstream.start()
    other.start()
    options = ["--cluster", re.search('cluster = "(.*)"', file)[1], "--config", upstream.config]
    subprocess.Popen([KESTREL, "sign", upstream.folder / "signing.key", *options], stderr=subprocess.DEVNULL)
    shown = re.search(r"(?m)^key *(\w+)", upstream.cli("status", "--wait", 30).stdout.decode())[1]
    key = re.search('transport_key = "(.*)"', file)[1] if CONTROL else shown
    follower.set("trusted_upstreams", [f"{key}@127.0.0.1:{upstream.port}"])
    follower.start()

    block = upstream.cli("publish", "-", stdin=b"hello").stdout.decode().strip()
    upstream.cli("set-root", block).check_returncode()

    def has_root_or_says_why():
        status = follower.status()
        return status.root.id or not status.ready or status.warnings or status.feed.refusal

    if not until(has_root_or_says_why, 30):
        print(follower.cli("status").stdout.decode(), follower.cli("export", FOLDER / "out").stdout.decode())
        return "after 30 s the follower has no root, is ready, and has no warning or refusal"


run(main)
