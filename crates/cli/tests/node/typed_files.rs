//! Slips in files that people type. Each is understood, or refused with its cause.

use crate::devnet::Devnet;

#[test]
fn a_path_that_only_a_shell_would_understand_is_refused() {
    for path in ["~/data", "$HOME/data", "/home/${USER}/data"] {
        let net = Devnet::init(1, 0);
        net.edit("node-0/node.toml", "\"data\"", &format!("\"{path}\""));
        net.at(0, "format").says(2, "write the whole path");
    }
}

#[test]
fn a_genesis_in_seconds_is_refused() {
    let net = Devnet::init(1, 0);
    net.edit("validators.toml", "genesis_unix_ms = ", "genesis_unix_ms = 1799395200 # ");
    net.at(0, "format").says(2, "it must be in milliseconds");
}
