"""3566. On a file system that keeps no times of birth, a signer starts on records restored by `cp -a`, and signs a slot twice.

There a stamp is only the inode's number, and the record takes turns between two of those. The disk is ext4 with inodes of
128 bytes, on a loop image. With --control its inodes have 256. It needs the rig of the folder `tools`.
"""

import shutil
import subprocess

from common import CONTROL, KESTREL, PROCESSES, Net, main, pb, re, run, say, sh, until


def trial(folder):
    net = Net(folder, nodes=2, block_bytes=20_000, more=["--consensus-slots", "--remote-signers"])
    leader, peer = net.nodes
    keys, image = folder / "disk-keys", folder / "image"
    sh(f"truncate -s 32M {image} && mkfs.ext4 -q -I {256 if CONTROL else 128} {image} >/dev/null 2>&1")
    sh(f"mkdir {keys} && mount -o loop {image} {keys}")
    old = run("keygen", "--show", leader.dir / "signing.key", check=True)[1]
    new = run("keygen", keys / "signing.key", check=True)[1]
    for file in (net.file, leader.config):
        file.write_text(file.read_text().replace(old, new))
    cluster = re.search(r'cluster = "(\w+)"', net.file.read_text())[1]

    def start_signer():
        log = folder / f"signer-{len(PROCESSES)}.log"
        command = [KESTREL, "sign", keys / "signing.key", "--cluster", cluster, "--config", leader.config]
        with open(log, "w") as file:
            PROCESSES.append(signer := subprocess.Popen(command, stderr=file))
        assert until(lambda: signer.poll() is not None or "signing as" in log.read_text(), 10)
        say("signer:", log.read_text().strip()[:90])
        return signer

    net.start()
    signer = start_signer()
    assert net.publish(1, 0, None, leader), net.outcome
    sh(f"cp -a {keys} {folder}/backup")
    first = [net.publish(slot, 0, None, leader) for slot in (2, 3)][-1]
    assert first and until(lambda: peer.read(first) == "OK", 5), net.outcome
    signer.terminate()
    signer.wait()
    leader.stop()

    sh(f"cp -a {folder}/backup/. {keys}")
    shutil.rmtree(leader.data)
    leader.tool("format", check=True)
    net.start()
    if start_signer().poll() is not None:
        return None
    second = net.publish(3, 0, None, leader)
    proofs = until(lambda: peer.call("ListProofs", pb.ListProofsRequest())[1], 5)
    return second and f"the signer started, and signed both {first} and {second}; the peer lists {len(proofs)} proof"


main(trial)
