//! Checking what the node does against what it owes, while the trial runs.
//!
//! A minute at a high rate has a hundred million packets. So each block has an [`Account`] only while it is under
//! way, and is then added to a [`Tally`].

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock};
use std::time::Duration;

use kestrel_protocol::{Body, Message, Need, Route, Status, Time, ValidatorIndex};
use kestrel_shred::{BlockId, Slot};
use rustc_hash::FxHashMap;

use super::peers::{Arrival, Content};
use super::waits::Histogram;

/// After a block's last packet, the node has this long to complete it and to send what it owes.
const GRACE: Duration = Duration::from_secs(1);

/// Names a whole or a bare shred by all its bytes.
pub(super) fn fingerprint(body: &Body) -> u64 {
    let bytes = match body {
        Body::Shred(_, shred) => &shred.digest()[..],
        Body::Bare(_, shred) => shred.digest(),
        Body::Message(bytes) => bytes,
    };
    siphasher::sip::SipHasher13::new().hash(bytes)
}

/// A shred that the node must relay, in one of its two forms.
pub(super) struct Duty {
    /// The send that brings it to the node; `None` if it is lost, and must be rebuilt.
    pub cause: Option<usize>,
    /// The length of its datagram.
    pub len: usize,
    pub children: Children,
    /// Where its children's entries of [`Account::is_settled`] begin.
    pub first: usize,
}

/// Those who are owed a shred, in order. One that is owed two copies is listed twice.
pub(super) type Children = Arc<[ValidatorIndex]>;

pub(super) fn children(members: impl Iterator<Item = ValidatorIndex>) -> Children {
    let mut members = Vec::from_iter(members);
    members.sort_unstable();
    members.into()
}

/// What the node owes for one block, and what it has done so far.
pub(super) struct Account {
    pub id: BlockId,
    pub hash: blake3::Hash,
    pub sets: u16,
    /// By [`fingerprint`].
    pub duties: FxHashMap<u64, Duty>,
    /// Whether each child of each duty has had its shred.
    pub is_settled: Vec<AtomicBool>,
    /// When each of the generator's sends was made.
    pub sent_at: Vec<OnceLock<Time>>,
    /// The send with which the node has enough for every set.
    pub last_needed: usize,
    pub completed_at: OnceLock<Time>,
    pub is_confirmed: AtomicBool,
}

impl Account {
    /// Notes a copy for `child`, and returns whether it was owed.
    fn settle(&self, duty: &Duty, child: ValidatorIndex) -> bool {
        let first = duty.children.partition_point(|&it| it < child);
        let mut copies = (first..duty.children.len()).take_while(|&at| duty.children[at] == child);
        copies.any(|at| !self.is_settled[duty.first + at].swap(true, Relaxed))
    }

    fn note_status(&self, status: &Status) {
        let has = |number| status.need(self.id.slot(), number) == Some(Need::NOTHING);
        if !self.is_confirmed.load(Relaxed) && (0..self.sets).rev().all(has) {
            self.is_confirmed.store(true, Relaxed);
        }
    }

    fn is_over(&self, now: Time) -> bool {
        self.sent_at.iter().rev().all(|at| at.get().is_some_and(|&at| at + GRACE < now))
    }
}

/// Sums over a trial.
#[derive(Default)]
pub(super) struct Tally {
    pub blocks: usize,
    pub block_bytes: usize,
    pub completed: usize,
    /// How many blocks came before the first that was late or not fully relayed.
    pub before_first_fault: Option<usize>,
    pub confirmed: usize,
    pub packets_in: usize,
    pub runs_in: usize,
    pub bytes_in: usize,
    pub packets_out: usize,
    pub bytes_out: usize,
    pub unrelayed: usize,
    pub wrong_packets: usize,
    pub statuses: usize,
    pub served: usize,
    pub relay_waits: Histogram,
    pub completion_waits: Histogram,
    /// How far behind its time each send was made.
    pub lateness: Histogram,
}

#[derive(Default)]
struct Open {
    by_place: BTreeMap<Slot, Arc<Account>>,
    /// The accounts of all earlier places have been closed.
    first: Slot,
}

/// The accounts of a trial, which all its threads share.
#[derive(Default)]
pub(super) struct Accounts {
    open: RwLock<Open>,
    tally: Mutex<Tally>,
}

impl Accounts {
    pub fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no panics")
    }

    pub fn open(&self, account: Arc<Account>) {
        self.open.write().expect("no panics").by_place.insert(account.id.slot(), account);
    }

    /// Notes that the node has reported a block complete. Returns the hash of its bytes, if that is news of an open account.
    pub fn note_complete(&self, id: BlockId, at: Time) -> Option<blake3::Hash> {
        let open = self.open.read().expect("no panics");
        let account = open.by_place.get(&id.slot()).filter(|it| it.id == id)?;
        account.completed_at.set(at).ok().map(|()| account.hash)
    }

    pub fn are_all_complete(&self) -> bool {
        let open = self.open.read().expect("no panics");
        open.by_place.values().all(|it| it.completed_at.get().is_some())
    }

    /// Checks what the played validators have received.
    pub fn check(&self, arrivals: &[Arrival]) {
        let (mut new, mut waits) = (Tally::default(), Vec::new());
        let open = self.open.read().expect("no panics");
        for Arrival { to, at, content } in arrivals {
            let (place, body) = match content {
                Content::Shred(body @ Body::Bare(_, shred)) => (shred.place().slot, body),
                Content::Shred(body @ Body::Shred(Route::Tree(_), shred)) => {
                    (shred.signed_header().slot, body)
                }
                other => {
                    open.note_other(other, &mut new);
                    continue;
                }
            };
            let account = open.by_place.get(&place);
            match account.and_then(|it| Some((it, it.duties.get(&fingerprint(body))?))) {
                Some((account, duty)) if account.settle(duty, *to) => {
                    (new.packets_out, new.bytes_out) =
                        (new.packets_out + 1, new.bytes_out + duty.len);
                    // A shred that was rebuilt and relayed before it arrived says nothing about the delay of relaying.
                    let sent = duty.cause.and_then(|send| account.sent_at[send].get());
                    waits.extend(sent.filter(|&sent| sent <= at).map(|&sent| *at - sent));
                }
                // It has been counted as unrelayed already.
                _ if place < open.first => {}
                _ => new.wrong_packets += 1,
            }
        }
        drop(open);
        let mut tally = self.tally();
        tally.relay_waits.extend(waits);
        tally.packets_out += new.packets_out;
        tally.bytes_out += new.bytes_out;
        tally.wrong_packets += new.wrong_packets;
        tally.statuses += new.statuses;
        tally.served += new.served;
    }

    /// Closes the oldest account, if the node's time for it is over at `now`.
    pub fn close_next(&self, now: Time) -> Option<Arc<Account>> {
        let open = self.open.read().expect("no panics");
        let account = open.by_place.get(&open.first).filter(|it| it.is_over(now))?.clone();
        drop(open);
        let mut open = self.open.write().expect("no panics");
        open.by_place.pop_first();
        open.first = open.first.next();
        drop(open);

        let unrelayed = account.is_settled.iter().filter(|it| !it.load(Relaxed)).count();
        let times = account.completed_at.get().zip(account.sent_at[account.last_needed].get());
        let mut tally = self.tally();
        if times.is_none() || unrelayed > 0 {
            tally.before_first_fault = tally.before_first_fault.or(Some(tally.blocks));
        }
        tally.blocks += 1;
        tally.completed += usize::from(times.is_some());
        tally.confirmed += usize::from(account.is_confirmed.load(Relaxed));
        tally.unrelayed += unrelayed;
        tally.completion_waits.extend(times.map(|(&completed, &sent)| completed - sent));
        drop(tally);
        Some(account)
    }
}

impl Open {
    /// Takes anything but a relayed shred.
    fn note_other(&self, content: &Content, tally: &mut Tally) {
        match content {
            Content::Message(Message::Status(status)) => {
                tally.statuses += 1;
                let named =
                    self.by_place.range(status.from..).take_while(|it| *it.0 < status.until);
                named.for_each(|(_, account)| account.note_status(status));
            }
            // The node pushes a played partner what that says it lacks.
            Content::Message(_) | Content::Shred(Body::Shred(Route::Push, _)) => {}
            Content::Shred(_) => tally.served += 1,
            Content::Bad => tally.wrong_packets += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::BlockStatus;
    use kestrel_shred::{ClusterId, CodedSet, CodingRule, SecretKey, Shredder};

    use super::*;

    fn set(bytes: &[u8]) -> CodedSet {
        let key = SecretKey::from_seed([1; 32]);
        Shredder::new(ClusterId::default(), key, CodingRule::default(), Slot(0), None)
            .next_set(bytes)
    }

    fn shred(bytes: &[u8]) -> Body {
        Body::Shred(Route::FIRST_WAVE, set(bytes).shred(0).into())
    }

    fn id(bytes: &[u8]) -> BlockId {
        set(bytes).header().block().unwrap().id
    }

    /// A block of two sets, whose first shred is owed to each of `children`.
    fn owing(children: &[u32]) -> Accounts {
        let is_settled = children.iter().map(|_| false.into()).collect();
        let children = children.iter().copied().map(ValidatorIndex).collect();
        let duty = Duty { cause: Some(0), len: 1, children, first: 0 };
        let accounts = Accounts::default();
        accounts.open(Arc::new(Account {
            id: id(b"block"),
            hash: blake3::hash(b"block"),
            sets: 2,
            duties: FxHashMap::from_iter([(fingerprint(&shred(b"block")), duty)]),
            is_settled,
            sent_at: vec![Time(0).into()],
            last_needed: 0,
            completed_at: OnceLock::new(),
            is_confirmed: false.into(),
        }));
        accounts
    }

    fn arrive(accounts: &Accounts, to: u32, content: Content) {
        accounts.check(&[Arrival { to: ValidatorIndex(to), at: Time(0), content }]);
    }

    fn closed(accounts: Accounts) -> Tally {
        accounts.close_next(Time::NEVER);
        accounts.tally.into_inner().unwrap()
    }

    /// The shreds unrelayed and the packets sent in error, if those of the `relayed` blocks were sent.
    fn faults(children: &[u32], relayed: &[(&[u8; 5], u32)]) -> [usize; 2] {
        let accounts = owing(children);
        relayed.iter().for_each(|&(bytes, to)| arrive(&accounts, to, Content::Shred(shred(bytes))));
        let tally = closed(accounts);
        [tally.unrelayed, tally.wrong_packets]
    }

    #[test]
    fn a_child_that_is_owed_two_copies_must_get_exactly_two() {
        for (copies, expected) in [(1, [1, 0]), (2, [0, 0]), (3, [0, 1])] {
            assert_eq!(faults(&[1, 1], &vec![(b"block", 1); copies]), expected);
        }
    }

    #[test]
    fn a_node_is_right_only_if_it_relays_exactly_what_it_owes() {
        assert_eq!(faults(&[1, 2], &[(b"block", 2), (b"block", 1)]), [0, 0]);
        assert_eq!(faults(&[1, 2], &[(b"block", 1)]), [1, 0]);
        assert_eq!(faults(&[1, 2], &[(b"block", 1), (b"block", 2), (b"block", 2)]), [0, 1]);
        assert_eq!(faults(&[1, 2], &[(b"block", 1), (b"block", 3)]), [1, 1]);
        assert_eq!(faults(&[1, 2], &[(b"block", 1), (b"other", 2)]), [1, 1]);
    }

    #[test]
    fn a_status_must_confirm_the_whole_block() {
        let confirmed = |first, times| {
            let accounts = owing(&[]);
            let blocks = vec![BlockStatus::Open { slot: Slot(0), first, sets: Vec::new() }];
            let status = Status { blocks, until: Slot(1), ..Status::default() };
            (0..times).for_each(|_| {
                arrive(&accounts, 1, Content::Message(Message::Status(status.clone())))
            });
            closed(accounts).confirmed
        };
        assert_eq!([confirmed(2, 1), confirmed(2, 0), confirmed(1, 1)], [1, 0, 0]);
    }

    #[test]
    fn another_block_or_one_that_comes_after_its_time_does_not_count() {
        let accounts = owing(&[1]);
        assert!(accounts.note_complete(id(b"other"), Time(0)).is_none());
        assert!(accounts.close_next(Time(0) + GRACE).is_none());
        assert!(accounts.close_next(Time(1) + GRACE).is_some());
        assert!(accounts.note_complete(id(b"block"), Time(0)).is_none());
        arrive(&accounts, 1, Content::Shred(shred(b"block")));
        let tally = closed(accounts);
        assert_eq!([tally.blocks, tally.completed, tally.unrelayed], [1, 0, 1]);
    }
}
