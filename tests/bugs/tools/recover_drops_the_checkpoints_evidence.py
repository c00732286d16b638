"""With one object lost, `recover` drops the notes and witnesses that a sound checkpoint carries, and so unconfirms a proof.

The root has not reached the equivocated slot. With --control nothing is lost.
"""

from rig import *


def trial(folder):
    net = Net(folder, nodes=2, more=["--consensus-slots"])
    (leader, node), archive = net.nodes, folder / "archive"
    archive.mkdir()
    run("archive", "init", archive, check=True)
    node.set_archive(archive, 2_000_000)
    shutil.copytree(leader.dir, net.dir / "node-9")
    twin = Node(net, 9)
    twin.config.write_text('bind = "127.0.0.1:7509"\n' + twin.config.read_text().replace(":7500", ":7509").replace(":7502", ":7519"))
    net.sizes = lambda: 50_000
    net.start()
    net.grow(60)
    net.finalize()
    first = max(map(int, os.listdir(node.data / "segments"))) - 1
    slot = net.height + 1
    tip = net.publish(slot, 0, net.cut[0], leader)
    leader.stop()
    assert twin.start(), twin.last_words()
    twin.call("SetRoot", pb.SetRootRequest(last=True))
    twin.call("AllowSigningFrom", pb.AllowSigningFromRequest(slot=0))
    twin.call("OpenSlot", pb.OpenSlotRequest(slot=slot, leader=leader.key))
    assert net.publish(slot, 0, None, twin), net.outcome

    def proofs():
        return [(it.slot, it.leader_confirmed) for it in node.call("ListProofs", pb.ListProofsRequest())[1]]

    assert until(proofs, 10) == [(slot, True)], proofs()
    twin.stop()
    for later in range(slot + 1, slot + 60):
        tip = net.publish(later, 0, tip, node)
    time.sleep(1)
    node.stop()
    objects = [it for it in sorted(archive.glob("*/*/*/*")) if int(it.name[:10]) >= first]
    note = bytes([2]) + slot.to_bytes(8, "little") + bytes(33) + (32).to_bytes(4, "little") + leader.key
    holder = next(it for it in objects if note in it.read_bytes())
    CONTROL or holder.unlink()
    assert node.start() and proofs() == [(slot, True)]
    node.stop()
    say(node.tool("recover", check=True)[1].splitlines()[-3:-1])
    assert node.start()
    return proofs() != [(slot, True)] and f"the proof had leader_confirmed, and is now {proofs()}"


main(trial)
