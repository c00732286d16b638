"""Reads a data folder as docs/storage.md specifies it. The node may be running meanwhile."""

import io
import json
import struct
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from blake3 import blake3

from checker.record import name
from spec.shreds import Header

PAGE = 4096
BLOCK, MENDED, EPOCH, FORGET_EPOCHS, ENTRY, FOLDED = 2, 3, 10, 11, 12, 20
_SHAPE = struct.Struct("<IIIIQQI")


class Place(NamedTuple):
    """A range of a file."""

    file: Path
    offset: int
    length: int

    def read(self) -> bytes:
        with open(self.file, "rb") as file:
            file.seek(self.offset)
            return file.read(self.length)

    def write(self, data: bytes, at: int = 0) -> None:
        with open(self.file, "r+b") as file:
            file.seek(self.offset + at)
            file.write(data)


class Frame(NamedTuple):
    # The first copy of each record page.
    pages: list[Place]
    # The kind and the fields of each record.
    records: list[tuple[int, list[Any]]]


def segments(data: Path) -> list[Path]:
    """The segments in a folder. One that is being wiped meanwhile has none."""
    with suppress(FileNotFoundError):
        return sorted(data.glob("segments/[0-9]*"))
    return []


def frames(data: Path) -> Iterator[Frame]:
    """The whole frames of the segments that are in the folder, unless they are holes by now."""
    for file in segments(data):
        found: dict[tuple[int, int], dict[int, bytes]] = {}
        for payload in _sound_pages(data, file):
            offset, data_pages, count, _, _, stamp, number = _SHAPE.unpack_from(payload)
            parts = found.setdefault((offset, stamp), {})
            if number not in parts:
                parts[number] = payload[_SHAPE.size :]
                if len(parts) == count:
                    firsts = [0, *range(data_pages + 1, data_pages + count)]
                    pages = [Place(file, offset + n * PAGE, PAGE) for n in firsts]
                    yield Frame(pages, list(_records(b"".join(parts[n] for n in range(count)))))


def all_frames(data: Path) -> list[Frame]:
    """The same in order with the folded ones, which have no pages."""
    found: dict[tuple[Path, int], Frame] = {}
    for frame in frames(data):
        file, offset, _ = frame.pages[0]
        found[file, offset] = frame
        for kind, fields in frame.records:
            if kind == FOLDED:
                found[file, _number(fields[0][:4])] = Frame([], list(_records(fields[1])))
    return [found[place] for place in sorted(found)]


def stored_blocks(data: Path) -> dict[str, list[Place]]:
    """Where each block that was ever recorded has, or had, the bytes of its sets."""
    blocks = {}
    for frame in all_frames(data):
        for kind, fields in frame.records:
            if kind in (BLOCK, MENDED):
                places = []
                for stored in fields[0]:
                    header = Header.parse(stored[:121])
                    segment, offset = struct.unpack_from("<II", stored, 121 + 64)
                    places.append(Place(data / f"segments/{segment:010}", offset, header.length))
                blocks[name(header.slot, header.id)] = places
    return blocks


def stored_epochs(data: Path) -> list[int]:
    """The first slots of the epochs that the folder's segments have, and have not forgotten."""
    slots: set[int] = set()
    for frame in all_frames(data):
        for kind, fields in frame.records:
            if kind == EPOCH:
                slots.add(_number(fields[0]))
            elif kind == FORGET_EPOCHS:
                slots = {slot for slot in slots if slot >= _number(fields[0])}
    return sorted(slots)


def is_freed(places: list[Place]) -> bool:
    """Whether every whole page within these places has become a hole."""
    insides = (place.read()[-place.offset % PAGE :] for place in places)
    return not any(inside[: len(inside) // PAGE * PAGE].strip(b"\0") for inside in insides)


def flip(places: list[Place], at: int, bit: int = 0) -> None:
    """Flips a bit of the byte that is `at` bytes into these places."""
    for place in places:
        if at < place.length:
            return place.write(bytes([place.read()[at] ^ 1 << bit]), at)
        at -= place.length
    raise IndexError("the places are not that long")


def erase(places: list[Place], start: int = 0) -> None:
    """Makes zeros of all but the first `start` bytes of these places."""
    for place in places:
        kept = min(start, place.length)
        place.write(bytes(place.length - kept), kept)
        start -= kept


def bytes_in(files: Iterable[Path]) -> int:
    """The space that files take. One that has gone since it was listed counts for nothing."""
    total = 0
    for file in files:
        with suppress(FileNotFoundError):
            total += file.stat().st_blocks * 512
    return total


def written_bytes(data: Path) -> int:
    """The size of the log without its holes and its reserve, as it is now.

    Counting takes long enough for segments to leave and for others to fill. So all are opened at once, which keeps
    those that leave, and the newest are counted first, before they grow.
    """
    blank = bytes(PAGE)
    with ExitStack() as stack:
        files = []
        for file in reversed(segments(data)):
            with suppress(FileNotFoundError):
                files.append(stack.enter_context(open(file, "rb", buffering=1 << 20)))
        return sum(PAGE for file in files for page in iter(partial(file.read, PAGE), b"") if page != blank)


def archived_segments(data: Path, archive: Path) -> dict[str, Path]:
    """The objects that an archive has for a folder, by the names of their segments."""
    objects = archive.glob(f"*/{_derived_key(data, 'id').hex()[:32]}/*/*-" + "[0-9a-f]" * 32)
    return {file.name.split("-")[0]: file for file in objects}


def _derived_key(data: Path, purpose: str) -> bytes:
    identity = (data / "identity").read_bytes()[-PAGE:]
    secret = bytes(json.loads(identity[: identity.index(0)])["secret"])
    return blake3(purpose.encode(), key=secret).digest()


def _written_pages(file: Path) -> Iterator[bytes]:
    blank = bytes(PAGE)
    with suppress(FileNotFoundError), open(file, "rb", buffering=1 << 20) as opened:
        yield from (page for page in iter(lambda: opened.read(PAGE), b"") if page != blank)


def _sound_pages(data: Path, file: Path) -> Iterator[bytes]:
    """The payload of each page that passes its MAC."""
    key = _derived_key(data, str(file.relative_to(data)))
    for page in _written_pages(file):
        length = _number(page[16:18])
        if length < PAGE and blake3(page[16:], key=key).digest(16) == page[:16]:
            yield page[18 : 18 + length]


def _number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def _string(stream: io.BytesIO) -> bytes:
    return stream.read(_number(stream.read(4)))


def _sets(stream: io.BytesIO) -> list[bytes]:
    return [stream.read(121 + 64 + 8 + 4) for _ in range(_number(stream.read(4)))]


def _ranges(stream: io.BytesIO) -> bytes:
    return stream.read(16 * _number(stream.read(4)))


def _optional_string(stream: io.BytesIO) -> bytes:
    return _string(stream) if _number(stream.read(1)) else b""


def _fork(stream: io.BytesIO) -> bytes:
    """Returns the block, and skips the rest of its link, its frame, its extents and its sets."""
    block = stream.read(40)
    stream.read(40 * _number(stream.read(1)) + 4 + 32 + 8)
    for size in (12, 32):
        stream.read(size * _number(stream.read(4)))
    return block


# The fields of each kind of record that a segment can have: a size, or how to read the field.
_FIELDS: dict[int, list[int | Callable[[io.BytesIO], Any]]] = {
    1: [12], 2: [_sets], 3: [_sets], 4: [40], 5: [40], 6: [40], 7: [8, 1, 40], 8: [8], 9: [_string],
    10: [8, 12, 4, _optional_string], 11: [8], 12: [1, 8, 1, 32, _string], 13: [4, _string], 14: [8],
    15: [_fork], 17: [_ranges], 18: [40], 19: [4], 20: [32, _string],
}  # fmt: skip


def _records(data: bytes) -> Iterator[tuple[int, list[Any]]]:
    stream = io.BytesIO(data)
    while kind_and_lane := stream.read(2):
        kind = kind_and_lane[0]
        yield kind, [stream.read(it) if isinstance(it, int) else it(stream) for it in _FIELDS[kind]]
