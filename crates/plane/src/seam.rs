//! What passes between the plane and the core.
//!
//! Every value here owns its data, and each way keeps its order. Nothing depends on how long a value is under way:
//!
//! - A [`Progress`] is a set's whole state and not a change, and one follows each order that changes a set. So a report
//!   that has crossed an order is put right by the next.
//! - Only [`Report::Rebuilt`] makes a set whole, and it brings the bytes. So no stale report can make a block of sets that were dropped.
//! - A report of a set that the core has forgotten is ignored, and so is an order for one that the plane has.

use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::time::Time;
use kestrel_link::wire::shred_bitmap::ShredBitmap;
use kestrel_shred::{CodedSet, Header, SetId, SignedHeader, Slot, VerifiedHeader, VerifiedShred};

/// Names a set, in a way that is quick to look up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SetKey {
    pub slot: Slot,
    pub number: u16,
    pub id: SetId,
}

impl SetKey {
    pub fn of(header: &SignedHeader) -> Self {
        let Header { slot, number, .. } = **header;
        Self { slot, number, id: header.id() }
    }
}

/// How and when a set's shreds have come. It outlasts the shreds.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals {
    /// The indices that have come in the first wave, whether or not the set had a use for them.
    pub arrived: ShredBitmap,
    /// When its first whole shred came; [`Time::NEVER`] if none has.
    pub seen: Time,
    /// When a wave first brought one; [`Time::NEVER`] if none has.
    pub begun: Time,
    /// When its last useful shred came. One that nobody asked for counts as no later than the end of its slot's life.
    pub touched: Time,
    /// When the last useful shred came that nobody had asked for.
    pub fed_by_tree: Time,
    /// Whether its leader has sent it here directly. There may then be no relayed wave of it at all.
    pub is_direct: bool,
    /// Whether it has used a shred of a later wave.
    pub later_wave: bool,
    /// Whether it has used an answer to a request.
    pub repaired: bool,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self {
            arrived: ShredBitmap::default(),
            seen: Time::NEVER,
            begun: Time::NEVER,
            touched: Time(0),
            fed_by_tree: Time(0),
            is_direct: false,
            later_wave: false,
            repaired: false,
        }
    }
}

/// What the plane holds of a set that is short of shreds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Holding {
    /// The indices that need not be asked for. They are fewer than the set needs.
    pub usable: ShredBitmap,
    /// How many shreds take memory, which is more while garbled ones are searched for.
    pub shreds: usize,
}

/// All that the core knows of a set's shreds.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub set: SetKey,
    pub arrivals: Arrivals,
    /// `None` once the set has had enough shreds.
    pub holding: Option<Holding>,
}

/// What the plane tells the core. Only progress comes more than once or twice for a set, and that once for each
/// [flush](crate::Sets::flush), however many shreds have come.
pub enum Report {
    /// A set has entered memory with this shred.
    Seen(VerifiedShred),
    Progress(Progress),
    /// A set has passed its check. Its progress has just been reported.
    Rebuilt {
        coded: Arc<CodedSet>,
        /// Those who were found to have sent garbled shreds of it.
        garblers: Vec<ValidatorIndex>,
    },
    /// Verified shreds alone show that the set is badly coded.
    Invalid(Box<SignedHeader>),
}

/// What the core tells the plane.
pub enum Order {
    /// This node has made the set as its leader, so it needs no shred of it.
    Adopt(VerifiedHeader),
    /// Gather the set afresh, whatever its stage.
    Reopen {
        set: SetKey,
        /// Whether it is to take only answers to requests.
        only_asked: bool,
    },
    /// Drop the shreds of the slot's sets that are short.
    Empty(Slot),
    /// Drop the slot's sets altogether.
    Forget(Slot),
}

const _: fn() = || {
    fn crosses_threads<T: Send + 'static>() {}
    crosses_threads::<(Report, Order)>();
};
