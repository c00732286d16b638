#!/usr/bin/env bash
# Builds every contestant, and compares them. `--help` lists the options.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

# The lock file pins the peers. It is not enforced, so that it can follow Kestrel's own dependencies.
cargo build --release --manifest-path "$here/Cargo.toml" --target-dir "$here/target"
exec python3 "$here/compare.py" "$@"
