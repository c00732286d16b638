"""Bug 2034. On a disk with sectors of 16 KiB, `kestrel format` must work, or name the cause.

With --control the sectors have 4 KiB.
"""

import subprocess

from rig import CONTROL, KESTREL, Cluster, mount, run, sh


def scenario():
    cluster, sector = Cluster(1), 4096 if CONTROL else 16384
    (node,), image = cluster.nodes, cluster.folder / "image"
    sh("truncate", "-s", "400M", image)
    device = sh("losetup", "--find", "--show", "--sector-size", sector, image)
    try:
        sh("mkfs.xfs", "-q", "-b", f"size={sector}", "-s", f"size={sector}", device)
        mount(device, node.disk)
    finally:
        # The device goes once it has been unmounted.
        sh("losetup", "--detach", device)
    command = [KESTREL, "format", "--config", node.folder / "node.toml"]
    formatted = subprocess.run(command, capture_output=True, text=True, check=False)
    print(formatted.stderr)
    if formatted.returncode and (CONTROL or "sectors" not in formatted.stderr):
        return f"it fails with {formatted.stderr.strip()}"


run(scenario)
