"""Datagrams that wait in a node's own kernel, with the send buffer that Linux allows by default."""

import pytest

from harness import wait_for
from harness.hosts import RoutedCluster
from harness.ledger import Ledger

BLOCK_BYTES = 1_000_000
STUCK = range(3, 6)


def start(make_cluster):
    """Starts six nodes. Node 0 leads, and has the small buffer."""
    cluster = make_cluster([1] * 6, kind=RoutedCluster, leaders=[0])
    cluster.nodes[0].configure(before="socket_buffer_bytes = 212992\n")
    return cluster.start()


def dead_neighbours(cluster):
    """Puts three hosts on the leader's subnet, where nothing answers ARP for them."""
    cluster.hosts[0].shell(*(f"ip route add 10.0.{n}.2 dev eth0" for n in STUCK))
    for n in STUCK:
        cluster.nodes[n].kill()


def one_slow_queue(cluster):
    """Slows all that goes to one host: first the long datagrams, and then the probes too.

    The leader stops using a peer whose probes are late, and may do so before its buffer is full.
    """
    host = cluster.hosts[0]
    to_last = "tc filter add dev eth0 parent 1: protocol ip u32 match ip dst 10.0.5.2"
    host.shell(
        "tc qdisc add dev eth0 root handle 1: htb",
        "tc class add dev eth0 parent 1: classid 1:1 htb rate 500kbit",
        f"{to_last} match u16 1024 0x400 at 2 flowid 1:1",
    )
    wait_for(lambda: has_replaced_its_socket(host), "the buffer to fill")
    host.shell(f"{to_last} flowid 1:1")


def has_replaced_its_socket(host):
    return len(host.run("ss", "-Huan").splitlines()) > 1


@pytest.mark.parametrize("hold_up", [dead_neighbours, one_slow_queue])
def test_datagrams_that_wait_for_some_peers_cost_the_others_none(make_cluster, hold_up):
    cluster = start(make_cluster)
    leader = cluster.nodes[0]
    with Ledger(cluster, BLOCK_BYTES, quorum=3, varied=False) as ledger:
        ledger.wait_for_progress(3)
        hold_up(cluster)
        ledger.wait_for_progress(20)
    cluster.hosts[0].shell("tc qdisc replace dev eth0 root pfifo")
    # A datagram is dropped if it finds no room for 100 ms, so this needs no timing of its own.
    assert leader.counter("send_drops") == 0
    assert "link seems much slower" not in (leader.folder / "log").read_text()
    assert has_replaced_its_socket(cluster.hosts[0]), "no buffer was ever full"


def test_a_slow_uplink_holds_the_sender_back_and_is_reported(make_cluster):
    cluster = start(make_cluster)
    cluster.hosts[0].shell("tc qdisc add dev eth0 root tbf rate 20mbit burst 20k limit 50m")
    with Ledger(cluster, BLOCK_BYTES, quorum=3, varied=False):
        wait_for(lambda: cluster.gauge(0, "kestrel_slow_link"), "the warning")
        cluster.hosts[0].shell("tc qdisc del dev eth0 root")
    assert cluster.nodes[0].counter("send_drops") > 0
