# The searches that take too long for every change, and the checks that can fail without a change.
name: nightly

on:
  schedule:
    - cron: "17 3 * * *"
  workflow_dispatch:

permissions:
  contents: read

jobs:
  seeds:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      - run: just seeds
      - run: just explore
      - run: just explore-nodes

  fuzz:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
        with:
          toolchain: nightly
      - run: cargo install --locked cargo-fuzz
      - run: just fuzz 1200
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: fuzz-artifacts
          path: fuzz/artifacts

  breakages:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      # Ubuntu forbids unprivileged user namespaces, and the audit would skip itself without them.
      - run: sudo sysctl kernel.apparmor_restrict_unprivileged_userns=0
      - run: just install-tools audit
      - run: just breakages

  package:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      - run: just package --verify

  advisories:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      - run: just advisories

  # No version is pinned, so an embedder may get newer dependencies than Cargo.lock names. This job
  # notices if a new release of a coder or of blake3 stops building, or changes the golden vectors.
  newest-dependencies:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
        with:
          toolchain: stable
      - run: cargo update
      - run: just weight test
