"""1014: peers never find a validator that is back at its listed name, if its machine resolves that name to loopback.

The machine has two addresses, and the name stands for the second. The validator moves away and back, and then its peers
restart. In the control, its machine resolves the name as the peers do.
"""

import subprocess
import time

import keysrig as rig


def trial(folder):
    names, true_names = folder / "hosts", "127.0.0.1 localhost\n192.0.2.9 first.test\n"
    names.write_text(true_names)
    subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)
    for last in 1, 5, 9:
        subprocess.run(["ip", "address", "add", f"192.0.2.{last}/32", "dev", "lo"], check=True)
    net = rig.Net(folder, 3)
    node, *peers = net.hosts
    text = net.file.read_text().replace("127.0.0.1:7500", "first.test:7500")
    net.file.write_text(text.replace("127.0.0.1", "192.0.2.1"))
    home, away = 'bind = "0.0.0.0:7500"', 'public_address = "192.0.2.5:7600"'
    node.put(home)

    def start_at_home():
        names.write_text(true_names if rig.CONTROL else true_names.replace("192.0.2.9", "127.0.1.1"))
        node.start()
        names.write_text(true_names)

    def pushed(settle):
        time.sleep(settle)
        slot = net.slot()
        time.sleep(5)
        assert any(it["block"] and it["host"] is not node and it["slot"] > slot for it in engine.calls)
        done = [it.complete for _, it in node.told("complete") if it.complete.info.block.slot > slot]
        return sum(not it.repaired and it.info.signer.hex() != net.keys[0] for it in done)

    for peer in peers:
        peer.start()
    start_at_home()
    engine = rig.Engine(net, {it: it.index for it in net.hosts}, peers, quorum=2)
    at_first = pushed(1)
    assert at_first
    node.stop()
    node.edit(home, away)
    node.start()
    rig.until(lambda: all(":7600" in it.cli("peers").said for it in peers), "the move")
    node.stop()
    node.edit(away, home)
    start_at_home()
    back = pushed(10)
    for peer in peers:
        peer.stop()
        peer.start()
    restarted, status = pushed(10), node.status()
    print(f"ready={status.ready}, warnings={list(status.warnings)}")
    return not back or not restarted, f"blocks sent to it in 5 s: {at_first} at first, {back} once back, {restarted} after its peers' restarts"


rig.main(trial)
