"""An operator moves a validator, fails over and reloads, as the operations guide says, under load."""

import dataclasses
import os
import shutil
import signal
import subprocess
import time

import pytest

from harness import KESTREL, PATIENCE, wait_for
from harness.signer import Signer
from trials import faults
from trials.faults import fault
from trials.scenes import SCENES
from trials.stage import Stage

on_each_scene = pytest.mark.parametrize("scene", ["tiny", "mixed_lanes", "large_lanes"])


def wait_to_lead(stage, node, since, what):
    """Waits until node 0 has a new block of this host's, and notes when it first got one unasked."""

    def has_led():
        record = [entry for entry in stage.record[:] if entry.t > since]
        led = {e.block for e in record if e.op == "published" and e.node == node.index}
        own = (e for e in record if e.kind == "complete" and e.node == node.index)
        got = (e.at for e in own if e.at > since and not e.repaired and e.block not in led)
        is_heard = any(e.kind == "complete" and e.node == 0 and e.block in led for e in record)
        return is_heard and next(got, None)

    at = wait_for(lambda: time.sleep(0.3) or has_led(), f"node {node.index} to lead after {what}")
    stage.record.note("timed", name=f"first block after {what}, s", value=at - since, at_most=5)


@on_each_scene
def test_moves(request, scene, seed):
    def move(node, old, new):
        with fault(stage, "move", node):
            node.kill()
            node.edit(old, new)
            since = time.time()
            node.start()
            wait_to_lead(stage, node, since, "a move")

    def setting(node, ip):
        return f'public_address = "{stage.address(node.index).replace("127.0.0.1", ip)}"'

    stage = Stage(SCENES[scene])
    mover, other = stage.validators[3], stage.validators[2]
    for node in mover, other:
        node.configure(before="# unmoved\n")
    with stage.under_load(request):
        stage.network.lose(15)
        move(mover, "# unmoved", setting(mover, "127.0.0.2"))
        move(other, "# unmoved", setting(other, "127.0.0.3"))
        faults.cut_off(stage, mover)
        faults.kill_all(stage)
        move(mover, "127.0.0.2", "127.0.0.4")
        faults.empty_disk(stage, other)
        move(mover, setting(mover, "127.0.0.4"), "")


@on_each_scene
def test_an_old_host_that_is_started_by_mistake(request, scene, seed):
    """It has no engine. The new host must say so, and lead again once the guide's steps are taken."""
    stage = Stage(SCENES[scene])
    old, new = stage.validators[3], stage.extra
    new.key, new.is_member = old.key, True
    shutil.copy(old.folder / "node.key", new.folder / "node.key")
    new.edit("bind = ", "public_address = ")
    with stage.under_load(request), fault(stage, "two hosts", old):
        old.kill()
        old.has_engine, new.floor, since = False, old.floor, time.time()
        new.start("empty")
        wait_to_lead(stage, new, since, "a move")
        old.start()
        wait_for(lambda: "in use twice" in new.call("GetStatus").signer_fault, "it to say so")
        old.kill()
        faults.kill(stage, new)
        wait_to_lead(stage, new, time.time(), "a restart")


class SharedSigner(Signer):
    """One host's signer, on the key file in the folder of `owner`, whose signer must be made first."""

    def __init__(self, node, owner):
        self._node, self._key_file = node, owner.folder / "signing.key"
        if node is owner:
            slots = node.folder / "signing.key.slots" / node.key.hex()
            slots.mkdir(parents=True, exist_ok=True)
            (slots / node.cluster.file["cluster"]).write_text("none\n")
            super().__init__(node)
        else:
            node.cluster.companions.append(self)
            self.start()

    def start(self):
        options = ["--cluster", self._node.cluster.file["cluster"], "--config", "node.toml"]
        options += ["--lanes", str(self._node.cluster.scene.lanes)]
        command = [KESTREL, "sign", self._key_file, "--record", "record", *options]
        with open(self._node.folder / "log", "a") as log:
            self._process = subprocess.Popen(command, cwd=self._node.folder, stderr=log)


def with_spare(scene, shares_signer):
    """A stage, its validator 3, and a spare of that."""
    stage = Stage(dataclasses.replace(scene, followers=1), guarded=[3] * shares_signer, booking=[3])
    for node in stage.validators:
        # Under consensus, a transport books the slots of others only if it has this directory.
        (node.folder / "node.key.terms").mkdir()
    host, spare = stage.validators[3], stage.extra
    spare.key, spare.is_member = host.key, True
    shutil.copy(host.folder / "node.key", spare.folder / "validator.key")
    spare.edit("\nkey_file = ", '\nkey_file = "validator.key"\nspare_key_file = ')
    spare.edit("bind = ", "public_address = ")
    spare.name_upstreams([1, 2])
    if shares_signer:
        spare.configure(before=f'remote_signer = "{host.key.hex()}"\n')
        SharedSigner(host, host), SharedSigner(spare, host)
    return stage, host, spare


def make_spare(node):
    node.kill()
    (node.folder / "spare.key").touch(0o600)
    (node.folder / "spare.key").write_text(os.urandom(32).hex())
    node.configure(before='spare_key_file = "spare.key"\n')
    node.name_upstreams([1, 2])
    node.start()


def take_over(stage, node, old=None):
    wait_for(lambda: not node.status().signer_down, "the signer to connect")
    command = [KESTREL, "take-over", "--config", node.folder / "node.toml"]
    command += ["--from", old.folder / "node.toml"] if old else []
    since = time.time()
    run = subprocess.run(command, check=False, capture_output=True, text=True, timeout=PATIENCE)
    node.note("take_over", began=since, output=run.stdout + run.stderr)
    assert run.returncode == 0, run.stderr
    wait_to_lead(stage, node, since, "a takeover")


@on_each_scene
def test_failovers_with_a_shared_signer(request, scene, seed):
    stage, host, spare = with_spare(SCENES[scene], shares_signer=True)
    with stage.under_load(request):
        spare.start("empty")
        stage.wait_for_progress()
        with fault(stage, "failovers", host):
            host.cut()
            take_over(stage, spare)
            host.heal()
            wait_to_lead(stage, spare, time.time(), "the old host's return")
            host.kill()
            shutil.rmtree(host.data)
            host.floor = 0
            host.start("empty")
            wait_to_lead(stage, spare, time.time(), "the old host's return")
            make_spare(host)
            stage.wait_for_progress()
            faults.kill(stage, spare)
            wait_to_lead(stage, spare, time.time(), "a restart")
            with fault(stage, "pause", spare):
                spare.pause()
                try:
                    take_over(stage, host)
                finally:
                    spare.resume()
            wait_to_lead(stage, host, time.time(), "the old host's return")
            host.kill()
            take_over(stage, spare)
            host.start()
            faults.empty_disk(stage, spare)
            take_over(stage, spare)
            for node in host, spare, host:
                stage.wait_for_progress()
                take_over(stage, node)


@on_each_scene
def test_handovers(request, scene, seed):
    stage, host, spare = with_spare(SCENES[scene], shares_signer=False)
    with stage.under_load(request):
        stage.network.lose(15)
        spare.start("empty")
        stage.wait_for_progress()
        with fault(stage, "handovers", host):
            take_over(stage, spare, host)
            host.kill()
            host.start()
            wait_to_lead(stage, spare, time.time(), "the old host's return")
            make_spare(host)
            for new, old in [(host, spare), (spare, host)] * 2:
                stage.wait_for_progress()
                take_over(stage, new, old)
            faults.kill_all(stage)
            wait_to_lead(stage, spare, time.time(), "a restart")


@on_each_scene
def test_reloads(request, scene, seed):
    """No reload counts as a fault, so none may end a stream or make a block late."""

    def reload(node, old, new):
        node.edit(old, new)
        node.process.send_signal(signal.SIGHUP)

    def wait_for_feeder(*nodes):
        keys = [node.key for node in nodes] or [b""]
        wait_for(lambda: follower.call("GetStatus").feed.upstream_key in keys, "another feeder")

    stage = Stage(dataclasses.replace(SCENES[scene], followers=1))
    (follower,), (_, first, second, third, *_) = stage.followers, stage.validators
    with stage.under_load(request):
        for _ in range(100):
            for node in stage.running():
                node.process.send_signal(signal.SIGHUP)
            time.sleep(0.02)
        wait_for_feeder(first, second)
        for node in first, second:
            reload(node, "anyone_up_to = 2", "anyone_up_to = 0")
        wait_for_feeder()
        reload(third, "[api]", f'[feed]\nkeys = ["{follower.key.hex()}"]\n[api]')
        reload(follower, "upstreams = [", f'upstreams = ["{stage.address(third.index)}", ')
        wait_for_feeder(third)
        reload(third, f'keys = ["{follower.key.hex()}"]', "keys = []\nmistyped = 1")
        stage.wait_for_progress()
        wait_for_feeder(third)
        assert "mistyped" in (third.folder / "log").read_text()
