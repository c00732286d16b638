"""The data disk is really unmounted under a node, and is really mounted after the node's start."""

import os
import shutil
import subprocess

import pytest

from harness import KESTREL, PATIENCE, wait_for
from harness.ledger import Ledger
from harness.steps import publish


class DataDisk:
    """A tmpfs that a node reaches through a second mount of it, at or above its data folder."""

    def __init__(self, cluster, point):
        self.store, self.point = cluster.folder / "data disk", point
        self.store.mkdir(), point.mkdir(exist_ok=True)
        cluster.mount_tmpfs(self.store, "256m")
        cluster.mount_points.append(point)

    def mount(self):
        subprocess.run(["mount", "--bind", self.store, self.point], check=True)

    def unmount(self):
        subprocess.run(["umount", "--lazy", self.point], check=True)


def refusal(node, wrapper=()):
    command = [*wrapper, KESTREL, "node", "--config", "node.toml"]
    run = subprocess.run(command, cwd=node.folder, capture_output=True, text=True, timeout=PATIENCE)
    assert run.returncode == 2, run.stderr
    return run.stderr


def wait_for_disk_fault(node):
    wait_for(lambda: node.status().disk_fault, "the node to find its folder gone")
    # The log has a thread of its own.
    wait_for(lambda: "is no longer at" in (node.folder / "log").read_text(), "the log to say why")


@pytest.mark.parametrize("mounted", ["disk", "disk/data"])
def test_a_node_confirms_nothing_while_its_disk_is_unmounted(make_cluster, mounted):
    cluster = make_cluster([1000] * 4, leaders=[1, 2, 3])
    node = cluster.nodes[0]
    disk = DataDisk(cluster, node.folder / mounted)
    disk.mount()
    cluster.start()
    with Ledger(cluster, 20_000, quorum=3) as ledger:
        ledger.wait_for_progress()
        disk.unmount()
        wait_for_disk_fault(node)
        ledger.wait_for_progress()
        assert not list(disk.point.iterdir()), "the node wrote under the mount point"
        disk.mount()
        wait_for(lambda: node.told("disk_recovered"), "the node to go on")
        ledger.wait_for_progress()
    node.restart_alone()


@pytest.mark.parametrize("mounted", ["disk", "disk/data"])
def test_a_node_does_not_start_before_its_disk_is_mounted(make_cluster, mounted):
    cluster = make_cluster([1000] * 4)
    node = cluster.nodes[0]
    disk = DataDisk(cluster, node.folder / mounted)
    disk.mount()
    cluster.start()
    with Ledger(cluster, 20_000, quorum=3) as ledger:
        ledger.wait_for_progress()

    def start_too_early():
        disk.unmount()
        assert "mount that disk" in refusal(node)
        assert not list(disk.point.iterdir()), "the node wrote under the mount point"
        disk.mount()

    node.restart_alone(meanwhile=start_too_early)

    # A disk that is mounted and empty is a new one.
    node.kill()
    for entry in disk.store.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    node.start("empty")


@pytest.mark.skipif(not os.path.isfile("/etc/fstab"), reason="there is no fstab to cover")
def test_a_first_start_waits_for_a_disk_that_fstab_lists(make_cluster):
    cluster = make_cluster([1000] * 4)
    node = cluster.nodes[0]
    disk = DataDisk(cluster, node.folder / "disk")
    fstab = cluster.folder / "fstab"
    fstab.write_text("/dev/data " + str(disk.point).replace(" ", r"\040") + " ext4 nofail 0 2\n")
    # Only this start sees that table.
    cover = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/fstab && exec "$@"', fstab]
    assert "which /etc/fstab lists" in refusal(node, cover)
    assert not list(disk.point.iterdir()), "the node wrote under the mount point"
    disk.mount()
    cluster.start()


@pytest.mark.skipif(not os.path.isfile("/etc/fstab"), reason="there is no fstab to cover")
def test_a_container_that_is_given_its_data_folder_starts_whatever_its_fstab_lists(make_cluster):
    """It sees the table of its host, and the folder without the mount above it."""
    cluster = make_cluster([1000] * 4)
    node = cluster.nodes[0]
    (node.folder / "disk").mkdir(exist_ok=True)
    DataDisk(cluster, node.folder / "disk/data").mount()
    fstab = cluster.folder / "fstab"
    point = str(node.folder / "disk").replace(" ", r"\040")
    fstab.write_text(f"/dev/data {point} ext4 nofail 0 2\n")
    cover = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/fstab && exec "$@"', fstab]
    command = [*cover, KESTREL, "node", "--config", "node.toml"]
    with subprocess.Popen(command, cwd=node.folder, stderr=subprocess.DEVNULL) as process:
        made = node.data / "identity"
        try:
            wait_for(lambda: made.exists() or process.poll() is not None, "the node to start")
        finally:
            process.kill()
    assert made.exists(), "the node was refused"


def test_a_node_does_not_start_before_a_directory_of_the_same_name_is_mounted(make_cluster):
    """As when /mnt/ssd/data is mounted on /data: either is `/data` on its own file system."""
    cluster = make_cluster([1000] * 4)
    node = cluster.nodes[0]
    (node.folder / "disk").mkdir(exist_ok=True)
    cluster.mount_tmpfs(node.folder / "disk", "256m")
    disk = DataDisk(cluster, node.folder / "disk/data")
    disk.store /= "data"
    disk.store.mkdir()
    disk.mount()
    cluster.start()
    with Ledger(cluster, 20_000, quorum=3) as ledger:
        ledger.wait_for_progress()

    def start_too_early():
        disk.unmount()
        assert "mount that disk" in refusal(node)
        disk.mount()

    node.restart_alone(meanwhile=start_too_early)


def test_a_disk_that_is_mounted_over_a_running_node_is_neither_changed_nor_used(make_cluster):
    cluster = make_cluster([1000] * 4, leaders=[1, 2, 3])
    node = cluster.nodes[0]
    disk = DataDisk(cluster, node.folder / "disk")
    cluster.start()

    def contents():
        return {file: file.read_bytes() for file in disk.store.rglob("*") if file.is_file()}

    with Ledger(cluster, 20_000, quorum=3) as ledger:
        ledger.wait_for_progress()
        other = cluster.nodes[1]
        other.restart_alone(meanwhile=lambda: shutil.copytree(other.data, disk.store / "data"))
        before = contents()
        disk.mount()
        wait_for_disk_fault(node)
        ledger.wait_for_progress()

    def start_on_the_disk():
        # What the node has confirmed is under the mount.
        assert "is not on the mount where this node last kept its data" in refusal(node)
        assert contents() == before
        disk.unmount()

    node.restart_alone(meanwhile=start_on_the_disk)


def test_a_mount_file_in_the_mount_point_lets_no_slot_be_signed_twice(make_cluster):
    """Bug 114. The mount hides the folder of a start that came too early, and the note of it too."""
    cluster = make_cluster([1000] * 4, schedule="consensus")
    node = cluster.nodes[0]
    disk = DataDisk(cluster, node.folder / "disk")
    node.configure(before='mount_file = "disk/mount"\n')
    cluster.start()
    node.allow_signing_from(0)
    cluster.finalize(publish(cluster, 1, node))
    node.kill()
    disk.mount()
    assert "is directly in the mount point" in refusal(node)
    assert not list(disk.point.iterdir()), "the node wrote to the disk"
    disk.unmount()


def test_a_mount_file_deeper_in_the_disk_lets_no_slot_be_signed_twice(make_cluster):
    """Bug 151. Its directory is under the mount point too."""
    cluster = make_cluster([1000] * 4, schedule="consensus")
    node = cluster.nodes[0]
    disk = DataDisk(cluster, node.folder / "disk")
    (disk.point / "notes").mkdir(), (disk.store / "notes").mkdir()
    node.configure(before='mount_file = "disk/notes/mount"\n')
    cluster.start()
    node.allow_signing_from(0)
    cluster.finalize(publish(cluster, 1, node))
    node.kill()
    disk.mount()
    assert "is on the data disk" in refusal(node)
    assert not (disk.point / "data").exists(), "the node wrote to the disk"
    disk.unmount()


def test_a_mount_file_may_be_in_the_mount_point_if_the_config_is_there_too(make_cluster):
    """As in a container with one volume. No start can come before that mount."""
    cluster = make_cluster([1000] * 4)
    node = cluster.nodes[0]
    volume = shutil.move(node.folder, cluster.folder / "volume")
    node.folder.mkdir()
    subprocess.run(["mount", "--bind", volume, node.folder], check=True)
    cluster.mount_points.append(node.folder)
    cluster.start()
    assert (volume / "node.toml.mount").exists()
