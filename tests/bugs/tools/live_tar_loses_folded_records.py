"""A `tar` of a running node, once recovered, lacks blocks that were final before the copy began. No archive, no fault.

tar (like rsync) fixes a file's length when it opens it. While it reads the last segment, the node folds the latest commits into
a frame beyond that length, and makes holes of their records. With --control the chain stands still during the copy.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=1, slot_ms=50, block_bytes=1_000_000)
    node, copies = net.nodes[0], []
    net.sizes, net.lag = lambda: 60_000, 0
    net.start()
    for _ in range(8):
        net.grow(random.randint(20, 30))
        before = list(net.final)
        assert node.holds_root()
        command = ["tar", "-C", node.data, "-c", "."]
        tar, parts = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL), []
        # The pipe is several times as fast as the chain.
        while part := tar.stdout.read(200_000):
            parts.append(part)
            CONTROL or len(parts) > 15 or net.step()
        tar.wait()
        copies.append((before, b"".join(parts)))
    node.stop()
    failed = []
    for before, copy in copies:
        shutil.rmtree(node.data)
        node.data.mkdir()
        subprocess.run(["tar", "-C", node.data, "-x"], input=copy, check=True)
        if not node.start():
            node.tool("recover", check=True)
            assert node.start()
        reads = node.read_all(before)
        say(f"{len(copy)} bytes; root before the copy: {before[-1].slot}; restored: {node.status().root.slot}; {reads}")
        failed += [len(before) - reads.get("OK", 0)] * (set(reads) != {"OK"})
        node.stop()
    return failed and f"{len(failed)} of 8 copies lack blocks that were final before they began: {failed}"


main(trial)
