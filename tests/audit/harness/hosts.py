"""A cluster in which each node has a network namespace of its own, joined to the rest by a router."""

import subprocess

from harness.cluster import Cluster

_METRICS = "127.0.0.1:9100"


class Host:
    """A network namespace, which lasts as long as the process that holds it."""

    def __init__(self):
        hold = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"]
        self._holder = subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holder.stdout.readline()
        self.pid = self._holder.pid
        self.enter = ["nsenter", "--net", "--target", str(self.pid)]

    def run(self, *command):
        return subprocess.check_output([*self.enter, *command], text=True)

    def shell(self, *lines):
        return self.run("sh", "-ec", "\n".join(lines))

    def ip_counter(self, name):
        lines = self.run("cat", "/proc/net/snmp").splitlines()
        names, values = (line.split() for line in lines if line.startswith("Ip:"))
        return int(values[names.index(name)])

    def stop(self):
        self._holder.communicate()


class RoutedCluster(Cluster):
    """Node N has 10.0.N.2 and fd00:N::2 on its `eth0`, which leads to the router's `portN`."""

    SETTINGS = ""

    def __init__(self, stakes, mtu=1500, **options):
        self.on_ipv6 = set()
        super().__init__(stakes, **options)
        self.router, self.hosts = Host(), [Host() for _ in self.nodes]
        self.router.shell(
            "echo 1 >/proc/sys/net/ipv4/ip_forward",
            "echo 1 >/proc/sys/net/ipv6/conf/all/forwarding",
        )
        for node, host in zip(self.nodes, self.hosts):
            self._connect(node.index, host, mtu)
            node.launcher = host.enter
            node.configure(after=f'[metrics]\nlisten = "{_METRICS}"\n')

    def _connect(self, n, host, mtu):
        # With one segment to a batch, a link carries the packets that a real wire would.
        wire = f"up mtu {mtu} gso_max_segs 1"
        self.router.shell(
            f"ip link add port{n} type veth peer name eth0 netns {host.pid}",
            f"ip link set port{n} {wire}",
            f"ip address add 10.0.{n}.1/24 dev port{n}",
            f"ip address add fd00:{n}::1/64 dev port{n} nodad",
        )
        host.shell(
            f"ip link set eth0 {wire}",
            f"ip address add 10.0.{n}.2/24 dev eth0",
            f"ip address add fd00:{n}::2/64 dev eth0 nodad",
            f"ip route add default via 10.0.{n}.1",
            f"ip route add default via fd00:{n}::1",
        )

    def address(self, index):
        ip = f"[fd00:{index}::2]" if index in self.on_ipv6 else f"10.0.{index}.2"
        return f"{ip}:{self.base_port + index}"

    def gauge(self, index, name):
        lines = self.hosts[index].run("curl", "-fsS", f"{_METRICS}/metrics").splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(f"{name} "))

    def stop(self):
        super().stop()
        for host in self.router, *self.hosts:
            host.stop()
