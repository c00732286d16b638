# The everyday commands. Get `just` with `cargo install --locked just`, and run it to list them.
# Only `just install-tools` installs system packages.

set positional-arguments

export PATH := env("PATH") + ":" + justfile_directory() / "target/tools/bin"

[private]
default:
    @just --list --unsorted

# Run before each commit: formatting, clippy, and all but the long tests.
check: && test-quick
    cargo fmt --all --check
    cargo clippy --workspace --all-targets --locked -- -D warnings

# Run before each merge: every lint and test that needs no tool but cargo-nextest.
check-all: lint weight test test-docs

# Format the code.
fmt:
    cargo fmt --all

# Check formatting, clippy's lints and the API documentation.
lint:
    cargo fmt --all --check
    cargo clippy --workspace --all-targets --locked -- -D warnings
    cargo clippy --package kestrel-shred --package kestrel-node --all-targets --locked -- -D warnings
    RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked

# Check the Python with ruff and mypy.
lint-python:
    .ci/lint-python

# Run every test, with the fast coder and batched hashing. Arguments go to `cargo nextest run`.
test *args:
    cargo nextest run --workspace --locked --ignore-default-filter "$@"

# Run only the slowest tests, which a plain `cargo nextest run` leaves out.
test-slowest: (test "-E" "not default()")

# Run all but the tests that .config/long-tests.txt lists.
test-quick *args:
    @cargo nextest run --workspace --locked "$@" -- $(sed 's/^/--skip /' .config/long-tests.txt)

# Write that list anew, from the tests that took three seconds or more in the last `just test`.
list-long-tests:
    sed -nE 's/.*<testcase name="([^"]*)".* time="([0-9.]*)".*/\2 \1/p' target/nextest/default/junit.xml \
        | awk '$1 >= 3 { print $2 }' | LC_ALL=C sort -u >.config/long-tests.txt

# Run the coder's tests on an emulated ARM processor. Needs `just install-tools arm`.
test-arm *args:
    .ci/test-arm "$@"

# Run the examples in the API documentation and the README.
test-docs:
    cargo test --workspace --locked --doc

# Check that `kestrel-node` needs few packages, and that no version is pinned.
weight:
    .ci/weight

# Print the lines and constants of the protocol's crates. A change that adds constants should say why.
size *crates:
    @.ci/size "$@"

# Check that the command builds without the attackers, the simulator and the chart library.
operator-build:
    .ci/operator-build

# Check that each published crate can be packaged, with its README and licence. `--verify` also builds each.
package *args:
    .ci/package "$@"

# Run the twelve-node demonstration from the README.
demo:
    cargo run --release --locked -- cluster --scenario scenarios/demo.toml

# Run the micro-benchmarks.
bench:
    cargo bench --package kestrel-shred --package kestrel-protocol --bench shreds --bench receive --bench packet_thread --locked

# Simulate the cases of overload: `just overload capacity|grid|harmless [PATTERN]`. Needs Python. See `--help`.
overload *args:
    [ -n "${KESTREL:-}" ] || cargo build --release --locked --bin kestrel
    KESTREL=${KESTREL:-$PWD/target/release/kestrel} scenarios/overload/run "$@"

# Simulate random fault scenarios, and check the promises in each.
explore scenarios="1000":
    cargo run --release --locked -- sim --explore "$1"

# Run whole nodes under random calls and faults, and check every answer against a model.
explore-nodes seeds="2000" first="0":
    cargo run --release --locked -- explore --seeds "$1" --seed "$2"

# Run the protocol's tests on other random streams.
seeds count="20":
    for seed in $(seq "$1"); do echo "NET_SEED=$seed"; NET_SEED=$seed just test --test protocol --test broadcast || exit; done

# Audit real processes under faults. Needs nft, ip and Python. Arguments go to pytest.
audit *args:
    tests/audit/run "$@"

# The audit's heavy trials, which CI does not run: lanes and transports under faults, and kills of the store.
trials *args:
    tests/audit/run -n 2 -o 'python_files=trial_*.py' "$@"

# Run the scripts that show bugs on real processes. Needs root, cc and xfsprogs. `-k 704` picks one.
bugs *args:
    [ -n "${KESTREL:-}" ] || cargo build --release --locked --bin kestrel
    KESTREL=${KESTREL:-$PWD/target/release/kestrel} "$(.ci/python audit)" -B -m pytest tests/bugs "$@"

# Build a later release with one more frame, upgrade four nodes to it one by one, and turn the frame on by an epoch.
later-release:
    [ -n "${KESTREL:-}" ] || cargo build --release --locked --bin kestrel
    tests/later-release/run

# Run four nodes on one archive, with kills: half an hour by default. Needs Python. See `--help`.
history *args:
    tests/history/run "$@"

# The same for 20 s, against an S3 server that freezes for a while.
history-s3:
    tests/history/run --s3 --seconds 20 --limit-bytes 8000000 --kill-gap 4

# The same for 30 s, on a file system that is unmounted again and again. Needs user namespaces and cc.
history-unmount:
    tests/history/run --unmount --seconds 30 --slot-ms 100 --limit-bytes 8000000 --kill-gap 4

# Check the node against Python's grpcio, Prometheus, systemd and a browser.
ecosystem:
    .ci/ecosystem

# Run the ledger in examples/simplex: at full speed, through changes of its validators and disks, and under faults.
[working-directory('examples/simplex')]
simplex:
    cargo fmt --check
    cargo run --locked -- --seconds 3
    cargo run --locked -- --seconds 3 --changes
    cargo run --locked -- --seconds 2 --block-bytes 8000000 --loss 0.15 --faults

# Build and lint the chain in examples/chain. Needs npm.
[working-directory('examples/chain')]
build-chain:
    npm ci --no-audit --no-fund
    npm run build
    npm run lint

# Take that chain through its life on real nodes.
[working-directory('examples/chain')]
chain:
    KESTREL=${KESTREL:-$PWD/../../target/release/kestrel} npm test

# Check the dependencies' licences and sources. Needs cargo-deny.
licenses:
    cargo deny --locked check licenses bans sources

# Check the dependencies against the RustSec database. Needs cargo-deny and access to GitHub.
advisories:
    cargo deny --locked check advisories

# Fuzz: `just fuzz [SECONDS [TARGET...]]`. Needs a nightly toolchain and cargo-fuzz.
fuzz *args:
    fuzz/run "$@"

# Check the rules of bookings with Spin, in about ten minutes. Needs spin and cc. A pattern picks cases.
model-bookings *pattern:
    nice tests/models/booking/check.sh "$@"

# Break the node on purpose, and check that the tests notice: `just breakages [NAME...]`.
breakages *args:
    tests/breakages/run "$@"

# Install the outside tools: Debian packages system-wide (through sudo), Rust tools under target/.
install-tools *groups:
    .ci/install-tools "$@"
