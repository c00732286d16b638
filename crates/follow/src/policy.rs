//! The operator's choice of followers.

use kestrel_shred::PublicKey;

/// Whom a node feeds. The default is nobody.
///
/// Followers are named by their transport keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FeedPolicy {
    /// The followers that are always fed. They displace others if need be.
    ///
    /// Feeds bring blocks to nodes that no epoch lists: 300 followers had 99.7% or more of their
    /// blocks within 1 s. Nobody is fed by default because each feed of full blocks takes 260
    /// Mbit/s. List the followers that you trust and have the link for. See `journal/followers.md`.
    pub keys: Vec<PublicKey>,
    /// Any other follower is fed while the node has fewer feeds than this in all.
    ///
    /// This lets followers join without being listed; its gain over a list was not measured. It is
    /// 0 because keys are free, so one attacker can take every open place. Raise it on a follower
    /// that serves the public, rather than on a validator. See `journal/followers.md`.
    pub anyone_up_to: usize,
}
