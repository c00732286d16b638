#!/usr/bin/env bash
# Builds both sides, and measures them by turns. `--help` lists the options.
set -euo pipefail
peers=$(cd "$(dirname "$0")" && pwd)
export CARGO_TARGET_DIR=$peers/target CARGO_PROFILE_RELEASE_DEBUG=false

cp "$peers/../Cargo.lock" "$peers/compare/"
cargo build --release --locked --manifest-path "$peers/Cargo.toml"
cargo build --release --locked --manifest-path "$peers/../Cargo.toml" --bin kestrel
cargo build --release --manifest-path "$peers/compare/Cargo.toml"

# Each played validator has a socket.
ulimit -n "$(ulimit -Hn)"
built=$CARGO_TARGET_DIR/release
exec "$built/peer-compare" --agave "$built/peer-agave" --kestrel "$built/kestrel" "$@"
