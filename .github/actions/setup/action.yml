name: Set up
description: Installs Rust and just, and restores the build cache.
inputs:
  toolchain:
    description: The Rust toolchain. The default is `rust-version` in Cargo.toml, the oldest that we support.
    default: "1.95"
runs:
  using: composite
  steps:
    - uses: dtolnay/rust-toolchain@master
      with:
        toolchain: ${{ inputs.toolchain }}
        components: clippy, rustfmt
    - uses: Swatinem/rust-cache@v2
    - uses: taiki-e/install-action@v2
      with:
        tool: just,cargo-deny,cargo-nextest
