"""3502. A restart brings back the config's start, although a confirmed StartFrom had replaced it.

The peers have forgotten the config's start, so the node then never catches up.
With --control the config has no start. It is built on the rig of `record`.
"""

from rig import CONTROL, Net, cut_off, pb, run, until


def main():
    net = Net(2, schedule="consensus")
    peer, joiner = net.nodes
    peer.top = "allow_forgetting = true"
    net.start([peer])
    chain = [b""]
    for slot in range(1, 20):
        chain.append(net.lead(peer, slot, chain[-1]))
    peer.root(chain[-1])
    peer.call("ForgetBefore", slot=10).must()

    joiner.tables = "" if CONTROL else f'[start]\nblock = "3/{chain[3].hex()}"'
    cut_off(joiner)  # So the restart comes before the block does.
    joiner.start().call("StartFrom", block=pb.BlockRef(id=chain[16])).must()
    joiner.kill().start()
    cut_off()
    joiner.set_cut([chain[-1]]).must()
    ready = until(lambda: joiner.status().ready, 15)
    status = joiner.status()
    return not ready, f"ready: {ready}, start: {status.start.slot}, root: {status.root.slot}, warnings: {list(status.warnings)}"


run(main)
