# 736. A flood of recorded datagrams passes the filter (open)

The threat model listed it. Only a false MAC counts toward a flood, and the filter lets every true one wait for room in the queue.

`tests/bugs/record/recorded_flood.py` shows it on a real node, and is expected to fail.

[This patch](../unmerged/recorded-flood.patch) makes the script pass, and has its own account of what was tried and what it leaves. It was ready too late for a full run of the tests.
