"""The data disk is really unmounted under a node, and is really mounted after the node's start."""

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


def refusal(node):
    command = [KESTREL, "node", "--config", "node.toml"]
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
        assert "mount its disk" in refusal(node)
        assert not list(disk.point.iterdir()), "the node wrote under the mount point"
        disk.mount()

    node.restart_alone(meanwhile=start_too_early)

    # A disk that is mounted and empty must be formatted.
    node.kill()
    for entry in disk.store.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    assert "kestrel format" in refusal(node)
    node.start("empty")


def test_a_first_start_waits_for_its_disk(make_cluster):
    cluster = make_cluster([1000] * 4)
    node = cluster.nodes[0]
    disk = DataDisk(cluster, node.folder / "disk")
    assert "mount its disk" in refusal(node)
    assert not list(disk.point.iterdir()), "the node wrote under the mount point"
    disk.mount()
    cluster.start()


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
        assert "mount its disk" in refusal(node)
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

    def take_the_disk_away():
        assert contents() == before
        disk.unmount()

    node.restart_alone(meanwhile=take_the_disk_away)


def test_a_late_mount_that_hides_a_folder_lets_no_slot_be_signed_twice(make_cluster):
    """Bugs 114 and 151. The operator has formatted the mount point, and then formats the disk too."""
    cluster = make_cluster([1000] * 4, schedule="consensus")
    node = cluster.nodes[0]
    disk = DataDisk(cluster, node.folder / "disk")
    cluster.start()
    node.allow_signing_from(0)
    block = publish(cluster, 1, node)
    cluster.wait_complete(block)
    node.kill()
    node.cut()
    disk.mount()
    assert "there is no data folder" in refusal(node)
    assert not list(disk.point.iterdir()), "the node wrote to the disk"
    node.start("empty")
    node.set_no_root()
    node.open_slot(1)
    assert node.publish(1, None, [["again", 77]]).code == "FAILED_PRECONDITION"
    node.heal()
    cluster.finalize(block)
