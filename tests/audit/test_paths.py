"""Nodes on hosts of their own, whose paths are narrow, slow or of another IP version."""

import socket
import struct
import sys
from collections import Counter

import pytest

from harness import wait_for
from harness.hosts import RoutedCluster
from harness.ledger import Ledger

BLOCK_BYTES = 500_000


def grow(cluster, blocks=3):
    """Has node 0 publish some blocks, and waits until every node has them."""
    for _ in range(blocks):
        block = cluster.publish(cluster.nodes[0], cluster.root, [[cluster.slot(), BLOCK_BYTES]])
        cluster.wait_complete(block)
        cluster.finalize(block)


def growth(cluster, *counters):
    """How much these counters of node 0 rise while it publishes some blocks."""
    before = [cluster.nodes[0].counter(name) for name in counters]
    grow(cluster)
    return [cluster.nodes[0].counter(name) - count for name, count in zip(counters, before)]


@pytest.mark.parametrize("mtus", [[1280] * 4, [1460] * 4, [1500] * 4, [9000] * 4, [9000, 9000, 1500, 1280]], ids=str)
def test_datagrams_fit_every_interface_and_none_is_fragmented(make_cluster, mtus):
    cluster = make_cluster([1] * 4, kind=RoutedCluster, mtu=9000)
    for index, mtu in enumerate(mtus):
        cluster.router.shell(f"ip link set port{index} mtu {mtu}")
        cluster.hosts[index].shell(f"ip link set eth0 mtu {mtu}")
    cluster.start()

    def is_fitted(index):
        carried = (min(mtus[index], mtu) for peer, mtu in enumerate(mtus) if peer != index)
        return cluster.nodes[index].status().sizes.paths == Counter(1452 if it == 1500 else it - 28 for it in carried)

    with Ledger(cluster, BLOCK_BYTES, quorum=4) as ledger:
        wait_for(lambda: all(map(is_fitted, range(4))), "every path to have its size")
        ledger.wait_for_progress(8)
    for host in cluster.router, *cluster.hosts:
        assert host.ip_counter("FragCreates") == 0
    if len(set(mtus)) == 1:
        assert all(host.ip_counter("FragFails") == 0 for host in (cluster.router, *cluster.hosts))
    for node in cluster.nodes:
        assert node.counter("gso_refusals") == node.counter("send_errors") == 0


def forge_an_icmp_message(cluster):
    """Tells host 0 that a datagram of its node to node 3 needed fragmenting, which none did."""
    ends = socket.inet_aton("10.0.0.2") + socket.inet_aton("10.0.3.2")
    quoted = struct.pack("!BBHHHBBH", 0x45, 0, 1460, 0, 0x4000, 64, socket.IPPROTO_UDP, 0) + ends
    quoted += struct.pack("!4H", cluster.base_port, cluster.base_port + 3, 1440, 0)
    rest = struct.pack("!HH", 0, 1300) + quoted
    checksum = -int.from_bytes(bytes([3, 4]) + rest) % 0xFFFF
    message = struct.pack("!BBH", 3, 4, checksum) + rest
    send = "from socket import *; socket(AF_INET, SOCK_RAW, IPPROTO_ICMP).sendto"
    cluster.hosts[1].run(sys.executable, "-c", f"{send}({message!r}, ('10.0.0.2', 0))")


def test_a_forged_icmp_message_changes_nothing(make_cluster):
    cluster = make_cluster([1] * 4, kind=RoutedCluster, leaders=[0]).start()
    forge_an_icmp_message(cluster)
    assert "mtu 1300" in cluster.hosts[0].run("ip", "route", "get", "10.0.3.2")
    grow(cluster)
    refused, offloaded = growth(cluster, "gso_refusals", "gso_packets")
    assert refused == 0 and offloaded > 0
    assert cluster.nodes[0].status().sizes.paths == {1452: 3} and cluster.hosts[0].ip_counter("FragCreates") == 0


def test_an_epoch_that_brings_the_first_ipv6_address_needs_no_restart(make_cluster):
    cluster = make_cluster([1] * 4, kind=RoutedCluster, leaders=[0], last_slot=19).start()
    grow(cluster, 1)
    cluster.on_ipv6.add(3)
    epoch = cluster.epoch(20, [1] * 4, leaders=[0, 3])
    for node in cluster.nodes:
        assert node.add_epoch(epoch).code == "OK"
    wait_for(lambda: cluster.slot() > epoch.first_slot, "the epoch to start")
    # Node 3 still needs IPv4 to send to the others, but nothing reaches it that way any more.
    cluster.hosts[3].shell(
        "nft add table ip old",
        "nft add chain ip old input '{ type filter hook input priority 0; }'",
        "nft add rule ip old input iif eth0 drop",
    )
    grow(cluster)
    cluster.wait_complete(cluster.publish(cluster.nodes[3], cluster.root, [[3, BLOCK_BYTES]]))


@pytest.mark.parametrize("link_mbit", [0, 200])
def test_only_the_node_whose_link_is_much_slower_than_expected_warns(make_cluster, link_mbit):
    cluster = make_cluster([1] * 4, kind=RoutedCluster, leaders=[0], link_mbit=link_mbit).start()
    cluster.router.shell("tc qdisc add dev port3 root tbf rate 4mbit burst 10k latency 20ms")
    with Ledger(cluster, BLOCK_BYTES, quorum=3, varied=False):
        wait_for(lambda: cluster.gauge(3, "kestrel_slow_link"), "the warning")
    cluster.router.shell("tc qdisc del dev port3 root")
    log = cluster.nodes[3].folder / "log"
    wait_for(lambda: "link seems much slower" in log.read_text(), "the warning to be logged")
    for node in cluster.nodes:
        has_warned = "link seems much slower" in (node.folder / "log").read_text()
        assert has_warned == cluster.gauge(node.index, "kestrel_slow_link") == (node.index == 3)
