"""A leader's route refuses each GSO batch, and the datagrams that then find the socket's buffer full are thrown away.

A node fits its datagrams to a narrow route, so a preloaded library does the refusing. Its buffer is Linux's default,
and its uplink of 200 Mbit/s is declared as 1,000. The control has
`offloads = false`, and so sends the same lone datagrams. The leader must wait for room, and count no send errors.
"""

from hostlab import (
    CONTROL,
    Node,
    are_on_time,
    build,
    finish,
    launch,
    stream,
    write_validators,
)

nodes = [Node(n) for n in range(6)]
leader = nodes[0]
leader.settings += f"\nsocket_buffer_bytes = 212992\noffloads = {str(not CONTROL).lower()}"
leader.sh("tc qdisc add dev eth0 root tbf rate 200mbit burst 16000 limit 20000000")
write_validators(nodes, [leader])
leader.wrap = ["env", f"LD_PRELOAD={build('refuses_batches.c', '-shared', '-fPIC')}"]
launch(nodes)
blocks, _ = stream([leader], 2_000_000, 10)
are_on_time(nodes[1:], blocks)
assert CONTROL or leader.metric("gso_refusals_total") > 0
errors = leader.metric("send_errors_total")
finish(errors == 0, f"{errors:.0f} datagrams were thrown away as send errors")
