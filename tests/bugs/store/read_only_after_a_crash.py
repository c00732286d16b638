"""Bug 723. After a power cut, a node must start on an ext4 that is mounted read-only, and give its final blocks.

An earlier `head` stands for the power cut, since that file is not synced. With --control the mount is writable.
"""

from rig import CONTROL, Cluster, mount_image, payload, place_of, run, sh


def scenario():
    cluster = Cluster(1, "--max-block-bytes", "1MB")
    (node,) = cluster.nodes
    mount_image("ext4", cluster.folder / "image", node.disk, 64)
    cluster.start(follow=False)
    head = (node.data / "head").read_bytes()
    block = cluster.block(node, None, 300_000)
    assert node.set_root(block) == ("OK", True)
    node.kill()
    (node.data / "head").write_bytes(head)
    if not CONTROL:
        sh("mount", "-o", "remount,ro", node.disk)
    if not node.try_start(follow=False):
        return f"it does not start: {node.log()[-200:]}"
    if node.cut() != [block] or node.read(block) != ("OK", payload(place_of(block), 300_000)):
        return "it has lost its root"


run(scenario)
