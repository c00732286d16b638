"""An archive on a file system of its own, which can be unmounted, and watchers of the files."""

import os
import subprocess
import threading
from contextlib import contextmanager, suppress

from checker.record import slot_of
from harness import KESTREL, wait_for
from harness.layout import bucket, slot_file, slot_files


def init_archive(folder):
    folder.mkdir(exist_ok=True)
    subprocess.run([KESTREL, "archive", "init", folder], check=True, capture_output=True)
    return folder


def files_in(folder):
    return {path: path.stat().st_mtime_ns for path in folder.rglob("*") if path.is_file()}


class Archive:
    """A tmpfs at `store`, which the nodes reach through a second mount of it, at `path`.

    Unmounting `path` leaves them an empty mount point, while the audit still sees the objects.
    """

    def __init__(self, nodes, limit):
        self.nodes, self.limit, self._cluster = nodes, limit, nodes[0].cluster
        self.path = self._cluster.folder / f"archive-{nodes[0].index}"
        self.store = self.path.with_suffix(".store")
        self.path.mkdir(), self.store.mkdir()
        self._cluster.mount_tmpfs(self.store, "4g")
        self._mount(init_archive(self.store))
        self._cluster.mount_points.append(self.path)
        for node in nodes:
            node.configure(
                after=f'[history]\narchive = "{self.path}"\nlocal_limit_bytes = {limit}\n'
            )
        self._archived, self._stopped = set(), threading.Event()
        self._watcher = threading.Thread(target=self._watch)
        self._watcher.start()
        self._cluster.companions.append(self)

    def _mount(self, folder):
        subprocess.run(["mount", "--bind", folder, self.path], check=True)

    def _unmount(self):
        subprocess.run(["umount", "--lazy", self.path], check=True)

    @contextmanager
    def away(self, instead=None):
        """A context in which it is unmounted. Nothing may be written to what is there `instead`."""
        before = files_in(instead) if instead else {}
        self._cluster.record.note("archive_away")
        self._unmount()
        if instead:
            self._mount(instead)
        try:
            yield
        finally:
            if instead:
                self._unmount()
            underneath = os.listdir(self.path)
            self._mount(self.store)
            self._cluster.record.note("archive_back")
        assert not underneath, "a node wrote under the mount point"
        assert not instead or files_in(instead) == before, f"a node wrote to {instead.name}"

    def object_of(self, block):
        name = block.replace("/", "-")
        return self.store / self._cluster.file["cluster"] / bucket(slot_of(block)) / name

    def wait_until_it_grows(self):
        for node in self.nodes:
            before = node.status().archive.archived_before
            wait_for(lambda: node.status().archive.archived_before > before, "blocks to move")

    def stop(self):
        """Ends the watch for rooted blocks that are in neither place."""
        self._stopped.set()
        self._watcher.join()

    def _watch(self):
        while not self._stopped.wait(0.2):
            for node in self.nodes:
                process, rooted = node.process, node.blocks("rooted") - self._archived
                lacking = [block for block in rooted if not self._has_a_copy(node, block)]
                # A disk that the test replaced meanwhile has lost its blocks for a reason.
                if lacking and process and node.process is process:
                    node.note("copies", lacking=lacking)
                    self._archived.update(lacking)

    def _has_a_copy(self, node, block):
        backup = node.restored
        if slot_file(node.data, slot_of(block)).exists():
            if backup:
                backup.files.add(str(slot_of(block)))
            return True
        if found := self.object_of(block).exists():
            self._archived.add(block)
        # A node cannot have deleted a file that its backup missed, and that it has not had since.
        return found or bool(backup and backup.missed(block))

    @contextmanager
    def measuring(self, node):
        """A context in which the node's block files must stay within the limit."""
        sizes, done = [0], threading.Event()

        def measure():
            while not done.wait(0.02):
                # Files that come and go during the listing must not add up.
                with suppress(FileNotFoundError):
                    files = slot_files(node.data)
                    sizes.append(sum(file.stat().st_size for file in files))

        thread = threading.Thread(target=measure)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()
            node.note("disk_use", most=max(sizes), limit=self.limit)
