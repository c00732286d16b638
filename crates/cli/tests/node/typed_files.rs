//! Slips in files that people type. Each is understood, or refused with its cause.

use crate::devnet::*;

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

#[tokio::test]
async fn nodes_run_from_files_with_host_names_large_stakes_units_and_the_marks_of_windows() {
    let net = Devnet::init(2, 0);
    net.edit("validators.toml", "stake = 1000", "stake = 32000000000000000000");
    net.edit("validators.toml", "key = \"", "key = \"0x");
    net.edit("validators.toml", "max_block_bytes = 8000000", "max_block_bytes = \"8MB\"");
    let more = format!("bind = 'localhost:{}'\ncache_bytes = '16MiB'\ndata_dir", net.port);
    net.edit("node-0/node.toml", "data_dir", &more);
    net.write("node-0/node.key", format!("0x{}", net.text("node-0/node.key")));
    for name in ["validators.toml", "node-0/node.toml", "node-0/node.key", "node-0/api.token"] {
        let text = net.text(name).replace("127.0.0.1", "localhost").replace('\n', "\r\n");
        net.write(name, format!("\u{feff}{text}"));
    }
    let (net, clients) = net.launch().await;
    let block = publish(&clients[0], None, b"typed").await;
    assert_eq!(read(&clients[1], block).await, b"typed");
    net.at(0, "status").ok();
    assert!(net.run("plan validators.toml").mentions("2 validators"));
}

#[test]
fn a_value_or_an_encoding_that_cannot_be_used_is_named() {
    let net = Devnet::init(1, 0);
    let (clean, address) = (net.text("validators.toml"), format!("127.0.0.1:{}", net.port));
    for (old, new, cause) in [
        (&*address, "localhost", "`localhost`: write HOST:PORT"),
        ("stake = 1000", "stake = '1,000'", "`1,000` is not a stake"),
        ("= 8000000", "= '8 megs'", "`8 megs` is not a size"),
    ] {
        net.write("validators.toml", clean.replace(old, new));
        net.at(0, "format").says(2, cause);
    }
    let utf16 = Vec::from_iter("\u{feff}a = 1".encode_utf16().flat_map(u16::to_le_bytes));
    for name in ["validators.toml", "node-0/node.toml"] {
        net.write(name, &utf16);
        net.at(0, "format").says(2, &format!("{name}: this is not text in UTF-8"));
    }
}

#[test]
fn an_empty_path_is_not_taken_for_the_folder_of_the_config() {
    let net = Devnet::init(1, 0);
    net.edit("node-0/node.toml", "\"data\"", "\"\"");
    net.at(0, "format").says(2, "a path is empty");
}
