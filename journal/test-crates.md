# How the test code is divided

**The problem.** One crate, `lab`, held the scenarios, the attackers, the checker, the simulator, the launcher, the
benchmark and the planner: 12,000 lines, in which `plan` and `record` imported each other, and so did `check` and `report`.
The `kestrel` program that operators deploy linked all of it, with a 1.1 MB copy of ECharts.

**The choice.** There are now six crates: `scenario`, `adversary`, `check`, `sim`, `testnet` and `sizing`. The command's
default feature, `lab`, brings in the four that only tests need, and `just operator-build` checks a build without it.

- The attackers have a crate of their own, and are not a part of `scenario`. `kestrel plan` is an operator's tool, and it
  needs `scenario` for its made-up stakes, so it would have pulled them into an operator's build. A feature on `scenario`
  would have worked too, but Cargo unifies features, so nothing could have shown that they were really left out.
- The mapping from a node's events to the record is a macro. The simulator sees the protocol's `Event`, and the launcher sees
  the gRPC client's, which has the same variants. A function would have needed a conversion between the two, which is the
  same list again, or a dependency of the simulator on gRPC.
- What was called the plan is now the script, because `kestrel plan` is something else. The record's `plan` key and the
  labels that seed the random streams keep their old names, so old records still read and old seeds give the same runs.

**The check.** Before and after the moves, renames and rewording, `kestrel sim` wrote byte-identical records and JSON reports
for 14 runs, 464,826 lines of record in all. They were six of the files in `scenarios/` at 30 and 80 nodes on two seeds, one
more at 80 nodes, and a scenario with epochs, usurpers and a wrong clock. `kestrel plan --nodes 100 --json` was identical too.
