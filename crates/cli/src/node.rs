//! `kestrel node`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use kestrel_api::server::Signals;
use kestrel_node::{Node, ScheduleKind, Slot, Transport, block_on};

use crate::Outcome;
use crate::client::sign::note_use_in_node;
use crate::config::NodeFile;
use crate::launch_note::LaunchNote;
use crate::reload::{Reloader, Settings};

/// Run one validator or follower, until SIGTERM or Ctrl-C.
///
/// SIGHUP reloads the feed policy, the upstreams, the token, the TLS certificate and the log level.
#[derive(clap::Args)]
pub struct Args {
    /// The node's config, as `kestrel init` writes it.
    #[arg(long, value_name = "FILE", env = "KESTREL_CONFIG")]
    config: PathBuf,
}

pub fn run(args: Args) -> Outcome {
    crate::allocator::tune_for_a_node(crate::allocator::needs_arenas(&args.config));
    // A start has no client to tell and has confirmed nothing, so it is safe to end anywhere.
    let mut signals = Signals::catch()?;
    let hangups = signals.catch_hangups()?;
    let file = signals.exit_during(|| NodeFile::read(&args.config))?;
    let (config, settings) = signals.exit_during(|| Settings::read(&file))?;
    let cluster = config.cluster.id();
    file.log.around(|log| {
        let node = signals.exit_during(|| match config.folder() {
            Ok(_) => Node::start(config).map(Transport::from),
            Err(_) => Transport::start(config),
        })?;
        let version = env!("CARGO_PKG_VERSION");
        // The node signs nothing until its API is served.
        if let Some(key_file) = file.own_signing_key_file() {
            signals.exit_during(|| note_use_in_node(key_file, node.key(), cluster))?;
        }
        tracing::info!(version, key = %node.key(), udp = %node.address(), "started");
        let note = LaunchNote::beside(&file.key_file, node.key(), cluster);
        signals.exit_during(|| block_on(launch(&node, &note)))?;
        signals.serve_with(node.clone(), &settings.api, async |credentials| {
            let (config, started_with) = (&*args.config, &settings);
            let reloader = Reloader { config, started_with, node: &node, credentials, log };
            tokio::join!(crate::systemd::report(node.clone()), reloader.run(hangups));
        })?;
        Ok(ExitCode::SUCCESS)
    })
}

/// Gives the floor that `kestrel init` has left for the first process, or says that one is needed.
async fn launch(node: &Transport, note: &LaunchNote) -> Result<()> {
    let advice = || format!("cannot use up {}; remove it", note.path().display());
    let is_new_key = note.is_of_this_boot();
    let (is_launch, status) = (note.take().with_context(advice)?, node.status().await?);
    // An engine that opens the slots gives the floor itself.
    if is_launch && is_new_key && status.schedule == ScheduleKind::Clock {
        node.allow_signing_from(Slot(0)).await?;
    } else if status.stake > 0 {
        tracing::info!(
            "this node leads once it has a floor, from AllowSigningFrom or `kestrel allow-signing`"
        );
    }
    Ok(())
}
