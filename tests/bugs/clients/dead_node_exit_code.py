"""1324. A command whose node dies under it exits with 1, which says that the node refused, and not with 2.

`kestrel set-root` waits for a block as its node is killed. With --control the node is killed before the command starts.
"""

import subprocess

from rig import CONTROL, KESTREL, cluster, run


def main():
    node = cluster("--nodes", 2, "--consensus-slots")[0].start()
    if CONTROL:
        node.stop()
    block = (bytes([1] * 24) + (5).to_bytes(8, "little")).hex()
    command = subprocess.Popen([KESTREL, "set-root", "--config", node.config, block], stderr=subprocess.PIPE, text=True)
    first = command.stderr.readline()
    assert CONTROL or "asking its peers" in first, first
    node.stop()
    print(first + command.stderr.read(), end="")
    if (code := command.wait()) != 2:
        return f"no node answered, and the command exited with {code}"


run(main)
