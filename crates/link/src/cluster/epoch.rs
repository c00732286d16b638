//! One validator set: who is in it, with what stake, and who leads each slot.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use kestrel_shred::{ClusterId, Lane, PublicKey, Slot};

use crate::cluster::digests;
pub use crate::cluster::leaders::seed;
use crate::cluster::leaders::{Draw, Rota};
pub use crate::cluster::spec::{BadEntry, EpochDigest, EpochSpec, Validator};
use crate::time::ms;
use crate::wire::feedback::LANDMARKS;

/// What a validator that declares no link is taken to be able to send, in Mbit/s. It paces itself to
/// this rate, so its relay duty must fit this rate too.
pub const UNDECLARED_LINK_MBIT: u32 = 10_000;

/// A validator's position in the validator file. A validator that joins later gets the lowest index
/// that is free, which may be that of one that left long ago.
///
/// The index is never sent or signed, so nodes need not agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ValidatorIndex(pub u32);

impl ValidatorIndex {
    /// The index as a `usize`, for indexing a table.
    pub fn get(self) -> usize {
        self.0 as usize
    }
}

/// A member of an epoch.
#[derive(Clone, Copy, Debug)]
pub struct Member {
    /// The member's validator index.
    pub index: ValidatorIndex,
    /// Its stake in this epoch.
    pub stake: u64,
    /// Its link's capacity in Mbit/s; 0 if it is not limited.
    pub link_mbit: u32,
    /// Where it receives UDP in this epoch.
    pub address: SocketAddr,
    /// Whether it [books its slots](Validator::books_slots) in this epoch.
    pub books_slots: bool,
}

/// A checked validator set. A member's *rank* is its position when members are sorted by falling
/// stake, and then by rising key.
#[derive(Clone, Debug)]
pub struct Epoch {
    spec: EpochSpec,
    max_block_bytes: usize,
    slot_len: Duration,
    short_digest: u64,
    members: Vec<Member>,
    /// By rank: the transport keys of the members that list one.
    transport_keys: BTreeMap<usize, PublicKey>,
    /// How many of them have stake.
    staked_count: usize,
    /// The rank of each member, by validator index.
    ranks: Vec<Option<u32>>,
    /// By rank: the stake of this member and all before it.
    stake_so_far: Vec<u128>,
    rota: Rota,
    /// The leaders in their order, if they are listed.
    leaders: Vec<ValidatorIndex>,
    draw: Draw,
    landmarks: Vec<ValidatorIndex>,
    /// In Mbit/s, with `u32::MAX` for a link that is not limited.
    common_link: u32,
    fastest_credible_link: u32,
    /// This one is 0 if any member declares no link.
    slowest_link: u32,
}

impl Epoch {
    /// `spec` must have been checked, and `index_of` must know all its keys. The usual values are the
    /// validator file's.
    pub(super) fn new(
        spec: EpochSpec,
        (usual_block_bytes, usual_slot_ms): (usize, u32),
        rota: Rota,
        index_of: impl Fn(&PublicKey) -> ValidatorIndex,
    ) -> Self {
        let mut ranked = Vec::from_iter(spec.entries());
        ranked.sort_by_key(|validator| (std::cmp::Reverse(validator.stake), validator.key));
        let max_block_bytes = spec.max_block_bytes.unwrap_or(usual_block_bytes);
        let leaders = rota.list(&spec);
        let short_digest =
            digests::of_epoch(max_block_bytes, &ranked, &leaders, &spec.later_fields());
        let listed = ranked.iter().enumerate();
        let transport_keys =
            listed.filter_map(|(rank, it)| Some((rank, it.transport_key?))).collect();
        let members: Vec<_> = (ranked.into_iter())
            .map(|&Validator { key, stake, address, link_mbit, books_slots, .. }| Member {
                index: index_of(&key),
                stake,
                link_mbit,
                address,
                books_slots,
            })
            .collect();
        let mut ranks = vec![None; members.iter().map(|m| m.index.get() + 1).max().unwrap_or(0)];
        for (rank, member) in members.iter().enumerate() {
            ranks[member.index.get()] = Some(rank as u32);
        }
        let stake_so_far = members.iter().scan(0, |sum, member| {
            *sum += u128::from(member.stake);
            Some(*sum)
        });
        let stake_so_far = Vec::from_iter(stake_so_far);
        let staked_count = members.partition_point(|member| member.stake > 0);
        assert!(members.first().is_some_and(|member| member.stake > 0), "the epoch has no stake");
        let leaders = leaders.iter().map(index_of).collect();
        let (common_link, fastest_credible_link) = typical_links(&members);
        let slowest_link = members.iter().map(|it| it.link_mbit).min().unwrap_or(0);
        let landmarks = Vec::new();
        let epoch = Self {
            max_block_bytes,
            slot_len: ms(spec.slot_ms.unwrap_or(usual_slot_ms).into()),
            short_digest,
            spec,
            staked_count,
            rota,
            draw: Draw::new(rota, &stake_so_far[..staked_count]),
            members,
            transport_keys,
            ranks,
            stake_so_far,
            leaders,
            landmarks,
            common_link,
            fastest_credible_link,
            slowest_link,
        };
        Self { landmarks: epoch.draw_landmarks(), ..epoch }
    }

    /// How long each of its slots lasts.
    pub fn slot_len(&self) -> Duration {
        self.slot_len
    }

    pub(super) fn extend_to(&mut self, last_slot: Slot) {
        self.spec.last_slot = last_slot;
    }

    /// Half are drawn by stake, so that cheap keys cannot be all of them. The others are drawn
    /// equally, which spreads them further over the world.
    fn draw_landmarks(&self) -> Vec<ValidatorIndex> {
        let (staked, mut landmarks) = (self.staked(), Vec::new());
        for number in 0..8 * LANDMARKS as u64 {
            let draw = seed("kestrel turbine v2 landmarks", ClusterId([0; 32]), Slot(number));
            let equally = staked[(draw % staked.len() as u128) as usize].index;
            let drawn = if number % 2 == 0 { self.by_stake(draw) } else { equally };
            if landmarks.len() < LANDMARKS && !landmarks.contains(&drawn) {
                landmarks.push(drawn);
            }
        }
        landmarks
    }

    /// The members from which all others measure their [`Position`](crate::wire::feedback::Position).
    pub fn landmarks(&self) -> &[ValidatorIndex] {
        &self.landmarks
    }

    /// The stake of all members.
    pub fn total_stake(&self) -> u128 {
        self.stake_so_far[self.members.len() - 1]
    }

    /// The share of the say that the member of this rank has in a leader's decisions: the mean of
    /// its share of the stake and its share of the keys. So neither a few rich keys nor many cheap
    /// ones have a majority, and those without stake have no say.
    pub fn voice(&self, rank: usize) -> f64 {
        match self.members[rank].stake {
            0 => 0.0,
            stake => {
                (stake as f64 / self.total_stake() as f64 + 1.0 / self.staked_count as f64) / 2.0
            }
        }
    }

    /// The voice of all the members whose ranks `picked` picks.
    pub fn voice_of(&self, picked: impl Fn(usize) -> bool) -> f64 {
        (0..self.staked_count).filter(|&rank| picked(rank)).map(|rank| self.voice(rank)).sum()
    }

    /// Whether that voice is at least `wanted`. It asks about no more members than it must, the heaviest first.
    pub fn has_voice_of(&self, wanted: f64, picked: impl Fn(usize) -> bool) -> bool {
        let mut voice = 0.0;
        (0..self.staked_count).filter(|&rank| picked(rank)).any(|rank| {
            voice += self.voice(rank);
            voice >= wanted
        })
    }

    /// The median by voice of a value that some members, given by rank, have.
    pub fn median<T: Ord + Copy>(&self, value: impl Fn(usize) -> Option<T>) -> Option<T> {
        let weight = |rank| (self.voice(rank) * u32::MAX as f64) as u64;
        weighted_quantile(
            (0..self.staked_count).filter_map(|rank| Some((value(rank)?, weight(rank)))),
            2,
        )
    }

    /// The link that an ordinary validator declares, in Mbit/s; `None` if it is not limited.
    pub fn common_link_mbit(&self) -> Option<u32> {
        Some(self.common_link).filter(|&mbit| mbit < u32::MAX)
    }

    /// The link that every member declares at least, in Mbit/s; 0 if any declares none.
    pub fn slowest_link_mbit(&self) -> u32 {
        self.slowest_link
    }

    /// The link that `member` declares, as far as it is believed; `None` if it is not limited.
    pub fn credible_link(&self, member: &Member) -> Option<u32> {
        Some(declared_link(member).min(self.fastest_credible_link)).filter(|&mbit| mbit < u32::MAX)
    }

    /// The size of the largest block of its slots, in bytes.
    pub fn max_block_bytes(&self) -> usize {
        self.max_block_bytes
    }

    /// The digest by which peers compare their epochs.
    pub fn short_digest(&self) -> u64 {
        self.short_digest
    }

    /// The set as it was given.
    pub fn spec(&self) -> &EpochSpec {
        &self.spec
    }

    /// The members, by rank.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// The members that have stake, by rank.
    pub fn staked(&self) -> &[Member] {
        &self.members[..self.staked_count]
    }

    /// The rank of `validator`, if it is a member.
    pub fn rank(&self, validator: ValidatorIndex) -> Option<usize> {
        self.ranks.get(validator.get())?.map(|rank| rank as usize)
    }

    /// The entry of `validator`, if it is a member.
    pub fn member(&self, validator: ValidatorIndex) -> Option<&Member> {
        Some(&self.members[self.rank(validator)?])
    }

    /// Whether `validator` is a member that [books its slots](Validator::books_slots).
    pub fn books(&self, validator: ValidatorIndex) -> bool {
        self.member(validator).is_some_and(|it| it.books_slots)
    }

    /// The transport key of `validator`, whose key is `key`, if it is a member.
    pub fn transport_key(&self, validator: ValidatorIndex, key: PublicKey) -> Option<PublicKey> {
        Some(self.transport_keys.get(&self.rank(validator)?).copied().unwrap_or(key))
    }

    /// The member that a uniformly random `draw` picks, with a chance in proportion to its stake.
    pub fn by_stake(&self, draw: u128) -> ValidatorIndex {
        let point = draw % self.total_stake();
        self.members[self.stake_so_far.partition_point(|&sum| sum <= point)].index
    }

    /// Whether its leaders come from a list, and are neither drawn nor named.
    pub(super) fn has_list(&self) -> bool {
        !self.leaders.is_empty()
    }

    /// Whether it has enough leaders for `lane` to have one.
    pub(super) fn leads(&self, lane: Lane) -> bool {
        usize::from(lane.0) < if self.has_list() { self.leaders.len() } else { self.staked_count }
    }

    /// No more lanes than this have a leader.
    pub(super) fn most_led_lanes(&self) -> usize {
        if self.has_list() { self.leaders.len() } else { self.staked_count }
    }

    /// The leader of `lane` in `slot`; `None` if the epoch has too few leaders for that lane.
    pub(super) fn leader(
        &self,
        cluster: ClusterId,
        slot: Slot,
        lane: Lane,
    ) -> Option<ValidatorIndex> {
        if self.has_list() {
            let slots = slot.0.saturating_sub(self.spec.first_slot.0);
            return Some(self.leaders[self.rota.listed(self.leaders.len(), slots, lane)?]);
        }
        let stakes = &self.stake_so_far[..self.staked_count];
        Some(self.members[self.draw.leader(stakes, cluster, slot, lane)?].index)
    }
}

fn declared_link(member: &Member) -> u32 {
    if member.link_mbit == 0 { u32::MAX } else { member.link_mbit }
}

/// The common link, and the fastest that is believed.
///
/// The common link is the median by key, but no faster than the median by stake, and no slower than
/// the link of the slowest tenth of the stake. So neither many cheap keys nor a third of the stake
/// can set it by themselves. A faster link than the median by stake is believed only as far as a
/// third of the stake has one too, and never beyond twice that median.
fn typical_links(members: &[Member]) -> (u32, u32) {
    let staked = members.iter().filter(|member| member.stake > 0);
    let quantile = |weight: fn(&Member) -> u64, parts| {
        let links = staked.clone().map(|member| (declared_link(member), weight(member)));
        weighted_quantile(links, parts).expect("an epoch has stake")
    };
    let (by_key, by_stake) = (quantile(|_| 1, 2), quantile(|member| member.stake, 2));
    let fastest_first = staked.clone().map(|member| (Reverse(declared_link(member)), member.stake));
    let Reverse(of_a_third) = weighted_quantile(fastest_first, 3).expect("an epoch has stake");
    let common = by_key.clamp(quantile(|member| member.stake, 10), by_stake);
    (common, of_a_third.min(by_stake.saturating_mul(2)))
}

/// The least value that, with all lower ones, has one in `parts` of the weight.
pub fn weighted_quantile<T: Ord + Copy>(
    weighted: impl Iterator<Item = (T, u64)>,
    parts: u128,
) -> Option<T> {
    let mut weighted = Vec::from_iter(weighted);
    let sum = |some: &[(T, u64)]| some.iter().map(|&(_, weight)| u128::from(weight)).sum::<u128>();
    let (total, mut so_far, mut rest) = (sum(&weighted), 0, &mut weighted[..]);
    // Halving takes linear time, where a sort would not.
    while let half @ 1.. = rest.len() / 2 {
        rest.select_nth_unstable_by_key(half, |&(value, _)| value);
        let (lower, upper) = rest.split_at_mut(half);
        let with_lower = so_far + sum(lower);
        (so_far, rest) =
            if parts * with_lower >= total { (so_far, lower) } else { (with_lower, upper) };
    }
    rest.first().map(|&(value, _)| value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_weighted_quantile_is_the_least_value_that_has_its_part_of_the_weight() {
        let mut rng = fastrand::Rng::with_seed(1);
        for len in (0..40).cycle().take(2000) {
            let all = Vec::from_iter((0..len).map(|_| (rng.u8(..12), rng.u64(..4))));
            let up_to = |most| all.iter().filter(|it| it.0 <= most).map(|it| it.1).sum::<u64>();
            let parts = rng.u64(1..9);
            let enough =
                all.iter().map(|it| it.0).filter(|&it| parts * up_to(it) >= up_to(u8::MAX));
            assert_eq!(weighted_quantile(all.iter().copied(), parts.into()), enough.min());
        }
    }
}
