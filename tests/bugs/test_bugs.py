"""Runs each script of scripts.txt on real processes.

A script exits with 1 if its bug shows, 0 if not, and 2 if it could not tell. With `--control` it leaves its trigger out.
The test of a bug that the README lists is expected to fail, and must do so unless its line says `sometimes`.
A line that says `fixed` is of the fixed part of such a bug, and must pass. Words that begin with `--` go to the script.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
OPEN = set(re.findall(r"^- \*\*(\d+)\.\*\*", (ROOT / "README.md").read_text(), re.MULTILINE))


class BugShows(Exception):
    pass


def case(bug, script, *notes):
    is_open = bug in OPEN and "fixed" not in notes
    mark = pytest.mark.xfail(is_open, reason=f"bug {bug}", raises=BugShows, strict="sometimes" not in notes)
    options = [it for it in notes if it.startswith("--")]
    return pytest.param(HERE / script, options, marks=mark, id=f"{bug}-{Path(script).stem}{''.join(options)}")


@pytest.mark.parametrize(("script", "options"), [case(*line.split()) for line in (HERE / "scripts.txt").read_text().splitlines()])
def test_the_bug_does_not_show(script, options):
    if missing := set(re.findall(r"\b\w+_KESTREL\b", script.read_text())) - set(os.environ):
        pytest.skip(f"set {' and '.join(sorted(missing))}: see docs/testing.md")
    command = ["timeout", "--kill-after=10", "900", sys.executable, "-B", script, *options]
    env = dict(os.environ, PROJECT=str(ROOT))
    code = subprocess.run(command, cwd=ROOT, env=env, stdin=subprocess.DEVNULL, check=False).returncode
    if code == 1:
        raise BugShows
    assert code == 0, "the script could not tell"
