"""A hop that loses long packets is fitted, or else named by the doctor, the status, the log and the metrics."""

import json
import subprocess
import time

import pytest

from harness import KESTREL, wait_for
from harness.hosts import RoutedCluster
from harness.ledger import Ledger

OWN_LINK = "the MTU of this node's own link is too small"


def drop(host, *matches, hook="prerouting"):
    host.shell(
        "nft add table ip hop",
        f"nft add chain ip hop {hook} '{{ type filter hook {hook} priority -450; }}'",
        *(f"nft add rule ip hop {hook} '{match}' drop" for match in matches),
    )


def black_hole_inwards(cluster, mtu):
    drop(cluster.router, f"ip daddr 10.0.3.2 ip length > {mtu}")


def black_hole_outwards(cluster, mtu):
    drop(cluster.router, f"ip saddr 10.0.3.2 ip length > {mtu}")


def tunnel(cluster, mtu):
    cluster.router.shell(f"ip route replace 10.0.3.0/24 dev port3 mtu lock {mtu}")


def tunnel_without_icmp(cluster, mtu):
    tunnel(cluster, mtu)
    drop(cluster.router, "ip protocol icmp", hook="output")


def tunnel_without_fragments(cluster, mtu):
    tunnel(cluster, mtu)
    drop(cluster.hosts[3], "ip frag-off & 0x3fff != 0")


def mend(cluster):
    cluster.router.shell("ip route replace 10.0.3.0/24 dev port3")
    for host in cluster.router, *cluster.hosts:
        host.shell("nft flush ruleset", "ip route flush cache")


def kestrel(node, *arguments):
    command = [*node.launcher, KESTREL, *arguments, "--config", node.folder / "node.toml"]
    return subprocess.run(command, check=False, capture_output=True, text=True).stdout


def doctor(node):
    """The label of the doctor's finding on the MTU, and its text."""
    lines = (line.split(maxsplit=2) for line in kestrel(node, "doctor").splitlines())
    return next((label, text) for label, check, text in lines if check == "mtu")


def paths(node):
    return json.loads(kestrel(node, "status", "--json"))["paths"]


def gauges(cluster, index):
    return [cluster.gauge(index, f"kestrel_narrow_{what}") for what in ("paths", "link")]


@pytest.mark.parametrize(
    "narrow",
    [black_hole_inwards, black_hole_outwards, tunnel_without_icmp, tunnel_without_fragments],
)
def test_a_hop_that_is_too_narrow_for_any_shred_is_named_at_both_ends(make_cluster, narrow):
    cluster = make_cluster([1] * 4, kind=RoutedCluster)
    *others, behind = cluster.nodes
    narrow(cluster, 1259)
    cluster.start(others)
    # A later process takes no wall time as a nonce, so the doctor must learn its clock.
    others[1].restart_on("kept")
    label, text = doctor(behind)
    assert label == "FAIL" and OWN_LINK in text and "all 3 paths" in text

    cluster.start([behind])
    wait_for(lambda: gauges(cluster, 3) == [3, 1], "node 3 to blame its link")
    assert doctor(behind) == (label, text)
    assert text in kestrel(behind, "status") and text in (behind.folder / "log").read_text()
    only_one = {"wide": 2, "narrow": [cluster.address(3)], "own_link": False, "spoils_batches": False}
    wait_for(lambda: paths(others[0]) == only_one, "node 0 to blame one path")
    label, text = doctor(others[0])
    assert label == "FAIL" and cluster.address(3) in text and gauges(cluster, 0) == [1, 0]

    mend(cluster)
    wait_for(lambda: paths(behind)["wide"] == 3, "node 3 to find its link mended")
    assert doctor(behind)[0] == "ok" and gauges(cluster, 3) == [0, 0]


def sizes(node):
    return json.loads(kestrel(node, "status", "--json"))["sizes"]["paths"]


@pytest.mark.parametrize(
    ("narrow", "wide", "mtu"),
    [(tunnel, 1500, 1420), (tunnel_without_icmp, 1500, 1280), (black_hole_outwards, 1500, 1460), (tunnel_without_icmp, 9000, 1500)],
)
def test_a_path_that_narrows_under_load_is_fitted(make_cluster, narrow, wide, mtu):
    cluster = make_cluster([1] * 4, kind=RoutedCluster, mtu=wide, leaders=[0, 3]).start()
    first, behind = cluster.nodes[0], cluster.nodes[3]
    with Ledger(cluster, 500_000, quorum=3, varied=False) as ledger:
        wait_for(lambda: sizes(first) == {"8972" if wide == 9000 else "1452": 3}, "the paths to be wide")
        narrow(cluster, mtu)
        wait_for(lambda: min(map(int, sizes(first))) <= mtu - 28, "node 0 to lower a path")
        wait_for(lambda: max(map(int, sizes(behind))) <= mtu - 28, "node 3 to lower every path")
        ledger.wait_for_progress()
    with Ledger(cluster, 500_000, quorum=4) as ledger:
        ledger.wait_for_progress(5)
    label, text = doctor(behind)
    assert label == "ok" and "on 3 paths" in text and gauges(cluster, 3) == [0, 0]
    assert cluster.gauge(0, "kestrel_small_paths") == (mtu < 1500)
    assert cluster.router.ip_counter("FragCreates") == 0


def loss(cluster):
    drop(cluster.router, "numgen random mod 100 < 15")


def overload(cluster):
    """The queue is limited in bytes, so it is kinder to short packets."""
    cluster.router.shell("tc qdisc add dev port3 root tbf rate 2mbit burst 4k limit 6k")


@pytest.mark.parametrize("trouble", [loss, overload])
def test_a_dead_peer_and_other_trouble_are_not_taken_for_a_narrow_hop(make_cluster, trouble):
    cluster = make_cluster([1] * 5, kind=RoutedCluster, leaders=[0]).start()
    cluster.nodes[4].kill()
    trouble(cluster)
    with Ledger(cluster, 500_000, quorum=3, varied=False):
        # Every node begins another round of checks in this time.
        time.sleep(15)
        labels = [doctor(cluster.nodes[index])[0] for index in (0, 4)]
    cluster.router.shell("nft flush ruleset", "tc qdisc replace dev port3 root pfifo")
    assert labels == ["ok", "ok"]
    assert not any("MTU" in (node.folder / "log").read_text() for node in cluster.nodes)
