"""A `kestrel sign` process, which holds the signing key of a validator in `guarded`."""

import subprocess

from harness import KESTREL, PATIENCE


class Signer:
    def __init__(self, node):
        self._node, self._process = node, None
        key_file = node.folder / "signing.key"
        key_file.touch(0o600)
        key_file.write_text(bytes(node.cluster.keys[node.index]).hex() + "\n")
        (node.folder / "signing.key.signed").write_text("none\n")
        # The guide asks for both, for a key that `kestrel keygen` has not made.
        slots = node.folder / "signing.key.slots" / node.cluster.key(node.index).hex()
        slots.mkdir(parents=True, exist_ok=True)
        node.cluster.companions.append(self)
        self.start()

    def start(self):
        cluster = self._node.cluster.file["cluster"]
        command = [KESTREL, "sign", "signing.key", "--cluster", cluster, "--config", "node.toml"]
        with open(self._node.folder / "log", "a") as log:
            self._process = subprocess.Popen(command, cwd=self._node.folder, stderr=log)

    def stop(self):
        process, self._process = self._process, None
        if process:
            if process.poll() is not None:
                self._node.note("crashed", code=f"its signer's code {process.returncode}")
            process.kill()
            process.wait(PATIENCE)
