//! Making up for what the first wave loses, by partners and an echo. `docs/partners.md` has the rules.
//!
//! A node tells a few *partners* what it still lacks, and they push it what they have had for long enough. That
//! mends bad luck and local failures. A failure near the leader strikes everyone, so two small *panels* send the
//! leader the same status as an *echo*, and the leader sends everyone more when they are short or silent.
//!
//! | module | its part |
//! | --- | --- |
//! | [`circle`] | the peers that may be partners, and the choice among them |
//! | [`statuses`] | saying what this node lacks |
//! | [`age`] | telling how long a status has waited in queues |
//! | [`pushes`] | sending others what they lack |
//! | [`blind`] | dividing a set among those who push to a silent member |
//! | [`echo`] | who is on a leader's panels, and what the leader concludes from them |

mod age;
mod blind;
mod circle;
pub(crate) mod echo;
mod pushes;
mod statuses;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::time::Time;
use kestrel_link::wire::nonce::Nonce;
use kestrel_link::wire::status::Status;
use kestrel_plane::Pushed;

use self::circle::Circle;
use self::pushes::Pushes;
use self::statuses::Statuses;
pub(crate) use self::statuses::need;

#[derive(Default)]
pub struct Partners {
    pub circle: Circle,
    pub statuses: Statuses,
    pub pushes: Pushes,
}

impl Partners {
    /// Takes the status of a peer, and returns whether that peer is a ward. A mere echo allows no pushes.
    pub fn handle_status(
        &mut self,
        env: &Env,
        rng: &mut fastrand::Rng,
        from: ValidatorIndex,
        status: &Status,
    ) -> bool {
        let Some(is_ward) = self.circle.note_status(env.now, from, status) else { return false };
        self.statuses.note_status(env.now, status);
        if !is_ward {
            return false;
        }
        self.pushes.handle_status(env, rng, from, (status, self.circle.age_of_status(from)));
        true
    }

    /// Takes the genuine answer to one of the circle's probes.
    pub fn note_answer(&mut self, now: Time, from: ValidatorIndex, nonce: Nonce) {
        if self.circle.note_answer(now, from, nonce) {
            // What it was pushed while it was down has been lost, or withheld (T4).
            self.pushes.forget_peer(from);
        }
    }

    /// Notes what this node has been pushed.
    pub fn note_pushes(&mut self, now: Time, Pushed { bytes, helpers }: Pushed) {
        helpers.into_iter().for_each(|from| self.circle.note_push(now, from));
        self.statuses.note_pushes(bytes);
    }

    pub fn forget_peer(&mut self, peer: ValidatorIndex) {
        self.circle.forget_peer(peer);
        self.pushes.forget_peer(peer);
    }
}
