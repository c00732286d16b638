"""The project's rig of tests/bugs/tools, and a few additions for forgetting and for small disks."""

import os
import sys

sys.dont_write_bytecode = True
sys.argv[0] = os.path.abspath(sys.argv[0])
for _name in ("KESTREL", "RELEASED_KESTREL", "LAST_KESTREL", "PROJECT"):
    if os.environ.get(_name):
        os.environ[_name] = os.path.abspath(os.environ[_name])
os.chdir(os.environ["PROJECT"])
sys.path.insert(0, os.path.join(os.environ["PROJECT"], "tests/bugs/tools"))

from rig import *

RELEASED, LAST = os.environ.get("RELEASED_KESTREL"), os.environ.get("LAST_KESTREL")


def configure(node, line):
    node.config.write_text(line + "\n" + node.config.read_text())


def forget(node, slot, timeout=10):
    return node.call("ForgetBefore", pb.ForgetBeforeRequest(slot=slot), timeout)[0]


def allocated(path):
    """The bytes that the files under a folder take."""
    total = 0
    for file in Path(path).rglob("*"):
        try:
            total += file.stat().st_blocks * 512
        except FileNotFoundError:
            pass
    return total


def sh(command, **options):
    subprocess.run(command, shell=True, check=True, **options)


def own_disk(folder, node, kind, free_mb):
    """Formats a new data folder for a stopped node on a file system of its own, with so much free space."""
    disk = node.disk = folder / f"disk-{node.number}"
    node.image = folder / f"image-{node.number}"
    disk.mkdir()
    if kind == "tmpfs":
        sh(f"mount -t tmpfs -o size={free_mb}m none {disk}")
    else:
        make = {"xfs": "mkfs.xfs -q", "ext4": "mkfs.ext4 -q -m 0 -b 4096"}[kind]
        sh(f"truncate -s {free_mb + 320}M {node.image} && {make} {node.image} && mount -o loop {node.image} {disk}")
        sh(f"fallocate -l {shutil.disk_usage(disk).free - (free_mb << 20)} {disk}/other")
    node.data = disk / "data"
    node.config.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{node.data}"', node.config.read_text()))
    node.tool("format", check=True)
    return disk


def main(trial, rig_main=main):
    """The rig's, which also unmounts the disks, so that their folder can be removed."""

    def trial_and_unmount(folder):
        try:
            return trial(folder)
        finally:
            for disk in folder.glob("disk-*"):
                subprocess.run(["umount", "-l", disk], check=False)

    rig_main(trial_and_unmount)
