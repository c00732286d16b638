"""947: `take-over --force --floor 50` exits with 0 and leaves the floor at 5, if an earlier try gave that. The control has no earlier try."""
import keysrig as rig


def trial(folder):
    net = rig.Net(folder, 2, followers=1, options=["--consensus-slots"])
    _, peer, b = net.hosts
    net.make_spare(b)
    peer.start(), b.start()
    b.cli("set-root", "--none")
    for floor in [50] if rig.CONTROL else [5, 50]:
        print(f"--floor {floor}:", b.cli("take-over", "--force", "--floor", floor).said)
    b.call("OpenSlot", rig.pb.OpenSlotRequest(slot=48, leader=bytes.fromhex(net.keys[0])))
    code, why = b.publish(48, None, b"block")
    assert code in ("OK", "ALREADY_EXISTS"), why
    return code == "OK", f"Publish of slot 48: {code}"


rig.main(trial)
