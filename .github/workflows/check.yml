# What every change must pass. Each step is a task of the Justfile, so it can be run by hand too.
name: check

on:
  pull_request:
  push:
    branches: [main]

permissions:
  contents: read

jobs:
  lint:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      - run: just lint lint-python weight operator-build package

  dependencies:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      - run: just licenses advisories

  test:
    runs-on: ubuntu-24.04
    strategy:
      fail-fast: false
      matrix:
        toolchain: ["1.95", stable]
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
        with:
          toolchain: ${{ matrix.toolchain }}
      - run: just test test-docs

  # The protocol's tests must not pass by luck. The nightly workflow tries more seeds.
  seeds:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      - run: just seeds 4

  # The library's portable sockets, and the coder and hasher on ARM. `kestrel-testnet` needs Linux.
  macos:
    runs-on: macos-latest
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      - run: cargo nextest run --locked --package=kestrel-{shred,link,plane,broadcast,ledger,follow,protocol,store,node}

  audit:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      # Ubuntu forbids unprivileged user namespaces, and the audit would skip itself without them.
      - run: sudo sysctl kernel.apparmor_restrict_unprivileged_userns=0
      - run: just install-tools audit
      - run: just audit
      - run: just history-unmount

  simplex:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      - run: just simplex

  # In a Debian container, because Ubuntu ships Chromium only as a snap.
  ecosystem:
    runs-on: ubuntu-24.04
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - uses: ./.github/actions/setup
      - run: just install-tools ecosystem
      - run: just ecosystem history-s3
