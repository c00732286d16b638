//! Bookings: the other validators book each slot for one process, so that no two processes of a key both sign it.
//!
//! The *keepers* of a slot are the other members of its epoch. A process signs only once two thirds of their stake have
//! booked the slot for a random *reference* of its own (B1, B2). Two such quorums share a sound keeper, which books a slot for
//! one reference only (B3), and never forgets that (B4, B5), or learns it again before it books (B10).
//!
//! | module | its part |
//! | --- | --- |
//! | [`booker`] | has this node's slots booked, and holds its blocks back until they are |
//! | [`plan`] | chooses the slots to book ahead |
//! | [`request`] | asks the keepers, and counts their answers |
//! | [`release`] | gives back what an earlier process has left unused |
//! | [`keepers`] | says who keeps a leader's slots |
//! | [`keeper`] | books the other validators' slots |
//! | [`page`] | holds those of one |
//! | [`file`](mod@file) | makes that durable, if slots follow consensus |
//! | [`standing`] | says whether the keeper can have forgotten any |
//! | [`roll`] | asks the members whether they know its file, and what time it is |
//! | [`recovery`] | learns from them what it has forgotten |
//! | [`rounds`] | paces the questions of both |
//!
//! Bookings count true slots, since a key has at most one lane in each. `tests/models/booking` checks the rules.

pub(crate) mod booker;
pub mod file;
pub(crate) mod keeper;
mod keepers;
mod page;
mod plan;
mod recovery;
mod release;
mod request;
mod roll;
mod rounds;
mod standing;

use std::time::Duration;

use kestrel_link::time::ms;

/// A leader books its slots of the next two times this long, once one of them is only this far off.
const NOTICE: Duration = ms(1000);

/// On the clock, a keeper books only slots that start within this long (B4). The rest allows for a leader's fast clock.
pub const HORIZON: Duration = ms(3000);
const _: () = assert!(2 * NOTICE.as_millis() < HORIZON.as_millis());

/// Under consensus, a keeper's answer counts only if the slot is booked within this long of the question (B11).
const LAPSE: Duration = ms(3000);

/// The most slots that a keeper holds on one page of a key (B3).
pub const KEPT_SLOTS: usize = 128;

/// The most coming slots that a leader has in hand. A keeper then drops none that the leader still asks for.
pub const SLOTS_IN_HAND: usize = KEPT_SLOTS / 2;
const _: () = assert!(SLOTS_IN_HAND <= kestrel_link::wire::booking::SLOTS_PER_BOOK);

/// Why a slot was not booked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum BookingFault {
    /// Over a third of the keepers' stake will never book it for this process.
    #[error(
        "the other validators have booked it for another process of this key, or have only just started; that ends \
         within 3 s of a start or a takeover, so if it goes on, stop the key's other node"
    )]
    Refused,
    /// Only so many percent of the keepers' stake booked it in time.
    #[error(
        "only {0}% of the other validators' stake booked it in time, and two thirds must; check that they are up and \
         reachable (`kestrel peers`), that they have the slot's epoch, and that no other host has taken this key over"
    )]
    Unanswered(u8),
}

/// What an operator is told of bookings.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BookingStatus {
    /// How many slots after the running one are booked for this process.
    pub booked_ahead: usize,
    /// Why its latest block was not booked, unless a slot has been booked since.
    pub fault: Option<BookingFault>,
}
