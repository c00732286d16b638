//! `kestrel node`.

use std::path::PathBuf;
use std::process::ExitCode;

use kestrel_api::server::Signals;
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
    // A start has no client to tell and has confirmed nothing, so it is safe to end anywhere.
    let mut signals = Signals::catch()?;
    let file = signals.exit_during(|| NodeFile::read(&args.config))?;
    let (config, api) = signals.exit_during(|| anyhow::Ok((file.node()?, file.api()?)))?;
    let cluster = config.cluster.id();
    file.log.around(|| {
        let node = signals.exit_during(|| Node::start(config))?;
        let version = env!("CARGO_PKG_VERSION");
        // The node signs nothing until its API is served.
        if let Some(key_file) = file.own_signing_key_file() {
            signals.exit_during(|| note_use_in_node(key_file, node.key(), cluster))?;
        }
        tracing::info!(version, key = %node.key(), udp = %node.address(), "started");
        signals.serve(node, &api)?;
        Ok(ExitCode::SUCCESS)
    })
}
