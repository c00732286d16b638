"""3645. Two nodes start on folders that share their files by symbolic links (`cp -as`), and overwrite each other's final blocks.

Both confirm blocks and roots, with no fault. With --control the folder is cloned by `cp -a`. The product is right if it
refuses a start, or gives a folder files of its own first. It needs the rig of the folder `tools`.
"""

import shutil

from common import CONTROL, Net, main, say, sh, until


def trial(folder):
    net = Net(folder, nodes=3, slot_ms=40, block_bytes=50_000)
    original, clone = net.nodes[:2]
    net.start()
    net.grow(30)
    original.stop()
    clone.stop()
    shutil.rmtree(clone.data)
    sh(f"cp {'-a' if CONTROL else '-as'} {original.data} {clone.data}")
    if not (original.start() and clone.start()):
        say("a start is refused:", original.last_words(1), clone.last_words(1))
        return None
    net.grow(60)
    assert until(lambda: net.tell() or original.holds_root(), 10)
    say("the original has rooted", net.cut[0], "and its disk fault is", original.status().disk_fault)
    net.stop()

    if is_refused := not original.start():
        original.tool("recover", check=True)
        assert original.start(), original.last_words()
    reads = original.read_all(net.final)
    is_wrong = is_refused or reads != {"OK": len(net.final)}
    return is_wrong and f"after a clean stop the original needs a recovery: {is_refused}; its final blocks give {reads}"


main(trial)
