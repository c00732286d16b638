"""A router, the hosts behind it, and their disks. Faults go by link, so no port escapes them."""

import fcntl
import json
import os
import struct
import subprocess
import threading
from contextlib import suppress

from harness.hosts import Host as Namespace

_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2
_LOOP_DEVICES = 7


def shell(*lines):
    subprocess.run(["sh", "-ec", "\n".join(lines)], check=True)


class Router:
    """This process's namespace. Host N has 10.0.N.2, behind the link `portN`."""

    def __init__(self, mtu):
        self.mtu, self._rules, self._lock = mtu, {}, threading.Lock()
        shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
        self._nft("""table ip storm {
            counter total {}
            counter jumbo {}
            chain faults {}
            chain through {
                type filter hook forward priority 0
                counter name total
                ip length > 1500 counter name jumbo
                jump faults
            }
        }""")

    def _nft(self, script):
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def attach(self, n):
        # With one segment to a batch, each datagram has a fate of its own.
        space, wire = Namespace(), f"up mtu {self.mtu} gso_max_segs 1"
        shell(
            f"ip link add port{n} type veth peer name eth0 netns {space.pid}",
            f"ip link set port{n} {wire}",
            f"ip address add 10.0.{n}.1/24 dev port{n}",
        )
        space.shell(
            f"ip link set eth0 {wire}",
            f"ip address add 10.0.{n}.2/24 dev eth0",
            f"ip route add default via 10.0.{n}.1",
        )
        return space

    def drop(self, name, *matches):
        """Drops what matches any of these, in place of the earlier matches of this name."""
        with self._lock:
            self._rules[name] = matches
            rules = [
                f"add rule ip storm faults {m} drop" for ms in self._rules.values() for m in ms
            ]
            self._nft("\n".join(["flush chain ip storm faults", *rules]))

    def part(self, name, side, only=""):
        inside = addresses(side)
        self.drop(
            name,
            f"ip saddr {inside} ip daddr != {inside} {only}",
            f"ip saddr != {inside} ip daddr {inside} {only}",
        )

    def lose(self, percent):
        self.drop("loss", *([f"numgen random mod 100 < {percent}"] if percent else []))

    def throttle(self, n, mbit=None, queue_ms=100):
        """Limits the way to a host, or lifts that limit."""
        limit = f"tbf rate {mbit}mbit burst 32k latency {queue_ms}ms"
        shell(
            f"tc qdisc add dev port{n} root {limit}" if mbit else f"tc qdisc del dev port{n} root"
        )

    def counters(self):
        listing = json.loads(subprocess.check_output(["nft", "-j", "list", "counters"]))
        counters = (item["counter"] for item in listing["nftables"] if "counter" in item)
        return {counter["name"]: (counter["packets"], counter["bytes"]) for counter in counters}


def addresses(hosts):
    return "{" + ", ".join(f"10.0.{n}.2" for n in set(hosts)) + "}"


class Disk:
    """A real file system in an image. A power cut loses all that had not reached the image."""

    def __init__(self, point, kind):
        self.point, self._image = point, point.with_suffix(".img")
        point.mkdir()
        shell(f"truncate -s 6G {self._image}", f"mkfs.{kind} -q {self._image}")
        self._mount()

    def _mount(self):
        shell(f"mount -o loop,discard {self._image} {self.point}")

    def fill(self):
        """Leaves no block free."""
        with open(self.point / "filler", "wb", buffering=0) as filler:
            size, step = 0, 1 << 32
            while step >= 4096:
                try:
                    os.posix_fallocate(filler.fileno(), size, step)
                    size += step
                except OSError:
                    step //= 2
            os.fsync(filler.fileno())

    def make_room(self):
        (self.point / "filler").unlink()

    def cut_power(self, end_process):
        """Gives whether a file that was written just before, and not synced, was lost."""
        canary = self.point / "canary"
        with suppress(OSError):
            canary.write_text("not synced")
        folder = os.open(self.point, os.O_RDONLY)
        assert os.major(os.fstat(folder).st_dev) == _LOOP_DEVICES, "this is not the image"
        fcntl.ioctl(folder, _SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))
        os.close(folder)
        end_process()
        shell(f"umount {self.point}")
        self._mount()
        was_lost = not canary.exists() or canary.read_bytes() != b"not synced"
        canary.unlink(missing_ok=True)
        return was_lost
