"""Full nodes and transports carry a ledger through one fault after another."""

import signal

import pytest

from trials import faults
from trials.scenes import SCENES
from trials.stage import Stage


@pytest.mark.parametrize("scene", SCENES)
def test_outages(request, scene, seed):
    with Stage(SCENES[scene]).under_load(request) as stage:
        full, transport = stage.validators[1], stage.validators[-1]
        faults.lose_packets(stage)
        for harm in faults.kill, faults.pause, faults.cut_off:
            harm(stage, full)
            harm(stage, transport)
        faults.kill(stage, full, signal.SIGTERM)
        faults.kill_leader_midway(stage, full)
        faults.kill_all(stage)


@pytest.mark.parametrize("scene", SCENES)
def test_lost_disks(request, scene, seed):
    with Stage(SCENES[scene]).under_load(request) as stage:
        stage.network.lose(15)
        faults.equivocate(stage, stage.validators[5])
        faults.old_disk(stage, stage.validators[1])
        faults.empty_disk(stage, stage.validators[2])
        faults.empty_disk(stage, stage.validators[3], joins_late=True)
        for follower in stage.followers:
            faults.empty_disk(stage, follower)
