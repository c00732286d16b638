//! Telling systemd that the node has started, and whether it is ready and current.
//!
//! The unit counts as started once the API listens. It cannot wait for the node to be ready, because that takes
//! a call from the engine, whose own unit waits for this one.

use kestrel_node::{Error, Event, Transport};
use sd_notify::NotifyState;

/// Keeps the unit's status line up to date, until the node stops.
pub async fn report(node: Transport) {
    notify(NotifyState::Ready);
    // A subscription that is cut off for being slow is made again.
    while follow(&node).await != Err(Error::Stopped) {}
}

async fn follow(node: &Transport) -> Result<(), Error> {
    let mut changes = node.subscribe_to_health().await?;
    loop {
        let status = node.status().await?;
        notify(NotifyState::Status(&match (status.currency, status.readiness) {
            _ if status.disk_fault => "writes to the disk are failing".into(),
            (Ok(()), _) => "current".into(),
            (Err(why), Ok(())) => format!("ready, but not current: {why}"),
            (_, Err(why)) => format!("not ready: {why}"),
        }));
        // A current node may stop being ready for a moment in every slot.
        while matches!(changes.next().await?.event, Event::Ready | Event::NotReady(_))
            && status.currency.is_ok()
        {}
    }
}

/// Leaves a reload's outcome where the unit's `ExecReload` waits for it. A notification cannot fail a reload.
pub fn report_reload(is_taken: bool) {
    let dirs = std::env::var_os("RUNTIME_DIRECTORY");
    if let Some(dir) = dirs.and_then(|dirs| std::env::split_paths(&dirs).next())
        && let Err(error) =
            std::fs::write(dir.join("reload"), if is_taken { "taken\n" } else { "refused\n" })
    {
        tracing::warn!(%error, "cannot tell systemd how the reload went");
    }
}

fn notify(state: NotifyState) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!(%error, "cannot notify systemd");
    }
}
