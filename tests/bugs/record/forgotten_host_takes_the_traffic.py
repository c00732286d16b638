"""1523. A validator's former host, which lacks the epoch that lists the new one, takes its traffic when it runs again.

With --control the former host stays off.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder: Path) -> tuple[bool, str]:
    def votes_heard() -> int:
        stream, heard = new.api.StreamVotes(pb.StreamVotesRequest(topic=1), 3), []
        stream.initial_metadata()
        reader = spawn(lambda: Answer(lambda: heard.extend(stream)))
        for number in range(20):
            others[0].call("SendVote", topic=1, data=b"%d" % number).must()
            time.sleep(0.1)
        reader.join()
        return len(heard)

    net = Cluster(folder, "--nodes", 4, "--followers", 1, "--last-slot", 9)
    *others, old, new = net.nodes
    shutil.copy(old.folder / "node.key", new.folder / "node.key")
    new.config.write_text(re.sub(r"(?m)^(bind|upstreams) =.*\n", "", new.config.read_text()))
    ports = [PORT, PORT + 1, PORT + 2, PORT + 50]
    members = [pb.Validator(key=key, stake=1000, address=f"127.0.0.1:{port}") for key, port in zip(net.keys, ports, strict=True)]
    net.wait_for_slot(10)
    for node in [*others, new]:
        node.start().call("AddEpoch", first_slot=10, last_slot=9999, validators=members).must()
        node.set_cut([b""]).must()
    must(lambda: votes_heard() == 20, "the validator to hear its peer")
    time.sleep(8)
    if not CONTROL:
        old.start()
    time.sleep(15)
    count, status = votes_heard(), new.status()
    return count < 10, f"the validator got {count} of 20 votes; ready: {status.ready}; {list(status.warnings)}; {status.signer_fault}"


run(main)
