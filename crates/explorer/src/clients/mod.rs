//! Those who call the nodes and send them packets.
//!
//! [`consensus`] decides the slots and the finalized chain. Each node has an [`engine`] that tells
//! it of those, late and with gaps, and that makes [`stray_calls`] besides. The [`rogue`] is a
//! validator that cheats. Every call goes through a [`client::Client`], which has the model check it.

pub mod client;
pub mod consensus;
pub mod engine;
pub mod proposals;
pub mod rogue;
pub mod roots;
pub mod stray_calls;
mod wrong_lanes;

/// Starts all who call a process that has just started.
pub fn start(client: &client::Client) {
    client.spawn(async |client| engine::subscribe(&client).await);
    client.in_each_lane().for_each(|it| it.spawn(async |it| stray_calls::run(&it).await));
    client.spawn(engine::run);
}
