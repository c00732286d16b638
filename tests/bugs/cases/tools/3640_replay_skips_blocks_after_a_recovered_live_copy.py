"""3640. On a recovered live copy of a node that forgets, a replay begins in the middle of the chain with no error.

The engine forgets while the folder is being copied. The recovery then begins the chain after the absent segments, but does
not count that start's parent as forgotten. So the replay follows the rules of a late joiner again, as in bug 3005.
With --control the engine forgets just before the copy. It builds on the rig of cases/tools.
"""

from common import *

BLOCK = 100_000


def replay(node, slot):
    """How a subscription ends, and the slots of its roots."""
    roots = []
    try:
        for event in node.stub.Subscribe(pb.SubscribeRequest(from_slot=slot), timeout=1.5, metadata=node.token):
            roots += [event.rooted.slot] * event.HasField("rooted")
    except grpc.RpcError as error:
        return error.code().name.replace("DEADLINE_EXCEEDED", "no error"), roots


def trial(folder):
    net = Net(folder, nodes=2, slot_ms=25, block_bytes=BLOCK, more=["--unstaked", 1])
    *peers, node = net.nodes
    net.nodes, net.sizes = [node, *peers], lambda: BLOCK
    own_disk(folder, node, "tmpfs", 100)
    for it in net.nodes:
        configure(it, "allow_forgetting = true")

    def forget_old(keep):
        net.finalize()
        assert all(until(it.holds_root, 5) and forget(it, net.final[-keep].slot) == "OK" for it in net.nodes)
        time.sleep(1)

    def copy(*names):
        for name in names:
            subprocess.run(["cp", "-a", "--parents", name, backup], cwd=node.data, check=False, stderr=subprocess.DEVNULL)

    def segments():
        return sorted(f"segments/{it.name}" for it in (node.data / "segments").iterdir())

    net.start()
    net.grow(200)
    forget_old(190)
    CONTROL and forget_old(20)
    backup = folder / "backup"
    backup.mkdir()
    # The newest files go first, and the oldest segments are gone when their turn comes.
    names = segments()
    copy("identity", "head", "checkpoint", *names[-3:])
    CONTROL or forget_old(20)
    net.grow(60)
    copy(*names[:-3], "index")
    say("the copy lacks", *[it for it in names if not (backup / it).exists()])
    node.stop()
    node.config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{backup}"', node.config.read_text()))
    say(node.tool("recover", check=True)[1].splitlines()[-2])
    assert node.start(), node.last_words()
    assert until(lambda: net.tell() or node.holds_root(), 20), "the node does not catch up"
    time.sleep(2)
    start = next(it for it in net.final if it.slot == node.status().start.slot)
    wrong = []
    for slot in (0, start.parent.slot):
        end, roots = replay(node, slot)
        skipped = [it for it in net.final if it.slot >= slot and it.slot not in roots]
        say(f"from slot {slot}: {end}, roots {roots[:1]} to {roots[-1:]}, {len(skipped)} final blocks left out")
        if end == "no error" and skipped:
            wrong.append(f"a replay from slot {slot} leaves out {len(skipped)} final blocks with no error")
    return "; ".join(wrong)


main(trial)
