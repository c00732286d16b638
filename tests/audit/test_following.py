"""What followers, forgotten epochs and remote signers promise, one step at a time."""

import pytest
from nacl.signing import SigningKey

from harness import wait_for
from harness.api import pb
from harness.cluster import each
from harness.signer import Signer
from harness.steps import open_slot, publish
from spec import wire


def test_proofs_travel_down_the_feeds_and_outlast_their_epoch(make_cluster):
    """The audit's validator is heard by the members alone. The stranger is allowed only at last."""
    cluster = make_cluster([1000, 1000, None, None, None, 1], rogue=True, schedule="consensus", last_slot=9)
    rogue, (first, second, follower, leaf, stranger) = cluster.rogue, cluster.nodes
    first.allow_followers(listed=[follower.index])
    follower.allow_followers(anyone_up_to=1)
    follower.name_upstreams([first.index])
    leaf.name_upstreams([follower.index])
    stranger.name_upstreams([first.index, second.index])
    cluster.start()
    first.allow_signing_from(0)

    def equivocate(slot):
        versions = [rogue.sign(slot, None, [[n, 9]]) for n in (1, 2)]
        rogue.send(second.index, [version.sets[0][0] for version in versions], wire.HALF_PROOF)

    for slot, away in (1, []), (2, [leaf]):
        each(away, lambda node: node.kill())
        open_slot(cluster, slot, rogue.index)
        equivocate(slot)
        wait_for(lambda: follower.told("equivocation", slot), "the proof to reach the follower")
        each(away, lambda node: (node.start(), node.open_slot(slot)))
        wait_for(lambda: leaf.told("equivocation", slot), "the proof to reach the leaf")
    open_slot(cluster, 3, rogue.index)
    old = publish(cluster, 4, first)

    stakes = [1000, 1000, None, None, None, 1]
    epochs = [cluster.epoch(slot, stakes, [], last=slot) for slot in range(10, 101)]
    each(cluster.nodes, lambda node: [node.add_epoch(epoch, settled=True) for epoch in epochs])
    cluster.root = old
    cluster.root = publish(cluster, 100, first)
    for node in cluster.nodes:
        node.set_root(cluster.root)
    for node in first, second, follower, leaf:
        wait_for(lambda: len(node.status().epochs) == 65, "old epochs to be forgotten")
    assert not stranger.told("complete") and not stranger.told("equivocation")
    assert not stranger.status().ready

    # A forgotten slot has no leader, so a wrong epoch changes nothing. Its rooted block shows an opening to be wrong.
    usurper = pb.Validator(key=cluster.key(second.index), stake=1, address=cluster.address(1))
    leaf.restart_alone()
    for node in second, leaf:
        wrong = pb.Epoch(first_slot=4, last_slot=4, validators=[usurper])
        assert node.add_epoch(wrong).code == "OK"
        assert node.open_slot(4, second.index).code == "FAILED_PRECONDITION"
        assert node.open_slot(4, first.index).code == node.read(old).code == "OK"
        assert node.leaders(4, 1) == [] and list(node.status().epochs) == list(range(36, 101))

    # But the node has noted who led a slot that was skipped, and so still reports that leader.
    equivocate(3)
    wait_for(lambda: second.told("equivocation", 3), "the proof of a slot whose epoch is forgotten")
    second.kill()
    second.allow_followers(listed=[stranger.index])
    second.start()
    assert [slot for slot, _ in second.proofs()] == [1, 2, 3]


def test_a_signer_never_signs_twice_and_outlives_a_transport_key(make_cluster):
    cluster = make_cluster([1000] * 3, schedule="consensus", guarded=[0], last_slot=9).start()
    node, signer = cluster.nodes[0], Signer(cluster.nodes[0])

    def wait_for_signer(connected=True):
        wait_for(lambda: node.status().signer_down != connected, "the signer to come or go")

    def publish_again(slot):
        open_slot(cluster, slot, node.index)
        return node.publish(slot, cluster.root, [["again", 77]]).code

    for member in cluster.nodes:
        member.allow_signing_from(0)
    wait_for_signer()
    cluster.finalize(publish(cluster, 1, node))
    block = publish(cluster, 2, node)

    # The disk is lost and the client gives a floor that is too low, so only the signer can refuse.
    for restarts_too in False, True:
        if restarts_too:
            signer.stop(), signer.start()
        node.cut()
        node.restart_on("empty")
        node.allow_signing_from(0)
        wait_for_signer()
        assert publish_again(2) == "UNAVAILABLE" and node.status().signer_fault
        node.heal()
    cluster.finalize(block)

    signer.stop()
    wait_for_signer(False)
    assert publish_again(3) == "UNAVAILABLE" and node.status().ready
    cluster.finalize(publish(cluster, 4, cluster.nodes[1]))
    signer.start()
    wait_for_signer()

    # Whoever has stolen the old key is in the place of this node, until it gets the new one.
    cluster.transport_keys[node.index] = SigningKey.generate()
    epoch = cluster.epoch(10, [1000] * 3, leaders=[])
    node.note("transport_key")
    assert {member.add_epoch(epoch, settled=True).code for member in cluster.nodes} == {"OK"}
    open_slot(cluster, 10, 1)
    wait_for(lambda: node.status().not_ready == pb.NOT_READY_WRONG_TRANSPORT_KEY, "its reason")
    block = publish(cluster, 11, cluster.nodes[1])
    assert node.await_block(block, within=0.5).code == "DEADLINE_EXCEEDED"
    (node.folder / "node.key").write_text(bytes(cluster.transport_keys[node.index]).hex())
    node.restart_on("kept")
    cluster.finalize(block)
    wait_for_signer()
    cluster.root = publish(cluster, 12, node)


@pytest.mark.long
def test_the_chain_outlives_every_validator_of_the_validator_file(make_cluster):
    """Two followers take over. A newcomer, and a founder that was away, sync through one of them."""
    cluster = make_cluster([1000, 1000, None, None, None], schedule="consensus", last_slot=9)
    founder, absentee, heir, coheir, newcomer = cluster.nodes
    founder.allow_followers(anyone_up_to=2), heir.allow_followers(anyone_up_to=3)
    for node, upstream in (heir, founder), (coheir, founder), (absentee, heir), (newcomer, heir):
        node.name_upstreams([upstream.index])
    cluster.start(cluster.nodes[:4]).network.lose(15)
    for node in cluster.running():
        node.allow_signing_from(0)
    cluster.finalize(publish(cluster, 1, absentee))
    absentee.kill()
    for slot in range(2, 10):
        cluster.finalize(publish(cluster, slot, founder))
    epoch = cluster.epoch(10, [None, None, 1000, 1000, None], leaders=[])
    founder.kill()
    assert {node.add_epoch(epoch, settled=True).code for node in cluster.running()} == {"OK"}
    for slot in range(10, 20):
        cluster.finalize(publish(cluster, slot, (heir, coheir)[slot % 2]))

    newcomer.start("empty"), absentee.start()
    for node in newcomer, absentee:
        # The absentee's old epoch lists it, so it must be told of the present one.
        if node is absentee:
            assert node.add_epoch(epoch, settled=True).code == node.open_slot(19).code == "OK"
        for block in cluster.chain():
            assert node.set_root(block).code == node.await_block(block).code == "OK"
    assert newcomer.add_epoch(epoch, settled=True).code == "OK"
    cluster.finalize(publish(cluster, 20, heir))
    founder.name_upstreams([heir.index])
    founder.start()
    assert founder.add_epoch(epoch, settled=True).code == "OK"
