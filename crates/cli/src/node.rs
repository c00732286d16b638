//! `kestrel node`.

use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_node::Node;

use crate::Outcome;
use crate::client::sign::note_use_in_node;
use crate::config::NodeFile;

/// Run one validator or follower, until SIGTERM or Ctrl-C.
#[derive(clap::Args)]
pub struct Args {
    /// The node's config, as `kestrel init` writes it.
    #[arg(long, value_name = "FILE", env = "KESTREL_CONFIG")]
    config: PathBuf,
}

pub fn run(args: Args) -> Outcome {
    crate::allocator::tune_for_a_node();
    let file = NodeFile::read(&args.config)?;
    let (config, api) = (file.node()?, file.api()?);
    let cluster = config.cluster.id();
    file.log.around(|| {
        let (node, version) = (Node::start(config)?, env!("CARGO_PKG_VERSION"));
        // The node signs nothing until its API is served.
        if let Some(key_file) = file.own_signing_key_file() {
            note_use_in_node(key_file, node.key(), cluster)?;
        }
        tracing::info!(version, key = %node.key(), udp = %node.address(), "started");
        kestrel_api::server::run(node, &api)?;
        Ok(ExitCode::SUCCESS)
    })
}
