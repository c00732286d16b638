"""1820. A `StartFrom` that only withdraws a lane's start returns before that is on disk.

The node is killed once it has answered, and then awaits the old start again. With --control it is killed 0.5 s later.
"""

from rig import *


def trial(folder: Path) -> str | None:
    net = Net(folder, nodes=2, slot_ms=400, lanes=2, more=["--consensus-slots"])
    node, leader = net.nodes
    assert leader.start()
    net.tell()
    block = net.publish(5, 0, None, leader)
    leader.stop()
    assert node.start()

    def start_from(tip: bytes) -> None:
        code, words = node.call("StartFrom", pb.StartFromRequest(cut=pb.Cut(tips=[tip, b""])), 60)
        assert code == "OK", words

    for attempt in range(20):
        start_from(block.id)
        start_from(b"")
        if CONTROL:
            time.sleep(0.5)
        node.stop(signal.SIGKILL)
        assert node.start()
        if node.status().not_ready == pb.NOT_READY_BEHIND:
            return f"the withdrawn start came back at restart {attempt + 1}"
    return None


main(trial)
