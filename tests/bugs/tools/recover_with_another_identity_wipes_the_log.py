"""`kestrel recover` overwrites a sound log if `identity` is that of another folder.

`identity` is lost, and the node says to put back any copy of it. The copy is from before the node's disk was last formatted
(or, with --peer, from another node). The node then names `kestrel recover`. Once the right copy is found, every block must
still be there. With --control the operator does not run `recover` on the wrong copy.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=2 if "--peer" in sys.argv else 1)
    node = net.nodes[0]
    other = (net.nodes[-1].data / "identity").read_bytes()
    shutil.rmtree(node.data)
    node.tool("format", check=True)
    right = (node.data / "identity").read_bytes()
    net.start()
    net.grow(40)
    assert until(node.holds_root, 5)
    net.stop()
    size = lambda: sum(it.stat().st_size for it in node.data.glob("segments/*"))
    (node.data / "identity").unlink()
    assert not node.start()
    say(node.last_words(1))
    (node.data / "identity").write_bytes(other)
    assert not node.start()
    say(node.last_words(1), size())
    if not CONTROL:
        say(node.tool("recover"), size())
    (node.data / "identity").write_bytes(right)
    if not node.start():
        say(node.tool("recover"))
        assert node.start(), node.last_words()
    reads = node.read_all(net.final)
    return set(reads) != {"OK"} and f"with the right identity back, the final blocks give {reads}"


main(trial)
