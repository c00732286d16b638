"""Where docs/storage.md says that a slot's blocks are, in a data folder and in an archive."""

from contextlib import suppress
from pathlib import Path


def _without_last_digit(number, bits):
    """Clears the last digit that is not zero, where a digit has this many bits."""
    if not number:
        return 0
    zeros = (number & -number).bit_length() - 1
    kept_from = (zeros // bits + 1) * bits
    return number >> kept_from << kept_from


def bucket(slot):
    path, first = Path(), _without_last_digit(slot >> 4 << 4, 4)
    while first:
        path, first = f"from-{first}" / path, _without_last_digit(first, 8)
    return path


def slot_file(data, slot):
    return data / "blocks" / bucket(slot) / str(slot)


def slot_files(data):
    return list(data.glob("blocks/**/[0-9]*"))


def bytes_in(files):
    """A file that has gone since it was listed counts for nothing."""
    total = 0
    for file in files:
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total
