"""3565. The doctor fails a healthy, running validator once an epoch has changed its port, and blames the firewall.

It opens the data folder, which has the epoch, and then goes by the validator file alone. So it also passes a receive buffer
that is too small for the epoch's blocks. With --control it is given the epoch's file. It needs the rig of the folder `tools`.
"""

from common import CONTROL, Net, main, say, until


def trial(folder):
    net = Net(folder, nodes=3, slot_ms=100, block_bytes=20_000, more=["--last-slot", 40])
    node, epoch = net.nodes[0], folder / "epoch.toml"
    entries = net.file.read_text().split("[[validator]]", 1)[1].replace(":7500", ":7600")
    epoch.write_text(f'first_slot = 41\nlast_slot = 99999\nmax_block_bytes = "32MiB"\n[[validator]]{entries}')
    net.start()
    for it in net.nodes:
        it.tool("add-epoch", epoch, check=True)
    net.go()
    assert until(lambda: net.slot() > 60 and node.status().current, 20)
    code, said = node.tool("doctor", *["--epoch", epoch] * CONTROL)
    say("\n" + said)
    assert until(lambda: node.status().current and net.final[-1].slot > 60, 15), "the chain has stopped"
    failures = [it for it in said.splitlines() if it.startswith("FAIL")]
    return code != 0 and f"the node is current, and the doctor exits with {code}: {failures}"


main(trial)
