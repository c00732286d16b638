"""An archive on a file system of its own, which can be unmounted, and watchers of the files."""

import os
import subprocess
import threading
from contextlib import contextmanager, suppress

from harness import KESTREL, wait_for
from harness.layout import archived_segments, bytes_in, segments, written_bytes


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
        self._stopped = threading.Event()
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

    def wait_until_it_grows(self):
        for node in self.nodes:
            before = node.status().archive.archived_before
            wait_for(lambda: node.status().archive.archived_before > before, "blocks to move")

    def stop(self):
        """Ends the watch for segments that are in neither place."""
        self._stopped.set()
        self._watcher.join()

    def _watch(self):
        while not self._stopped.wait(0.2):
            for node in self.nodes:
                process, lacking = node.process, self._lacking(node)
                # A disk that the test replaced meanwhile has lost its blocks for a reason.
                if lacking and process and node.process is process:
                    node.note("copies", lacking=lacking)

    def _lacking(self, node):
        # A segment is archived before it is removed, so the folder is listed first.
        local = [file.name for file in segments(node.data)]
        with suppress(FileNotFoundError, ValueError):
            earlier = {f"{number:010}" for number in range(int(max(local)))} - set(local)
            absent = earlier - set(archived_segments(node.data, self.store))
            return sorted(name for name in absent if not (node.data / "segments" / name).exists())

    @contextmanager
    def measuring(self, node):
        """A context in which the node's segments must stay within the limit."""
        sizes, done = [0], threading.Event()

        def measure():
            while not done.wait(0.02):
                # The limit does not count the reserve, which is slow to tell from the rest.
                size = bytes_in(segments(node.data))
                sizes.append(size if size <= self.limit else written_bytes(node.data))

        thread = threading.Thread(target=measure)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()
            node.note("disk_use", most=max(sizes), limit=self.limit)
