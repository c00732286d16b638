"""1300. After a failback to the listed address, the peers go on sending to the replaced host.

The link between the validator's two sites is down, and the signers are at the first. Both sites reach the peers.
In the control the two hosts still reach each other. With `--announce`, the first host has a `public_address`.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 3, "--followers", 1, "--remote-signers")
    first, peer, _, second = net.nodes
    net.make_spare(second, first)
    peer.config.write_text(re.sub(r"anyone_up_to = \d+", "anyone_up_to = 8", peer.config.read_text()))
    for node in net.start():
        node.set_cut([b""]).must()
    key = first.folder / "signing.key"
    net.signer(first, key)
    far_signer = net.signer(second, key, "--record", folder / "record")
    first.stop()
    kestrel("take-over", "--config", second.config)

    # The failback follows docs/operations.md.
    kestrel("keygen", first.folder / "spare.key")
    first.add(f'spare_key_file = "spare.key"\nupstreams = ["127.0.0.1:{PORT + 1}"]')
    if "--announce" in sys.argv:
        first.add(f'public_address = "127.0.0.1:{PORT}"')
    first.start().set_cut([b""]).must()
    far_signer.kill()
    if not CONTROL:
        net.rules("sites", *(f"udp sport {PORT + a} udp dport {PORT + b} drop" for a, b in ((0, 3), (3, 0))))
    time.sleep(3)
    kestrel("take-over", "--config", first.config)

    time.sleep(6)
    stream, votes = first.api.StreamVotes(pb.StreamVotesRequest(topic=1)), []
    stream.initial_metadata()
    spawn(lambda: Answer(lambda: [votes.append(vote) for vote in stream]))
    for _ in range(40):
        peer.call("SendVote", topic=1, data=b"vote").must()
        time.sleep(0.5)
    address = next(it.address for it in peer.call("ListPeers").must().members if it.key == net.keys[0])
    status = first.status()
    return not votes, (
        f"from 6 to 26 s after the takeover, the validator got {len(votes)} of 40 votes; it is at {status.address}, "
        f"and the peer sends to {address}; ready: {status.ready}; warnings: {list(status.warnings)}"
    )


run(main)
