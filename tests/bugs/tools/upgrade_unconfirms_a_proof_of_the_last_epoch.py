"""As bug 785, but the proof is in the newest epoch that the old release holds, which ends during the pause of the upgrade.

With --control the old release has been given the next epoch too. Needs OLD_KESTREL (8f3efd57).
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=1, slot_ms=100, program=OLD_KESTREL or "OLD_KESTREL is not set", more=["--unstaked", 1])
    leader, witness = net.nodes
    shutil.copytree(leader.dir, net.dir / "node-9")
    twin = Node(net, 9)
    config = twin.config.read_text().replace(":7500", ":7509").replace(":7502", ":7519")
    twin.config.write_text('bind = "127.0.0.1:7509"\n' + config)
    net.start()
    assert twin.start(), twin.last_words()
    twin.is_up = False
    first = net.slot() + 30
    net.epochs = [net.epoch(first, None, [1000, 0])]
    twin.call("AddEpoch", net.epochs[0])
    twin.call("SetRoot", pb.SetRootRequest(last=True))
    while net.slot() < first + 10:
        net.step()
    slot = net.slot() + 1
    assert net.publish(slot, 0, None, twin) and net.publish(slot, 0, net.pending[0][-1], leader), net.outcome
    twin.stop()
    net.height = slot
    net.grow(10)
    CONTROL and net.epochs.append(net.epoch(first + 60, None, [2000, 0]))
    while net.slot() < first + 35:
        net.step()

    def proofs():
        found = witness.call("ListProofs", pb.ListProofsRequest())[1]
        return [{"leader_unknown": it.leader_unknown, "leader_confirmed": it.leader_confirmed} for it in found]

    assert [it["leader_unknown"] for it in proofs()] == [False], proofs()
    net.stop()
    until(lambda: net.slot() > first + 70, 20)
    net.program = KESTREL
    net.file.write_text(f"last_slot = {first - 1}\n" + net.file.read_text())
    net.epochs = [net.epoch(first + 60, 10**6, [2000, 0])]
    for node in net.nodes:
        node.tool("migrate", check=True)
    net.start()
    net.grow(20)
    return not proofs()[0]["leader_confirmed"] and f"the old release knew that the signer led the slot, and now lists {proofs()}"


main(trial)
