"""Bug 1540. After a node was short of processor time, its capacity's "upper bound" stays far below the stream that arrives on time.

The node hardly runs until its capacity has fallen. In the control it is never stopped.
"""

import sys

sys.dont_write_bytecode = True
from rig import *


def main(folder):
    net = Cluster(folder, "--nodes", 4, "--no-ledger")
    nodes, data, sent, is_over = net.start(), os.urandom(2_000_000), [], threading.Event()
    leaders = nodes[0].call("GetLeaders", first_slot=0, count=1000).must().leaders
    events = [node.events() for node in nodes]

    def publish(slot):
        leader, began = nodes[net.keys.index(leaders[slot])], time.time()
        sent.append((began, leader, leader.publish(slot, b"", data)))

    def lead(seconds):
        end = time.time() + seconds
        while time.time() < end:
            net.wait_for_slot(slot := net.slot() + 1)
            spawn(publish, slot)

    def stall():
        while not is_over.is_set():
            nodes[0].process.send_signal(signal.SIGSTOP), time.sleep(0.2)
            nodes[0].process.send_signal(signal.SIGCONT), time.sleep(0.0003)

    def watch():
        until(lambda: (it := nodes[0].call("GetStatus")) and it.value.capacity_bytes_per_second < 2e6, 40, 0.2)
        is_over.set()

    lead(3)
    if not CONTROL:
        spawn(stall), spawn(watch)
        while not is_over.is_set():
            lead(0.1)
    lead(4)
    start = time.time()
    lead(6)
    figures = [node.status() for node in nodes]
    time.sleep(2)
    arrived = [{it.verified.block.id: it.unix_nanos / 1e9 for it in list(seen)} for seen in events]
    delays = [
        arrived[node.index].get(answer.value, float("inf")) - began
        for began, leader, answer in sent for node in nodes if began > start and node is not leader
    ]  # fmt: skip
    print([(it.capacity_bytes_per_second, it.capacity_measured) for it in figures], f"slowest block {max(delays):.2f} s")
    bound = figures[0].capacity_bytes_per_second
    carried = len(data) / net.slot_s * sum(it < 1 for it in delays) / len(delays)
    return bound < carried, f"10 s after the stalls, a node's capacity is {bound / 1e6:.1f} MB/s, while {carried / 1e6:.1f} arrive on time"


run(main)
