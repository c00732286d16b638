"""Gives tests their clusters, and judges the record of each once the test's body has run."""

import itertools
import os
import re

import pytest

from checker import liveness, safety, timing
from harness import REPOSITORY
from harness.cluster import Cluster, each
from harness.node import Node

_CLUSTERS = pytest.StashKey[list]()
_DIAGNOSES = pytest.StashKey[list]()


def pytest_addoption(parser):
    parser.addoption("--benchmark", action="store_true", help="full load, and assert the timings")
    parser.addoption("--nodes", type=int, default=30, help="how many nodes a benchmark of loss has")
    parser.addoption("--long", action="store_true", help="run the tests that are marked long too")
    parser.addoption("--churn", type=int, default=3, help="seconds of faults in test_churn.py")
    parser.addoption("--seeds", type=int, default=1, help="how many runs of each of its tests")


def pytest_collection_modifyitems(config, items):
    if not config.getoption("--long"):
        items[:] = [item for item in items if not item.get_closest_marker("long")]


def pytest_generate_tests(metafunc):
    if marker := metafunc.definition.get_closest_marker("paths"):
        others = [pytest.param(path, marks=pytest.mark.long) for path in marker.args]
        metafunc.parametrize("path", ["trees", *others])
    if "seed" in metafunc.fixturenames:
        metafunc.parametrize("seed", range(metafunc.config.getoption("--seeds")))


@pytest.fixture
def benchmark(request):
    return request.config.getoption("--benchmark")


@pytest.fixture
def path():
    """How blocks travel. See `Cluster`."""
    return "trees"


@pytest.fixture
def make_cluster(request, path):
    """Makes the test's cluster. Its record and logs are left in target/audit/."""
    if not os.environ.get("AUDIT_NAMESPACE"):
        pytest.skip("needs a network namespace of its own: use tests/audit/run")
    clusters = request.node.stash[_CLUSTERS] = []

    def make(*arguments, kind=Cluster, **options):
        if path != "trees":
            options["path"] = path
        clusters.append(kind(*arguments, **options))
        return clusters[-1]

    yield make
    for cluster in clusters:
        cluster.remove(REPOSITORY / "target/audit" / request.node.name)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    clusters = item.stash.get(_CLUSTERS, [])
    try:
        yield
        for cluster in clusters:
            cluster.settle()
    except Exception as failure:
        # A test that gave up waiting may have done so because a promise was broken.
        for cluster in clusters:
            for rule, text in safety.violations(cluster.record)[:20]:
                failure.add_note(f"{rule}: {text}")
        raise
    finally:
        # The verdict comes only once the nodes have stopped, and then they can say no more.
        diagnoses = [each(cluster.nodes, Node.diagnosis) for cluster in clusters]
        item.stash[_DIAGNOSES] = list(itertools.chain(*diagnoses))
        for cluster in clusters:
            cluster.stop()
    for cluster in clusters:
        figures = timing.figures(cluster.record)
        item.user_properties += [("figure", str(figure)) for figure in figures]
        item.user_properties += [("entries", len(cluster.record))]
        wrong = [f"{rule}: {text}" for rule, text in liveness.verdict(cluster.record)]
        if item.config.getoption("--benchmark"):
            wrong += [str(figure) for figure in figures if not figure.kept]
        if wrong:
            pytest.fail("\n".join([f"{len(wrong)} violations", *wrong[:20]]), pytrace=False)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    """Shows the nodes that a failure names, or else the first few."""
    report = yield
    if report.when == "call" and report.failed and (diagnoses := item.stash.get(_DIAGNOSES, [])):
        names = tuple(f"{name}," for name in re.findall(r"node \d+", report.longreprtext))
        shown = [text for text in diagnoses if text.startswith(names)] or diagnoses
        report.sections.append(("the nodes at the end", "\n".join(shown[:4])))
    return report


def pytest_terminal_summary(terminalreporter, config):
    # The timings of the tests that passed would push a failure out of the end of a log.
    reports = terminalreporter.getreports("failed") or terminalreporter.getreports("passed")
    reports = sorted((r for r in reports if r.user_properties), key=lambda report: report.nodeid)
    if not reports:
        return
    asserted = "asserted" if config.getoption("--benchmark") else "asserted only in the trials"
    terminalreporter.section(f"timings, {asserted}")
    entries = 0
    for report in reports:
        terminalreporter.line(report.head_line)
        for kind, value in report.user_properties:
            if kind == "figure":
                terminalreporter.line(f"    {value}")
            else:
                entries += value
    terminalreporter.line(f"{entries} recorded calls, events and faults were checked")
