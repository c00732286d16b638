"""An emulated network: a namespace for each node, whose only link leads to the switch."""

import subprocess
import uuid
from contextlib import ExitStack
from pathlib import Path
from typing import IO

from plan import Scenario

SET_UP = """
ip tuntap add tun0 mode tun
sysctl -qw net.ipv6.conf.all.disable_ipv6=1
sysctl -qw net.ipv4.tcp_congestion_control=bbr net.ipv4.tcp_slow_start_after_idle=0
sysctl -qw net.ipv4.tcp_rmem='4096 4194304 33554432' net.ipv4.tcp_wmem='4096 4194304 33554432'
ip addr add 10.77.{node}.1/16 dev tun0
ip link set tun0 txqueuelen 20000 up
ip link set lo up
tc qdisc add dev tun0 root tbf rate {mbit}mbit burst 80000 latency 100ms
"""


class Child:
    """A process that reads and writes lines, and is killed when `cleanup` closes."""

    def __init__(self, cleanup: ExitStack, command: list[str], log: IO[str]) -> None:
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(
            command, stdin=pipe, stdout=pipe, stderr=log, text=True, bufsize=1
        )
        cleanup.callback(self.process.wait)
        cleanup.callback(self.process.kill)
        assert self.process.stdin and self.process.stdout
        self.input, self.output = self.process.stdin, self.process.stdout


class Network:
    """The namespaces and the switch of one trial, which last until `cleanup` closes."""

    def __init__(
        self, cleanup: ExitStack, scenario: Scenario, programs: Path, log: IO[str]
    ) -> None:
        self.prefix = f"peers-{uuid.uuid4().hex[:8]}-"
        for node in range(scenario.nodes):
            namespace = f"{self.prefix}{node}"
            subprocess.run(["ip", "netns", "add", namespace], check=True)
            cleanup.callback(subprocess.call, ["ip", "netns", "del", namespace])
            script = SET_UP.format(node=node, mbit=scenario.mbit)
            subprocess.run([*self.inside(node), "sh", "-ec", script], check=True)
        threads = 2 if scenario.nodes > 4 else 1
        numbers = (
            scenario.nodes,
            scenario.mbit,
            scenario.one_way_ms,
            threads,
            scenario.loss_percent,
        )
        self.switch = Child(
            cleanup, [str(programs / "switch"), self.prefix, *map(str, numbers)], log
        )
        if self.switch.output.readline() != "up\n":
            raise RuntimeError(f"the switch did not start; see {log.name}")

    def inside(self, node: int) -> list[str]:
        """What to put before a command to run it in a node's namespace."""
        return ["nsenter", f"--net=/run/netns/{self.prefix}{node}"]

    def counters(self) -> dict[str, int]:
        print(file=self.switch.input)
        names = "packets", "downlink_drops", "late_packets", "wire_bytes"
        return dict(
            zip(names, map(int, self.switch.output.readline().split()), strict=True)
        )
