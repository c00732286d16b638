"""Single steps of an engine, for tests in which slots follow consensus."""

from harness.cluster import each


def open_slot(cluster, slot, leader, nodes=None):
    cluster.name_leader(slot, leader)
    assert set(each(nodes or cluster.running(), lambda node: node.open_slot(slot).code)) == {"OK"}


def publish(cluster, slot, node, size=200_000):
    open_slot(cluster, slot, node.index)
    result = node.publish(slot, cluster.root, [[slot, size]])
    assert result.code == "OK", result
    return result.block
