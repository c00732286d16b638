//! The *launch*: the one time at which a node may be ready on no evidence, since there is nothing to catch up with.
//!
//! Only a node's very first process takes part in it, and only if its clock is close to genesis. That clock may be
//! wrong. So whatever a node has come by near genesis counts only while the clock, as it is set now, bears that out.

use std::time::Duration;

use crate::io::env::Env;
use crate::time::{Time, ms};

/// The launch lasts this long on either side of genesis. A time that is earlier still more likely comes from a
/// clock that was reset.
const LAUNCH_WINDOW: Duration = ms(120_000);

/// Whether the clock shows the launch.
pub(super) fn is_running(env: &Env) -> bool {
    let genesis = env.schedule().genesis();
    (genesis - LAUNCH_WINDOW..genesis + LAUNCH_WINDOW).contains(&env.now)
}

/// Whether a node has reached some state since its start, and on what that rests.
#[derive(Clone, Copy)]
pub(super) enum Reached {
    Never,
    /// At this time, when the clock showed the launch. Peers that vouched then may have had the same wrong clock.
    AtLaunch(Time),
    /// Outside the launch, or with the client's word.
    Firmly,
}

impl Reached {
    pub(super) fn counts(self, env: &Env) -> bool {
        // A node that starts early is ready at the launch's very edge, and a small step must not take that back.
        let genesis = env.schedule().genesis();
        let launch = genesis - 2 * LAUNCH_WINDOW..genesis + LAUNCH_WINDOW;
        match self {
            Self::Never => false,
            Self::AtLaunch(at) => launch.contains(&at),
            Self::Firmly => true,
        }
    }

    /// Notes that the node is in the state now.
    pub(super) fn note(&mut self, env: &Env, has_clients_word: bool) {
        if has_clients_word {
            *self = Self::Firmly;
        } else if !self.counts(env) {
            *self = if is_running(env) { Self::AtLaunch(env.now) } else { Self::Firmly };
        }
    }
}
