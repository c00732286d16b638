"""The clusters and loads on which the trials run."""

import random

from trials.stage import Scene

_EDGES = [0, 1, 63, 64, 1023, 1024, 1025, 4096, 32768, 131071, 131072, 131073, 262144, 262145]


def any_size(limit):
    """Mostly small, and often at the edge of a shred or a set."""
    return min(limit, random.choice([*_EDGES, limit, *[int(limit ** random.random())] * 20]))


def nearly_full(limit):
    return limit - random.choice([0, random.randrange(limit // 20)])


SCENES = {
    "tiny": Scene(6, 4, lanes=1, slot_ms=100, limit=2000, size=any_size, followers=1),
    "mixed": Scene(
        6, 4, lanes=1, slot_ms=200, limit=8_000_000, size=any_size, schedule="consensus"
    ),
    "large": Scene(10, 4, lanes=1, slot_ms=400, limit=8_000_000, size=nearly_full),
    "tiny_lanes": Scene(6, 4, lanes=4, slot_ms=100, limit=2000, size=any_size, followers=1),
    "mixed_lanes": Scene(
        7, 4, lanes=4, slot_ms=400, limit=400_000, size=any_size, schedule="consensus", followers=1
    ),
    "sixteen_lanes": Scene(16, 6, lanes=16, slot_ms=400, limit=400_000, size=any_size),
    "large_lanes": Scene(8, 4, lanes=4, slot_ms=400, limit=2_000_000, size=nearly_full),
}
