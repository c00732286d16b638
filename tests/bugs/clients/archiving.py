"""Nodes whose old blocks move to an imitation of S3."""

import importlib
import sys
from pathlib import Path

from rig import kestrel, until

sys.path.append(str(Path(__file__).resolve().parents[1] / "field"))
S3 = importlib.import_module("fake_s3").S3


def give_archive(node):
    kestrel("archive", "init", "s3://bucket/history").check_returncode()
    table = '\n[history]\narchive = "s3://bucket/history"\nlocal_limit_bytes = 2_000_000\n'
    node.config.write_text(node.config.read_text() + table)


def await_moves(node, slot):
    until(lambda: node.status().archive.archived_before > slot, 30, "the moves to the archive")


def answer_all(status, page=b""):
    """Has the endpoint answer every request so, or as a bucket again if `status` is None."""
    S3.fault = staticmethod(lambda request: status and not request.answer(status, page))
