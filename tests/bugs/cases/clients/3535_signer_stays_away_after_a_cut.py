"""After a cut between a node and its signer has mended, the signer stays away for half a minute.

The signer starts while its packets to the API are dropped, as when the node's machine is down. The cut lasts 38 s.
(A signer that was connected meets the same once its old connection has ended.)

    --control   the signer's tries are refused, and not dropped, as when only the node's process is down
"""

import re
import subprocess
import time

from rig import CONTROL, KESTREL, cluster, drop, run, until


def main():
    (node,) = cluster("--nodes", 1, "--remote-signers")
    name = re.search(r'cluster = "(\w+)"', (node.folder.parent / "validators.toml").read_text())[1]
    node.start()
    if CONTROL:
        node.stop()
    else:
        drop(f"tcp dport {node.port}")
    subprocess.Popen([KESTREL, "sign", node.folder / "signing.key", "--cluster", name, "--config", node.config])
    time.sleep(38)
    if CONTROL:
        node.start()
    drop()
    mended, node.stub = time.monotonic(), node.connect()
    until(lambda: not node.status().signer_down, 120, "the signer")
    late = time.monotonic() - mended
    print(f"the signer came {late:.1f} s after the node could be reached")
    if late > 6:
        return f"the validator could sign nothing for {late:.0f} s after the cut had mended"


run(main)
