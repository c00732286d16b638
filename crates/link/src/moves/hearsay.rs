//! What a follower is told of the members that have moved (M8).
//!
//! A spare takes no notices while it stands by. Without this it would find nobody after its takeover, if all the others
//! had moved meanwhile. An upstream's word proves nothing, so it only adds an address to which notices go.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::cluster::epoch::ValidatorIndex;

/// One member that answers is enough, since it tells of the others (M3). This also bounds the notices that a false
/// upstream can draw to strangers.
const MOST_ENTRIES: usize = 8;

/// The latest word of each of a few members, oldest first.
#[derive(Default)]
pub(super) struct Hearsay(VecDeque<(ValidatorIndex, SocketAddr)>);

impl Hearsay {
    pub(super) fn note(&mut self, member: ValidatorIndex, address: SocketAddr) {
        self.0.retain(|it| it.0 != member);
        if self.0.len() == MOST_ENTRIES {
            self.0.pop_front();
        }
        self.0.push_back((member, address));
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (ValidatorIndex, SocketAddr)> + Clone {
        self.0.iter().copied()
    }

    pub(super) fn address_of(&self, member: ValidatorIndex) -> Option<SocketAddr> {
        self.iter().find(|it| it.0 == member).map(|it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_word_of_a_few_members_is_kept() {
        let (mut hearsay, at) =
            (Hearsay::default(), |port| SocketAddr::from(([127, 0, 0, 1], port)));
        (0..100).for_each(|it| hearsay.note(ValidatorIndex(it), at(1)));
        hearsay.note(ValidatorIndex(95), at(2));
        assert_eq!(hearsay.iter().count(), MOST_ENTRIES);
        let told = [0, 95, 99].map(|it| hearsay.address_of(ValidatorIndex(it)));
        assert_eq!(told, [None, Some(at(2)), Some(at(1))]);
    }
}
