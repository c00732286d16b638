//! Replaying the events that a subscriber missed, from some slot on.
//!
//! The packet thread takes a snapshot at the instant that the subscription goes live, so no event
//! falls between the replay and the live events. The replay first reconstructs from the store, slot
//! by slot, the events that the node no longer remembers. Then it gives the remembered events, all
//! of which happened later.
//!
//! A subscriber resumes from the last root that it saw. Four things about earlier slots can have
//! happened since: a proof can come at any time, a slot that had not ended or been opened when that root was set is
//! reported missing only later, roots are refused, and blocks are pruned and voided. The replay includes them all.
//!
//! Each lane has a replay of its own.
//!
//! Slots may be numbered with gaps of any size, so a page is made of the blocks, proofs and judged
//! slots that exist, and never by counting through slots.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};
use std::ops::Range;

use std::sync::Arc;

use kestrel_protocol::{BlockInfo, Cluster, Dropped, Event, HeldProof, Protocol, Schedule, Time};
use kestrel_shred::{BlockRef, Lane, PerLane, PublicKey, Slot};
use kestrel_store::Reader;

use crate::client::numbering::place_of;
use crate::client::replay::Resume;
use crate::client::replay::gap::Gap;
use crate::client::replay::verdicts::{Recalled, Verdicts, next_in_lane};
use crate::client::subscribers::TimedEvent;
use crate::disk::reads::Reads;
use crate::error::Error;
use crate::reply::Reply;
use crate::status::{Fork, Forks};

/// The most rooted blocks, proofs, judged slots and slots with forks, of each, that are read from the store at a time.
/// The replays of one subscription share them, down to [`SMALLEST_PAGE`] each.
const PAGE: usize = 256;
const SMALLEST_PAGE: usize = 8;

/// What was read from the store.
pub(super) struct Page {
    pub(super) events: VecDeque<TimedEvent>,
    /// The proofs that are left out, because their files are damaged.
    damaged: Vec<(Slot, PublicKey)>,
    /// The first slot that is still unread, if any is.
    pub(super) next: Option<Slot>,
}

/// The node's state at the instant that a subscription began.
pub(crate) struct Snapshot {
    pub(super) lane: Lane,
    /// The slot that the subscriber asked for.
    from: Slot,
    /// It is owed the rooted blocks from this slot on.
    owed_from: Slot,
    /// The slot whose root it is told even if that block is forgotten.
    named: Option<Slot>,
    /// Whether that is the slot of the start's parent, and that block is gone.
    is_named_gone: bool,
    page_len: usize,
    forks: Forks,
    schedule: Schedule,
    verdicts: Recalled,
    /// The slots that may be replayed as missing.
    judged: Range<Slot>,
    /// The slots that had begun or were about to, and whose verdicts were still to come. Those
    /// reach the subscriber as live events.
    undecided: Arc<BTreeSet<Slot>>,
    /// What the remembered events report. The replay does not reconstruct these from the store as
    /// well.
    remembered: HashSet<Fact>,
    /// It says whether the signers of the stored proofs led. If that becomes known later, a live event says so.
    cluster: Arc<Cluster>,
}

/// Something that an event reports, without the event's details.
#[derive(PartialEq, Eq, Hash)]
enum Fact {
    Complete(BlockRef),
    Connected(BlockRef),
    Rooted(BlockRef),
    Refused(BlockRef),
    Proof(Slot, PublicKey),
    /// The slot was completed, or reported missing or invalid.
    Verdict(Slot),
    Dropped(Dropped),
}

fn facts(event: &Event) -> Vec<Fact> {
    match *event {
        Event::Complete { info, .. } => {
            vec![Fact::Complete(info.block), Fact::Verdict(info.block.slot)]
        }
        Event::Connected(block) => vec![Fact::Connected(block)],
        Event::Rooted(block) => vec![Fact::Rooted(block)],
        Event::RootRefused(block) => vec![Fact::Refused(block)],
        Event::Equivocation(ref proof) | Event::UnconfirmedProof(ref proof) => {
            vec![Fact::Proof(proof.slot(), proof.signer())]
        }
        Event::Missing(slot) | Event::Invalid(slot) => {
            vec![Fact::Verdict(slot)]
        }
        Event::Pruned(block) => vec![Fact::Dropped(Dropped::Pruned(block))],
        Event::Voided(block) => vec![Fact::Dropped(Dropped::Voided(block))],
        _ => Vec::new(),
    }
}

impl Snapshot {
    fn is_in_lane(&self, slot: Slot) -> bool {
        self.cluster.lanes().lane_of(slot) == self.lane
    }

    /// Whether `slot` may be replayed as missing.
    pub(super) fn judges(&self, slot: Slot) -> bool {
        self.is_in_lane(slot) && self.judged.contains(&slot)
    }

    /// The first `count` slots from `first` on that get a verdict.
    fn judged_from(&self, first: Slot, count: usize) -> Vec<Slot> {
        let first = first.max(self.judged.start);
        let reported = self.verdicts.slots_from(first).take(count);
        let slots =
            BTreeSet::from_iter(self.schedule.judged_from(first).take(count).chain(reported));
        slots.into_iter().take_while(|slot| self.judged.contains(slot)).take(count).collect()
    }

    /// Reconstructs the events of some slots from `first` on, leaving out those that are remembered.
    pub(super) fn page(
        &self,
        reader: &Reader,
        first: Slot,
        with_missing: bool,
    ) -> Result<Page, Error> {
        let (root, len) = (self.forks.root.map(|root| root.slot), self.page_len);
        let mut chain = reader.lane_chain(first.max(self.from), len + 1)?;
        chain.retain(|info| Some(info.block.slot) <= root);
        // A slot just before `from` is not missing if it has a rooted block, though that is not replayed.
        let before =
            self.cluster.lanes().slot_of(Slot(self.from.0.saturating_sub(self.judged.start.0)));
        let mut earlier = reader.lane_chain(self.judged.start, before.0 as usize)?;
        earlier.retain(|info| info.block.slot < self.from);
        let forgotten_until = self.forgotten_until(reader, first)?;
        let mut proofs = reader.proofs();
        proofs.retain(|&(slot, _)| self.is_in_lane(slot));
        let proven = proofs.chunk_by(|a, b| a.0 == b.0).map(|proofs| proofs[0].0);
        let proven = Vec::from_iter(proven.filter(|&slot| slot >= first).take(len + 1));
        let judged = self.judged_from(first, if with_missing { len + 1 } else { 0 });
        let rooted = Vec::from_iter(chain.iter().map(|info| info.block.slot));
        let forks = self.forks.blocks.chunk_by(|a, b| a.info.block.slot == b.info.block.slot);
        let forked = forks.map(|forks| forks[0].info.block.slot);
        let forked =
            Vec::from_iter(forked.filter(|&slot| slot >= first.max(self.from)).take(len + 1));
        let next = [&rooted, &proven, &judged, &forked]
            .into_iter()
            .filter_map(|slots| slots.get(len))
            .min()
            .copied();
        let is_on_page = |slot: &Slot| *slot >= first && next.is_none_or(|next| *slot < next);

        let mut events = BTreeMap::<Slot, Vec<Event>>::new();
        for info in chain {
            let told = [complete(info), Event::Connected(info.block), Event::Rooted(info.block)];
            events.entry(info.block.slot).or_default().extend(told);
        }
        for fork in self.forks.blocks.iter().filter(|fork| is_on_page(&fork.info.block.slot)) {
            let told = events.entry(fork.info.block.slot).or_default();
            told.extend(fork_events(fork).filter(|_| fork.info.block.slot >= self.from));
        }
        let last_gone = reader.start(self.lane).and_then(|start| start.parent);
        let is_named = |it: &BlockRef| Some(it.slot) == self.named && Some(it.slot) <= root;
        let is_gone = |it: &BlockRef| self.is_named_gone || reader.has_forgotten(it.slot);
        if let Some(gone) = last_gone.filter(|it| is_named(it) && is_gone(it)) {
            events.entry(gone.slot).or_insert_with(|| vec![Event::Rooted(gone)]);
        }
        events.extend(earlier.iter().map(|info| (info.block.slot, Vec::new())));
        let is_missing =
            |&slot: &Slot| !self.undecided.contains(&slot) && Some(slot) > forgotten_until;
        for slot in judged.into_iter().filter(is_missing) {
            events.entry(slot).or_insert_with(|| vec![Event::Missing(slot)]);
        }
        let mut damaged = Vec::new();
        for (slot, signer) in proofs.into_iter().filter(|(slot, _)| is_on_page(slot)) {
            match reader.read_proof(slot, signer)? {
                Some(proof) => {
                    let held = HeldProof::new(proof, &self.cluster, &mut reader.clone());
                    events.entry(slot).or_default().push(held.into());
                }
                None if self.remembered.contains(&Fact::Proof(slot, signer)) => {}
                None => damaged.push((slot, signer)),
            }
        }
        // The slot that was asked for comes first. The few before it come next, so that a
        // subscriber has had them before it sees a later root.
        let mut events = Vec::from_iter(events.into_iter().filter(|(slot, _)| is_on_page(slot)));
        events.sort_by_key(|&(slot, _)| (slot >= self.judged.start, slot != self.from));
        let events = self.unremembered(events.into_iter().flat_map(|(_, events)| events).collect());
        Ok(Page { events, damaged, next })
    }

    /// The last slot that was rooted at the snapshot, and has been forgotten since. It fails if the subscriber is owed a
    /// block from `first` up to that. Ask this after reading the chain.
    fn forgotten_until(&self, reader: &Reader, first: Slot) -> Result<Option<Slot>, Error> {
        let Some((start, root)) = reader.start(self.lane).zip(self.forks.root) else {
            return Ok(None);
        };
        let last = start.parent.map(|parent| parent.slot.min(root.slot));
        match first.max(self.owed_from) {
            slot if Some(slot) <= last => Err(Error::BeforeStart { slot, start: start.block }),
            _ => Ok(last),
        }
    }

    /// What has been pruned or voided since the subscriber's root, and is not remembered. A block that was
    /// still held when the subscription began is left to the live events.
    fn dropped(&self, reader: &Reader, root: Slot) -> VecDeque<TimedEvent> {
        let was_held =
            |block| self.forks.blocks.binary_search_by_key(&block, |it| it.info.block).is_ok();
        let dropped = reader.dropped_since(root).into_iter();
        let dropped = dropped.filter(|it| it.block().is_none_or(|it| self.is_in_lane(it.slot)));
        self.unremembered(
            dropped.filter(|it| !it.block().is_some_and(was_held)).map(Event::from).collect(),
        )
    }

    fn unremembered(&self, mut events: Vec<Event>) -> VecDeque<TimedEvent> {
        // A held block that has been filled in has no `Rooted` event to remember. Its completion must
        // come before the one that is reconstructed, even if it is remembered too.
        let rooted = events
            .iter()
            .filter_map(|it| if let Event::Rooted(block) = *it { Some(block) } else { None });
        let unremembered = rooted.filter(|&block| !self.remembered.contains(&Fact::Rooted(block)));
        // A subscriber resumes from such a root, so the missing slots before it must come first too.
        let last_root = unremembered.clone().next_back().map(|block| block.slot);
        let whole =
            Vec::from_iter(unremembered.flat_map(|it| [Fact::Complete(it), Fact::Connected(it)]));
        events.retain(|event| {
            let fact = &facts(event)[0];
            let is_passed = matches!(*event, Event::Missing(slot) if Some(slot) < last_root);
            !self.remembered.contains(fact) || whole.contains(fact) || is_passed
        });
        events.into_iter().map(|event| self.timeless(event)).collect()
    }

    fn timeless(&self, event: Event) -> TimedEvent {
        TimedEvent { at: Time(0), lane: Some(self.lane), event, replayed: true }
    }
}

/// The remembered events that a subscriber from the slot `from` is to have.
fn remembered_since(recent: &[&TimedEvent], from: Slot, start: Slot) -> VecDeque<TimedEvent> {
    // A slot that is opened late is reported missing however far the root has passed it. A wrong root is
    // often refused just because the root has passed it.
    let is_seen_root =
        |timed: &TimedEvent| matches!(timed.event, Event::Rooted(it) if it.slot <= from);
    let first_unseen = recent.iter().copied().rposition(is_seen_root).map_or(0, |index| index + 1);
    let is_wanted = |(index, timed): &(usize, &TimedEvent)| match timed.event {
        Event::Missing(slot) => slot >= start && (slot >= from || *index >= first_unseen),
        Event::RootRefused(block) => block.slot >= from || *index >= first_unseen,
        Event::Equivocation(_) | Event::UnconfirmedProof(_) | Event::EvidenceUnsaved(_) => true,
        Event::ForgottenBefore(_) => false,
        ref event => place_of(event).is_none_or(|slot| slot >= from),
    };
    recent.iter().copied().enumerate().filter(is_wanted).map(|(_, timed)| timed.clone()).collect()
}

/// Finds each remembered `Connected` that would come without its block's `Complete` or its parent's
/// `Connected`. Those may be forgotten, and the store cannot make them again for a dropped block.
struct Orphans {
    /// The blocks that remembered events connect or build on, until the replay has connected them.
    untold: HashSet<BlockRef>,
    /// The parents of those that it has told as complete.
    parents: HashMap<BlockRef, Option<BlockRef>>,
}

impl Orphans {
    fn among(recent: &VecDeque<TimedEvent>, from: Slot) -> Self {
        let untold = recent.iter().filter_map(|timed| match timed.event {
            Event::Complete { info, .. } => info.parent.filter(|parent| parent.slot >= from),
            Event::Connected(block) => Some(block),
            _ => None,
        });
        Self { untold: untold.collect(), parents: HashMap::new() }
    }

    fn note_told(&mut self, event: &Event) {
        match *event {
            Event::Complete { info, .. } if self.untold.contains(&info.block) => {
                self.parents.insert(info.block, info.parent);
            }
            Event::Connected(block) => _ = self.untold.remove(&block),
            _ => {}
        }
    }

    fn contains(&self, event: &Event) -> bool {
        let Event::Connected(block) = event else { return false };
        let is_untold = |parent: &Option<_>| parent.is_some_and(|it| self.untold.contains(&it));
        self.parents.get(block).is_none_or(is_untold)
    }
}

fn complete(info: BlockInfo) -> Event {
    Event::Complete { info, repaired: false, later_wave: false }
}

fn fork_events(fork: &Fork) -> impl Iterator<Item = Event> + use<> {
    let connected = fork.connected.then_some(Event::Connected(fork.info.block));
    [complete(fork.info)].into_iter().chain(connected)
}

/// What the replays of one subscription are made from.
pub(super) struct Source<'a> {
    pub(super) protocol: &'a Protocol,
    pub(super) now: Time,
    pub(super) verdicts: &'a PerLane<Verdicts>,
    pub(super) undecided: Arc<BTreeSet<Slot>>,
    pub(super) reads: &'a Reads,
    /// How many they are.
    pub(super) replays: usize,
}

/// The events of one lane that a subscriber missed.
pub(crate) struct Replay {
    reads: Reads,
    snapshot: Arc<Snapshot>,
    /// The first slot that is yet to be read from the store.
    unread: Option<Slot>,
    reading: Option<Reply<Page>>,
    page: VecDeque<TimedEvent>,
    recent: VecDeque<TimedEvent>,
    orphans: Orphans,
    /// The read of what has been dropped, until its events have become the first page.
    dropped: Option<Reply<VecDeque<TimedEvent>>>,
    /// The slots that were opened behind the subscriber's root, and whose verdicts are not among `recent`.
    late: VecDeque<Slot>,
    /// The roots that have been refused since the subscriber's root, and are not among `recent`.
    refused: VecDeque<BlockRef>,
    /// What the subscriber is yet to be told that the replay lacks.
    lack: Option<Error>,
    /// The slot after the lane's root, if there are other replays.
    gap_from: Option<Slot>,
    /// Whether the unread missing slots have been left to a [`Gap`].
    has_left_gap: bool,
}

impl Replay {
    /// The replay of the lane of `from`, whose remembered events are `recent`.
    pub(super) fn new(
        source: &Source,
        recent: &[&TimedEvent],
        resume @ Resume { from, .. }: Resume,
    ) -> Self {
        let Source { protocol, now, reads, .. } = *source;
        let lanes = protocol.cluster().lanes();
        let lane = lanes.lane_of(from);
        let (start, named) = (protocol.start_of(lane), resume.is_by_slot.then_some(from));
        let last_gone = start.and_then(|it| it.parent).filter(|it| protocol.is_gone(it.slot));
        // A subscriber from slot 0 is content with a late start, but none is without the blocks that are forgotten.
        let has_followed = resume.has_followed
            || last_gone.is_some()
            || protocol.has_forgotten(from) && lanes.slot_of(from) > Slot(0);
        let is_told = last_gone.is_some_and(|it| Some(it.slot) == named);
        let gap =
            start.filter(|it| !is_told && Resume { has_followed, ..resume }.has_gap_before(it));
        let lack = gap.map(|it| Error::BeforeStart { slot: from, start: it.block });
        // A node that joined late knows nothing of the slots before its start. One that has forgotten still knows that
        // those after the start's parent are empty.
        let after_gone = last_gone.map(|it| next_in_lane(lanes, it.slot));
        let known_from = after_gone.unwrap_or(protocol.start_slot_of(lane));
        // A start that is still awaited may be replaced by an earlier one, so the blocks before it are replayed.
        let from = start.map_or(from, |_| from.max(known_from));
        let mut recent = remembered_since(recent, from, known_from);
        let schedule = protocol.reporting_schedule();
        let forks = Forks::of(protocol, lane);
        // A wrong clock can put years between the running slot and the root, or the latest block.
        // So the slots are walked only as far as the root, or as the node takes shreds.
        let after_root = forks.root.map_or(Slot(0), |root| root.slot.next());
        let end = schedule.latest_certain(now).map_or(Slot(0), Slot::next).max(after_root);
        let remembered = HashSet::from_iter(recent.iter().flat_map(|timed| facts(&timed.event)));
        let mut verdicts = source.verdicts[lane].since(from);
        let (mut late, whole_from) = (std::mem::take(&mut verdicts.late), verdicts.whole_from);
        late.retain(|&it| it >= known_from && !remembered.contains(&Fact::Verdict(it)));
        let (mut refused, refusals_whole_from) = source.verdicts[lane].refusals(resume);
        refused.retain(|&it| !remembered.contains(&Fact::Refused(it)));
        let snapshot = Arc::new(Snapshot {
            lane,
            from,
            owed_from: if resume.has_passed(from) { from.next() } else { from },
            named,
            is_named_gone: is_told,
            page_len: SMALLEST_PAGE.max(PAGE / source.replays),
            verdicts,
            forks,
            judged: schedule.earliest_overlapping(from).max(known_from)..end,
            schedule,
            undecided: source.undecided.clone(),
            remembered,
            cluster: protocol.cluster().clone(),
        });
        // The node does not know which forgotten blocks the subscriber still waits to hear of.
        let forgotten = protocol.first_kept(lane).map(Event::ForgottenBefore);
        recent.extend(forgotten.map(|event| snapshot.timeless(event)));
        let shared = snapshot.clone();
        // The subscriber may have been told of a fork that was dropped before what is now the start.
        let dropped = Some(reads.start(move |reader| Ok(shared.dropped(reader, resume.from))));
        Self {
            reads: reads.clone(),
            snapshot,
            unread: Some(Slot(0)),
            reading: None,
            page: VecDeque::new(),
            orphans: Orphans::among(&recent, from),
            recent,
            dropped,
            late: late.into(),
            refused,
            lack: lack.or(whole_from.max(refusals_whole_from).map(Error::Forgotten)),
            gap_from: (source.replays > 1).then_some(after_root),
            has_left_gap: false,
        }
    }

    /// The memory that its copies of the forks and the verdicts take.
    pub(super) fn bytes(&self) -> usize {
        let forks = self.snapshot.forks.blocks.capacity() * size_of::<Fork>();
        let refused = self.refused.capacity() * size_of::<BlockRef>();
        forks + refused + self.snapshot.verdicts.bytes() + self.late.capacity() * size_of::<Slot>()
    }

    /// Whether `event` settles a slot after the one that the subscriber asked for.
    pub(super) fn is_progress(&self, event: &Event) -> bool {
        matches!(*event, Event::Rooted(BlockRef { slot, .. }) | Event::Missing(slot) if slot > self.snapshot.from)
    }

    /// Leaves the other missing slots for later, if `event` was one after the root and more pages follow.
    pub(super) fn leave_gap_after(&mut self, event: &Event) -> Option<Gap> {
        let is_in_gap = matches!(*event, Event::Missing(slot) if slot >= self.gap_from?);
        if !is_in_gap || self.unread.is_none() || self.has_left_gap {
            return None;
        }
        let is_left = |it: &TimedEvent| matches!(it.event, Event::Missing(slot) if Some(slot) >= self.gap_from);
        let (page, recent);
        (page, self.page) = self.page.drain(..).partition(is_left);
        (recent, self.recent) = self.recent.drain(..).partition(is_left);
        self.has_left_gap = true;
        Some(Gap::new(self.reads.clone(), self.snapshot.clone(), page, self.unread, recent))
    }

    /// The next event, or `None` after the last. After an error, the next call tries the same read
    /// again. The proofs that it has to leave out are added to `owed`.
    pub(crate) async fn next(
        &mut self,
        owed: &mut BTreeSet<(Slot, PublicKey)>,
    ) -> Result<Option<TimedEvent>, Error> {
        if let Some(lack) = self.lack.take() {
            return Err(lack);
        }
        // These come first, since a subscriber that is cut off resumes from the latest root that it has seen.
        if let Some(slot) = self.late.pop_front() {
            return Ok(Some(self.snapshot.timeless(Event::Missing(slot))));
        } else if let Some(block) = self.refused.pop_front() {
            return Ok(Some(self.snapshot.timeless(Event::RootRefused(block))));
        } else if let Some(reading) = &mut self.dropped {
            let dropped = reading.await;
            self.dropped = None;
            self.page = dropped?;
        }
        while let Some(first) = self.unread.filter(|_| self.page.is_empty()) {
            let Page { events, damaged, next } = self.read_page(first).await?;
            (self.page, self.unread) = (events, next);
            owed.extend(damaged);
        }
        let mut remembered = std::iter::from_fn(|| self.recent.pop_front());
        let next = self.page.pop_front();
        let next = next.or_else(|| remembered.find(|timed| !self.orphans.contains(&timed.event)));
        Ok(next.inspect(|timed| self.orphans.note_told(&timed.event)))
    }

    /// Reads the page that begins at `first`.
    async fn read_page(&mut self, first: Slot) -> Result<Page, Error> {
        let (snapshot, with_missing) = (self.snapshot.clone(), !self.has_left_gap);
        let read = move |reader: &Reader| snapshot.page(reader, first, with_missing);
        let page = self.reading.get_or_insert_with(|| self.reads.start(read)).await;
        self.reading = None;
        page
    }
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::{Validator, ValidatorFile};
    use kestrel_shred::{BlockId, ClusterId, SecretKey};
    use kestrel_testkit::FrailDisk;

    use super::*;

    #[test]
    fn a_refusal_that_follows_the_subscribers_root_is_replayed_although_its_slot_is_earlier() {
        let [heard, unheard, root] = [4, 5, 7].map(|slot| BlockRef::made_up(Slot(slot), 0));
        let events = [Event::RootRefused(heard), Event::Rooted(root), Event::RootRefused(unheard)];
        let recent = events.clone().map(|event| TimedEvent {
            at: Time(1),
            lane: None,
            event,
            replayed: true,
        });
        let replayed = remembered_since(&recent.each_ref(), root.slot, Slot(0));
        assert_eq!(Vec::from_iter(replayed.into_iter().map(|it| it.event)), events[1..]);
    }

    #[test]
    fn forks_in_slots_that_were_never_judged_are_replayed_a_page_at_a_time() {
        let (signer, id) = (SecretKey::from_seed([1; 32]).public(), ClusterId([1; 32]));
        let validators = vec![Validator::new(signer, 1, ([127, 0, 0, 1], 1000).into())];
        let cluster = Cluster::new(ValidatorFile::new(id, 0, validators)).unwrap();
        let blocks = Vec::from_iter((0..4 * PAGE as u64).map(|number| {
            let block = BlockRef { slot: Slot(number / 2), id: BlockId([number as u8; 32]) };
            BlockInfo { block, parent: None, len: 0, signer }
        }));
        let forks = blocks.iter().map(|&info| Fork { info, connected: false }).collect();
        let snapshot = Snapshot {
            lane: Lane(0),
            from: Slot(0),
            owed_from: Slot(0),
            named: None,
            is_named_gone: false,
            forks: Forks { root: None, blocks: forks },
            schedule: cluster.schedule().clone(),
            judged: Slot(0)..Slot(0),
            page_len: PAGE,
            verdicts: Recalled::default(),
            undecided: Arc::default(),
            remembered: HashSet::new(),
            cluster: Arc::new(cluster),
        };
        let disk = Arc::new(FrailDisk::default());
        let store = kestrel_testkit::open_store(disk, "/node".as_ref(), id);
        let mut unread = Some(Slot(0));
        for blocks in blocks.chunks(2 * PAGE) {
            let Page { events: page, next, .. } =
                snapshot.page(&store.reader(), unread.unwrap(), true).unwrap();
            assert!(page.into_iter().map(|it| it.event).eq(blocks.iter().copied().map(complete)));
            unread = next;
        }
        assert_eq!(unread, None);
    }
}
