//! A relay map: the leader's choice of zones, relays and heads for one wave of its block.
//!
//! Every tree of a wave follows from the wave's map and the slot's seed. A map is signed apart from
//! the block, so sending a set again under another map is no equivocation. It only says who *may*
//! relay. How much each of them does follows from stake and links (`tree::duty`).

use bytes::{Buf, BufMut, Bytes};
use kestrel_shred::{BadSignature, ClusterId, PublicKey, SecretKey, Signature, Slot};
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;

use crate::wire::feedback::RateCode;

/// Which of a slot's relay maps. Each wave has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RelayMapId(u8);

impl RelayMapId {
    /// How many maps a slot may have, and so how often a leader can have one shred relayed.
    pub const COUNT: usize = 8;

    /// The map that every node can work out for itself. A leader uses it for the first wave if it
    /// cannot announce one.
    pub const DEFAULT: Self = Self(0);

    /// The map that a leader announces for its first wave.
    pub const FIRST_WAVE: Self = Self(1);

    /// Stands in for a map on the shreds that a leader sends straight to their recipients. It has no trees, and
    /// [`Self::new`] does not give it.
    pub const DIRECT: Self = Self(Self::COUNT as u8);

    /// How many maps the laps of a slot have. They are fixed, so no leader signs them.
    pub const LATER_WAVES: usize = Self::COUNT - 2;

    /// The one of the laps' maps that has this many before it.
    ///
    /// # Panics
    /// Unless `earlier` is below [`Self::LATER_WAVES`].
    pub const fn later_wave(earlier: usize) -> Self {
        assert!(earlier < Self::LATER_WAVES);
        Self(2 + earlier as u8)
    }

    /// The id with this number, if there is one.
    pub fn new(number: u8) -> Option<Self> {
        (usize::from(number) < Self::COUNT).then_some(Self(number))
    }

    /// The id's number.
    pub fn get(self) -> usize {
        self.0.into()
    }

    /// Whether the map is a lap's.
    pub fn is_later_wave(self) -> bool {
        self > Self::FIRST_WAVE && self != Self::DIRECT
    }
}

/// What a map says about one member of the epoch. Its zone and duty take one byte, and what it carries another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Assignment(u8, RateCode);

impl Assignment {
    /// The most zones in one map.
    pub const ZONES: usize = 63;

    const MAY_RELAY: u8 = 0x40;
    const MAY_BE_HEAD: u8 = 0x80;

    /// A member of `zone`, or with `None` a member to which the wave does not go.
    ///
    /// # Panics
    /// Unless `zone` is below [`Self::ZONES`].
    pub fn new(zone: Option<usize>, may_relay: bool, may_be_head: bool) -> Self {
        assert!(zone < Some(Self::ZONES));
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        let zone = zone.map_or(0, |zone| zone as u8 + 1);
        Self(
            zone | flag(may_relay, Self::MAY_RELAY) | flag(may_be_head, Self::MAY_BE_HEAD),
            RateCode::NONE,
        )
    }

    /// The same member with other duties.
    pub fn with_duty(self, may_relay: bool, may_be_head: bool) -> Self {
        Self::new(self.zone(), may_relay, may_be_head).carrying(self.1)
    }

    /// The same member, whose duty is to go by `rate` if that is less than it declares.
    pub fn carrying(self, rate: RateCode) -> Self {
        Self(self.0, rate)
    }

    /// What the member has told the leader that it carries.
    pub fn carries(self) -> RateCode {
        self.1
    }

    /// The zone whose relays serve the member; `None` if the wave does not go to it.
    pub fn zone(self) -> Option<usize> {
        usize::from(self.0 & !(Self::MAY_RELAY | Self::MAY_BE_HEAD)).checked_sub(1)
    }

    /// Whether the member may be drawn as a relay for its zone.
    pub fn may_relay(self) -> bool {
        self.0 & Self::MAY_RELAY != 0
    }

    /// Whether the member may be drawn as the head of a tree.
    pub fn may_be_head(self) -> bool {
        self.0 & Self::MAY_BE_HEAD != 0
    }
}

/// What all the trees of a wave have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct WaveShape {
    /// About how many relays each tree has. If it is at least the number of recipients, the head
    /// sends to all of them itself.
    pub relays: u16,
    /// The first wave sends at least the indices below this, of every full set.
    pub shreds_per_set: u16,
    /// Whether a head sends each shred twice to each relay that has leaves.
    pub twice_to_relays: bool,
    /// Whether duty is shared equally among keys, and not by stake.
    pub ignores_stake: bool,
    /// Whether two neighbouring indices share a tree, but for the lowest.
    pub has_bands: bool,
}

impl WaveShape {
    fn write_to(self, out: &mut Vec<u8>) {
        out.put_u16_le(self.relays);
        out.put_u16_le(self.shreds_per_set);
        out.put_u8(
            u8::from(self.twice_to_relays)
                | u8::from(self.ignores_stake) << 1
                | u8::from(self.has_bands) << 2,
        );
    }

    fn read(rest: &mut &[u8]) -> Option<Self> {
        let (relays, shreds_per_set) = (rest.try_get_u16_le().ok()?, rest.try_get_u16_le().ok()?);
        let flags = rest.try_get_u8().ok().filter(|&flags| flags < 8)?;
        let [twice_to_relays, ignores_stake, has_bands] = [1, 2, 4].map(|bit| flags & bit != 0);
        Some(Self { relays, shreds_per_set, twice_to_relays, ignores_stake, has_bands })
    }
}

/// The layout of one wave.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RelayMap {
    /// What its trees have in common.
    pub shape: WaveShape,
    /// One entry for each member of the slot's epoch, by rank.
    pub members: Vec<Assignment>,
}

impl RelayMap {
    /// Cuts the map into as few parts as will each fit a datagram, and signs them. The map of 2,000
    /// validators usually takes one.
    pub fn sign(
        &self,
        cluster: ClusterId,
        leader: &SecretKey,
        slot: Slot,
        id: RelayMapId,
    ) -> Vec<RelayMapPart> {
        const COMPRESSION_LEVEL: u8 = 6;
        let deflate = |members: &[Assignment]| {
            let has_rates = members.iter().any(|member| member.1 != RateCode::NONE);
            let rates = members.iter().map(|member| member.1.0).filter(|_| has_rates);
            let bytes = Vec::from_iter(members.iter().map(|member| member.0).chain(rates));
            compress_to_vec(&bytes, COMPRESSION_LEVEL)
        };
        let mut cuts = (1..=u8::MAX).map(|count| {
            let ranges = (0..count).map(|number| ranks_of_part(self.members.len(), number, count));
            Vec::from_iter(ranges.map(|ranks| deflate(&self.members[ranks])))
        });
        let fits = |part: &Vec<u8>| part.len() <= RelayMapPart::MAX_DEFLATED_BYTES;
        let parts = cuts.find(|parts| parts.iter().all(fits)).expect("the largest epoch takes 102");
        let count = parts.len() as u8;
        let sign = |(number, deflated): (u8, Vec<u8>)| {
            let (shape, deflated, signature) = (self.shape, deflated.into(), [0; 64]);
            let part = RelayMapPart { slot, id, number, count, shape, deflated, signature };
            RelayMapPart { signature: leader.sign(&part.signed_message(cluster)), ..part }
        };
        (0..).zip(parts).map(sign).collect()
    }

    /// Joins all the parts of a map, given in order, for an epoch of `members`. It is `None` if the
    /// leader signed parts that make no such map.
    pub fn from_parts<'a>(
        parts: impl IntoIterator<Item = &'a RelayMapPart>,
        members: usize,
    ) -> Option<Self> {
        let mut parts = parts.into_iter().peekable();
        let mut map = Self { shape: parts.peek()?.shape, members: Vec::with_capacity(members) };
        for part in parts {
            let ranks = ranks_of_part(members, part.number, part.count);
            let bytes = decompress_to_vec_with_limit(&part.deflated, 2 * ranks.len() + 1).ok()?;
            let (duties, rates) = bytes.split_at_checked(ranks.len())?;
            if ![0, ranks.len()].contains(&rates.len()) || ranks.start != map.members.len() {
                return None;
            }
            let rates =
                rates.iter().copied().map(RateCode).chain(std::iter::repeat(RateCode::NONE));
            map.members
                .extend(duties.iter().zip(rates).map(|(&duty, rate)| Assignment(duty, rate)));
        }
        (map.members.len() == members).then_some(map)
    }
}

fn ranks_of_part(members: usize, number: u8, count: u8) -> std::ops::Range<usize> {
    let start = |number: usize| members * number / usize::from(count);
    start(number.into())..start(usize::from(number) + 1)
}

/// One datagram of a relay map, as its leader announces it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayMapPart {
    /// The slot whose trees the map shapes.
    pub slot: Slot,
    /// The id by which shreds name the map.
    pub id: RelayMapId,
    /// Which part this is, from 0. It is below `count`.
    pub number: u8,
    /// How many parts the map has. Each covers an equal run of ranks.
    pub count: u8,
    shape: WaveShape,
    /// The assignments of this part's ranks, compressed with DEFLATE.
    deflated: Bytes,
    signature: Signature,
}

impl RelayMapPart {
    const MAX_DEFLATED_BYTES: usize = 1330;
    /// With the type, the slot, the signature, the part's numbers and the shape.
    pub(crate) const MAX_MESSAGE_BYTES: usize = 1 + 8 + 64 + 3 + 5 + Self::MAX_DEFLATED_BYTES;

    /// Checks that `leader` signed the part for `cluster`.
    pub fn verify(&self, cluster: ClusterId, leader: &PublicKey) -> Result<(), BadSignature> {
        leader.verify(&self.signed_message(cluster), &self.signature)
    }

    fn signed_message(&self, cluster: ClusterId) -> Vec<u8> {
        let label = b"kestrel v2 map..".as_slice();
        let mut message = [label, &cluster.0, &self.slot.0.to_le_bytes()].concat();
        self.write_signed_fields(&mut message);
        message
    }

    fn write_signed_fields(&self, out: &mut Vec<u8>) {
        out.put_slice(&[self.id.0, self.number, self.count]);
        self.shape.write_to(out);
        out.put_slice(&self.deflated);
    }

    /// Appends everything but the slot, which the message carries.
    pub(crate) fn write_to(&self, out: &mut Vec<u8>) {
        out.put_slice(&self.signature);
        self.write_signed_fields(out);
    }

    pub(crate) fn read(slot: Slot, bytes: &[u8]) -> Option<Self> {
        let (&signature, rest) = bytes.split_first_chunk()?;
        let (&[id, number, count], mut rest) = rest.split_first_chunk()?;
        let id = RelayMapId::new(id).filter(|&id| id != RelayMapId::DEFAULT)?;
        let shape = WaveShape::read(&mut rest).filter(|_| number < count)?;
        let deflated = Bytes::copy_from_slice(rest);
        Some(Self { slot, id, number, count, shape, deflated, signature })
    }
}
