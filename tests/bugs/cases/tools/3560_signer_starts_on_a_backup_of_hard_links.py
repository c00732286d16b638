"""3560. A signer starts on records that were restored from a backup of hard links (`cp -al`), and signs a slot twice.

The backup is taken before the signer's first start. With --later it is taken after a block, and a second signer with a
--record of its own signs the next. The node is wiped, and asks again. With --control the backup is made by `cp -a`.
It needs the rig of the folder `tools`.
"""

import shutil
import subprocess
import sys

from common import CONTROL, KESTREL, PROCESSES, Net, main, pb, re, say, sh, until


def trial(folder):
    net = Net(folder, nodes=2, block_bytes=20_000, more=["--consensus-slots", "--remote-signers"])
    leader, peer = net.nodes
    keys, backup, is_later = folder / "keys", folder / "backup", "--later" in sys.argv
    sh(f"mkdir {keys} && mv {leader.dir}/signing.key* {keys}")
    cluster = re.search(r'cluster = "(\w+)"', net.file.read_text())[1]

    def start_signer(*more):
        log = folder / f"signer-{len(PROCESSES)}.log"
        command = [KESTREL, "sign", keys / "signing.key", "--cluster", cluster, "--config", leader.config, *more]
        with open(log, "w") as file:
            PROCESSES.append(signer := subprocess.Popen(command, stderr=file))
        assert until(lambda: signer.poll() is not None or "signing as" in log.read_text(), 10)
        say("signer:", log.read_text().strip()[:90])
        return signer

    def stop(signer):
        signer.terminate()
        signer.wait()

    net.start()
    if is_later:
        signer = start_signer()
        assert net.publish(1, 0, None, leader), net.outcome
        stop(signer)
    sh(f"cp {'-a' if CONTROL else '-al'} {keys} {backup}")
    signer = start_signer(*["--record", keys / "second"] * is_later)
    first = net.publish(2, 0, None, leader)
    assert first and until(lambda: peer.read(first) == "OK", 5), net.outcome
    stop(signer)
    leader.stop()

    for path in (keys, leader.data):
        shutil.rmtree(path)
    backup.rename(keys)
    leader.tool("format", check=True)
    net.start()
    if start_signer().poll() is not None:
        return None
    second = net.publish(2, 0, None, leader)
    proofs = until(lambda: peer.call("ListProofs", pb.ListProofsRequest())[1], 5)
    return second and f"the signer started, and signed both {first} and {second}; the peer lists {len(proofs)} proof"


main(trial)
