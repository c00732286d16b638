//! What the hostile peers can do besides where the cluster uses stripes: wish, grant, and send shreds as a
//! leader, a head or a feeder would.

use arbitrary::Arbitrary;
use kestrel_protocol::{Errand, Grant, Hint, Layout, Message, Nonce, Route, StripeSet, Wish};

use super::peers::{AnyReport, Peers, peer};
use super::rig::Rig;
use super::waves::{Burst, NODE};
use crate::pick;

#[derive(Arbitrary, Debug)]
pub enum StripeAction {
    /// A set's leader makes the node the head of some shreds, in a first wave or else in a lap.
    HandOver { twice_and_echo: Option<(bool, bool)>, burst: Burst },
    /// The acting peer sends shreds as a head would, or else their default feeders do.
    PassOn { as_head: bool, burst: Burst },
    /// Asks for these stripes, in one or two of the known epochs or in unknown ones, and claims spare seats of them.
    Wish { stripes: (u8, u64), more: Option<(u8, u64)>, only_whole: bool },
    /// Answers one of the node's wishes. It differs from the wish in the stripes of `changed`.
    Grant { to: u8, changed: u64, head_percent: u8, hints: [(u16, u8); 2], report: AnyReport },
}

impl StripeAction {
    pub fn play(self, rig: &mut Rig, peers: &mut Peers, from: u8) {
        let (cluster, from) = (rig.node.cluster().clone(), peer(from));
        match self {
            Self::HandOver { twice_and_echo, burst } => {
                let Some(header) = burst.header(rig) else { return };
                let errand = twice_and_echo
                    .map_or(Errand::Lap, |(twice, echo)| Errand::Spread { twice, echo });
                burst.indices().for_each(|index| rig.judge.handed_over(&header, index, errand));
                burst
                    .send_by(rig, Route::Head(errand), from, |_| Some(cluster.leader(header.slot)));
            }
            Self::PassOn { as_head, burst } => {
                let Some(header) = burst.header(rig) else { return };
                let layout = Layout::new(&cluster, cluster.epoch(header.slot));
                burst.send_by(rig, Route::FIRST_WAVE, from, |index| {
                    let stripe = layout.stripe((header.slot, header.number, index));
                    layout.default_feeder(layout.rank(NODE)?, stripe).filter(|_| !as_head)
                });
            }
            Self::Wish { stripes, more, only_whole } => {
                let digest = |back: u8| match back {
                    ..224 => {
                        pick(cluster.epochs(), back).expect("there is an epoch").short_digest()
                    }
                    _ => back.into(),
                };
                let stripes = [stripes].into_iter().chain(more);
                let stripes =
                    stripes.map(|(epoch, bits)| (digest(epoch), StripeSet(bits))).collect();
                let wish = Wish { challenge: 1, stripes, only_whole };
                // Half of the claims are of one seat, for which a member may have room.
                let (epoch, StripeSet(bits)) = wish.stripes[0];
                let seats = if only_whole { bits } else { bits & bits.wrapping_neg() };
                let messages = [
                    Message::Wish(Nonce::at(rig.now), wish),
                    Message::Seats(epoch, StripeSet(seats)),
                ];
                peers.send(rig, from, messages.iter().map(Message::encode).collect());
            }
            Self::Grant { to, changed, head_percent, hints, report } => {
                let Some((asked, Message::Wish(nonce, wish))) = pick(&rig.heard, to).cloned()
                else {
                    return;
                };
                // Half of the hints name members.
                let hint = |(rank, round_trip_ms): (u16, u8)| Hint {
                    rank: if rank < 1 << 15 { rank % 8 } else { rank },
                    round_trip: super::ms(round_trip_ms.into()),
                };
                let mut grant = Grant {
                    head_percent,
                    hints: hints.map(hint).into(),
                    report: report.into(),
                    ..granted(&wish)
                };
                grant.stripes.iter_mut().for_each(|(_, stripes)| stripes.0 ^= changed);
                peers.send(rig, asked, vec![Message::Grant(nonce, grant).encode()]);
            }
        }
    }
}

/// The answer of a member that has room for all that is asked.
pub fn granted(wish: &Wish) -> Grant {
    Grant {
        challenge: wish.challenge,
        stripes: wish.stripes.clone(),
        head_percent: 100,
        ..Grant::default()
    }
}
