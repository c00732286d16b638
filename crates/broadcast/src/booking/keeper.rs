//! Booking the slots of other validators, each for one reference only (B3 to B5), and telling other keepers of them (B10).
//!
//! A member reaches nothing but its own pages, each of which has a fixed size and a budget.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outcome::DropReason;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::{CLOCK_TOLERANCE, Time, ms};
use kestrel_link::wire::booking::{Book, Booked};
use kestrel_link::wire::keeping::{Entries, Holdings, Keeping, Roll, Share};
use kestrel_link::wire::message::Message;
use kestrel_link::wire::nonce::Nonce;
use kestrel_shred::{PublicKey, Slot};

use super::HORIZON;
use super::file::{Doubt, File, KeeperResult, KeeperTask, KeptLine, PageName};
use super::page::Page;
use super::recovery::{Progress, Verdict};
use super::roll::{RollCall, roll};
use super::rounds::BATCH_GAP;
use super::standing::{Began, Standing};
use crate::policy::SEND_BY;

/// For this long after a request, those of the key's earlier terms are ignored.
const PRECEDENCE: Duration = ms(2000);

/// A key may have a thousand requests answered in a second, and as many slots booked.
const COST: Duration = ms(1);
const BURST: Duration = ms(1000);

/// So many members that no kept epoch lists are remembered, since a node may be given its epochs again.
const UNLISTED_PEERS: usize = 4096;

/// Another member, as a keeper.
#[derive(Default)]
struct Peer {
    /// The lowest and the highest id that it has given for its file, or 0.
    files: [u64; 2],
    spent: RateLimiter,
}

pub(crate) struct Keeper {
    /// There are at most two for each key that a kept epoch lists. This node's own have what it has asked for.
    pages: BTreeMap<PageName, Page>,
    /// The pages that have been dropped had no later slots.
    forgotten: Slot,
    peers: BTreeMap<PublicKey, Peer>,
    /// Each member's latest request that has waited for the roll call.
    deferred: BTreeMap<PublicKey, (Nonce, Book)>,
    began: Began,
    standing: Standing,
    file: File,
}

impl Keeper {
    pub(crate) fn new(env: &Env) -> Self {
        let (pages, forgotten, peers, deferred, standing, file) = Default::default();
        let began = (env.now, env.cluster.clock().wall);
        let mut new = Self { pages, forgotten, peers, deferred, began, standing, file };
        new.follow_epochs(env);
        new
    }

    /// The node has taken another key, under which another host may have booked slots.
    pub(crate) fn begin_anew(&mut self, env: &Env) {
        self.began = (env.now, env.cluster.clock().wall);
        self.standing.call_roll_anew();
        self.follow_epochs(env);
    }

    /// Opens the file once it may be needed, so that a cluster without bookings has none.
    pub(crate) fn follow_epochs(&mut self, env: &Env) {
        if bookers(env).next().is_some() {
            self.standing.follow_epochs(env);
            if env.schedule().is_opened_by_client() {
                self.file.open();
            }
        }
    }

    /// Whether a kept epoch has it keep another member's slots.
    pub(crate) fn has_duty(env: &Env) -> bool {
        bookers(env).any(|it| Some(it) != env.me)
    }

    /// Why it books nothing for some member, although its file can be written.
    pub(crate) fn doubt(&self, env: &Env) -> Option<Doubt> {
        self.standing.doubt(env)
    }

    fn follow_term(&mut self, env: &Env) {
        if self.file.is_read() {
            self.standing.follow_term(env);
        }
    }

    pub(crate) fn handle(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        (nonce, book): (Nonce, &Book),
    ) -> Result<(), DropReason> {
        check(env, from, book)?;
        self.follow_term(env);
        let needs_file = env.schedule().is_opened_by_client();
        let (key, epoch) =
            (*env.cluster.key(from), env.cluster.epoch_of_slot(book.slots[0]).spec());
        let share = Share { leader: key, epoch: epoch.first_slot };
        if needs_file && !self.is_sure_of(share) {
            self.standing.recovery.iter_mut().for_each(|it| it.hurry(env.now, share));
            return Err(DropReason::Early);
        }
        let name = name_of(share);
        let page = self.pages.entry(name).or_default();
        if book.term < page.term.0 && env.now < page.term.1 {
            return Err(DropReason::Unsolicited);
        } else if !page.spent.admit(env.now, COST, BURST) {
            return Err(DropReason::OverBudget);
        }
        page.term = (book.term, env.now + PRECEDENCE);
        let has_roll = self.standing.check_roll(env, out, share, self.began);
        if needs_file && !has_roll {
            self.deferred.insert(key, (nonce, book.clone()));
            return Ok(());
        }
        let (bookable, timely_from) = (self.bookable(env, has_roll), timely_from(env));
        let page = self.pages.entry(name).or_default();
        let (reference, horizon) = (book.reference, (!needs_file).then_some(bookable.end));
        let mut answer = Booked { reference, booked: 0, refused: 0 };
        // The leader may have been given an extension of the epoch sooner.
        for (bit, &slot) in book.slots.iter().enumerate().filter(|it| *it.1 <= epoch.last_slot) {
            if page.references.get(&slot) == Some(&reference) {
                answer.booked |= 1 << bit;
            } else if (bookable.start..timely_from).contains(&slot) && !page.holds(slot) {
                continue;
            } else if bookable.contains(&slot) && page.book(slot, reference, horizon) {
                answer.booked |= 1 << bit;
                page.spent.charge(env.now, COST);
                out.count(Counter::BookingsKept);
                if needs_file {
                    self.file.add(KeptLine::Booked(name, slot, reference));
                }
            } else if slot < bookable.end {
                answer.refused |= 1 << bit;
            }
        }
        let ready = match needs_file {
            true => self.file.hold(key, nonce, answer),
            false => Some(answer),
        };
        if let Some(answer) = ready {
            out.answer_at_any_address(env, from, &Message::Booked(nonce, answer));
        }
        Ok(())
    }

    /// On the clock, that is the slots within the horizon which no earlier process of this node can have booked (B4).
    fn bookable(&self, env: &Env, has_roll: bool) -> Range<Slot> {
        if env.schedule().is_opened_by_client() {
            return self.forgotten..Slot(u64::MAX);
        }
        let (began, clock) = (self.began.0, env.cluster.clock());
        let then = self.standing.wall_at_start(self.began);
        // A step back leaves the bar where it was, unless that would idle a node that has merely booted on a fast clock.
        // The slots that such a step frees are over for the keepers whose clocks are right.
        let [least, most] = [1, 3].map(|times| clock.next_after(began + times * HORIZON));
        let first =
            clock.with_wall_offset(then).next_after(began + HORIZON).clamp(least, most.next());
        first.max(self.forgotten)..if has_roll {
            clock.next_after(env.now + HORIZON)
        } else {
            least
        }
    }

    fn is_sure_of(&self, share: Share) -> bool {
        self.file.is_read() && self.standing.is_sure_of(share)
    }

    /// Writes down what this node has `asked` for, once the file has been read, in case its keepers forget.
    pub(crate) fn note_own(&mut self, env: &Env, released: &Entries, asked: &mut Entries) {
        if !self.file.is_read() || asked.is_empty() {
            return;
        }
        self.release(env.public_key, released);
        for (slot, reference) in asked.drain(..) {
            let epoch = env.cluster.epoch_of_slot(slot).spec().first_slot;
            let name = name_of(Share { leader: env.public_key, epoch });
            if self.pages.entry(name).or_default().book(slot, reference, None) {
                self.file.add(KeptLine::Booked(name, slot, reference));
            }
        }
    }

    /// Takes a message that is no answer to this node's booker. `lowest` is the first slot that this process may sign.
    pub(crate) fn handle_keeping(
        &mut self,
        (env, out): (&Env, &mut Outputs),
        from: ValidatorIndex,
        (challenge, message): (u64, Keeping),
        lowest: Option<Slot>,
    ) -> Result<(), DropReason> {
        let key = *env.cluster.key(from);
        if !self.peers.entry(key).or_default().spent.admit(env.now, COST, BURST) {
            return Err(DropReason::OverBudget);
        } else if env.schedule().is_opened_by_client() && !self.file.has_been_tried() {
            // This node may lack the epoch that has bookings, and still have a file.
            self.file.open();
            return Err(DropReason::Early);
        }
        self.follow_term(env);
        match message {
            Keeping::Roll(roll) => self.answer_roll(env, out, from, (challenge, roll)),
            Keeping::Recall(share) => {
                if self.standing.awaits_roll(env) {
                    self.standing.roll_call.iter_mut().for_each(RollCall::hurry);
                    // It cannot tell yet whether it is sure. If its disk fails or most members are down, it never will.
                    if env.now < self.began.0 + HORIZON {
                        return Err(DropReason::Early);
                    }
                }
                let answer = Keeping::Recalled(share, self.holdings(env, share, key, lowest));
                out.send_message(env, from, &Message::Keeping(challenge, answer));
            }
            Keeping::Recalled(share, told) => {
                // The answer counts only together with how far its sender's bookings reach, which the roll tells.
                if self.standing.roll_call.as_ref().is_none_or(|it| !it.has_heard(&key)) {
                    self.standing.roll_call.iter_mut().for_each(RollCall::hurry);
                    return Err(DropReason::Unsolicited);
                }
                let recovery = self.standing.recovery.as_mut();
                let is_asked =
                    recovery.is_some_and(|it| it.hear(env, key, challenge, (share, told)));
                is_asked.then_some(()).ok_or(DropReason::Unsolicited)?;
            }
            Keeping::Release(entries) if self.file.is_read() => {
                self.release(key, &entries);
                let is_released = |book: &Book| entries.iter().any(|it| it.1 == book.reference);
                if self.deferred.get(&key).is_some_and(|it| is_released(&it.1)) {
                    self.deferred.remove(&key);
                }
                out.answer_at_any_address(
                    env,
                    from,
                    &Message::Keeping(challenge, Keeping::Released),
                );
            }
            Keeping::Release(_) | Keeping::Released => return Err(DropReason::Unsolicited),
        }
        Ok(())
    }

    /// The answer carries this node's own question, since an address that has long been silent is sent nothing else.
    fn answer_roll(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        from: ValidatorIndex,
        (echo, heard): (u64, Roll),
    ) {
        let key = *env.cluster.key(from);
        if self.standing.roll_call.as_mut().is_some_and(|it| it.hear(env, key, heard)) {
            self.standing.review_by(env.now + BATCH_GAP);
        }
        if heard.file != 0 && self.meet(key, [heard.file; 2]) && self.file.is_read() {
            self.file.add(KeptLine::Met(key, self.peers[&key].files));
        }
        if echo != 0 {
            let call = self.standing.roll_call.as_ref();
            let (challenge, file) =
                call.map_or((0, 0), |it| (it.challenge_for(&key), self.standing.heading.id));
            let mut answer = Roll { echo, known: self.peers[&key].files, ..roll(env, file) };
            // The file may have slots of epochs that this node has yet to be given again.
            let booked = self.pages.values().map(|it| Slot(it.end().0.saturating_sub(1)));
            answer.last_slot = booked.fold(answer.last_slot, Slot::max);
            // An answer is asked for only once, or two nodes that miss each other's challenges would never stop.
            let challenge = if heard.echo == 0 { challenge } else { 0 };
            out.answer_at_any_address(
                env,
                from,
                &Message::Keeping(challenge, Keeping::Roll(answer)),
            );
        }
    }

    /// Notes ids of a peer's file, and returns whether that was news.
    fn meet(&mut self, key: PublicKey, [lowest, highest]: [u64; 2]) -> bool {
        let files = &mut self.peers.entry(key).or_default().files;
        let lowest = if files[0] == 0 { lowest } else { lowest.min(files[0]) };
        let known = [lowest, highest.max(files[1])];
        std::mem::replace(files, known) != known
    }

    /// A leader adds what its floor and its log say, and so is sure only once it has a floor.
    fn holdings(
        &self,
        env: &Env,
        share: Share,
        asker: PublicKey,
        lowest: Option<Slot>,
    ) -> Holdings {
        let lowest = if share.leader == env.public_key { lowest } else { Some(Slot(0)) };
        let least = lowest.unwrap_or_default().max(self.forgotten);
        let page = self.pages.get(&name_of(share));
        let (bar, entries) = page.map_or((least, Vec::new()), |it| it.tell(least));
        let is_sound = self.file.is_read() && self.standing.is_sound_for(env, share, asker);
        Holdings { is_sound: is_sound && lowest.is_some(), bar, entries }
    }

    fn release(&mut self, key: PublicKey, entries: &Entries) {
        for name in [true, false].map(|is_of_first_epoch| PageName { key, is_of_first_epoch }) {
            let Some(page) = self.pages.get_mut(&name) else { continue };
            for &(slot, reference) in entries.iter().filter(|it| page.release(it.0, it.1)) {
                self.file.add(KeptLine::Released(name, slot, reference));
            }
        }
    }

    /// Drops the pages whose epochs have been forgotten. Those may be given again, so their slots stay barred.
    pub(crate) fn sweep(&mut self, env: &Env) {
        let is_old = |_: &_, page: &mut Page| page.end() < env.cluster.kept_from();
        let ends = self.pages.extract_if(.., is_old).map(|(_, page)| page.end());
        self.forgotten = ends.fold(self.forgotten, Slot::max);
        if self.peers.len() > env.cluster.keys().len() + UNLISTED_PEERS {
            self.peers.retain(|key, _| env.cluster.index_of(key).is_some());
        }
    }

    pub(crate) fn wake_at(&self) -> Time {
        self.file.wake_at().min(self.standing.wake_at())
    }

    /// Asks the peers, and begins the file's next task.
    pub(crate) fn tick(&mut self, env: &Env, out: &mut Outputs) {
        if !env.schedule().is_opened_by_client() {
            return self.standing.take_time(env, out, self.began.0);
        }
        self.follow_term(env);
        if self.standing.wake_at() <= env.now {
            let lessons = self.standing.tick(env, out, self.file.is_saved());
            self.forgotten = self.forgotten.max(lessons.bar);
            for (share, Verdict { told, is_of_keepers }) in lessons.shares {
                let page = self.pages.entry(name_of(share)).or_default();
                // The keepers' word would do for an empty file. An old entry may have been released since (B12).
                let slots = share.epoch..=env.cluster.epoch_of_slot(share.epoch).spec().last_slot;
                let entries = told.iter().flat_map(|it| &it.entries);
                for (slot, _) in entries.filter(|it| is_of_keepers && slots.contains(&it.0)) {
                    page.references.remove(slot);
                }
                told.iter().for_each(|it| page.learn(it));
            }
        }
        self.send_answers(env, out);
        self.handle_deferred(env, out);
        if std::mem::take(&mut self.standing.has_changed) {
            self.file.rewrite();
        }
        if self.file.wake_at() <= env.now {
            let first =
                [KeptLine::Forgotten(self.forgotten), KeptLine::Heading(self.standing.heading)];
            let progress = self.standing.recovery.iter().flat_map(|it| it.progress.lines());
            self.file.begin_task(env.now, || {
                first.into_iter().chain(progress).chain(lines(&self.pages, &self.peers)).collect()
            });
        }
    }

    /// Each has one more chance once the roll has been weighed, since its leader asks again anyway.
    fn handle_deferred(&mut self, env: &Env, out: &mut Outputs) {
        if self.standing.has_weighed_roll() {
            for (key, (nonce, book)) in std::mem::take(&mut self.deferred) {
                let from = env.cluster.index_of(&key);
                _ = from.map(|from| self.handle(env, out, from, (nonce, &book)));
            }
            self.deferred.clear();
        }
    }

    pub(crate) fn poll_task(&mut self) -> Option<KeeperTask> {
        self.file.task.take()
    }

    pub(crate) fn end_task(&mut self, env: &Env, out: &mut Outputs, result: KeeperResult) {
        let was_saved = self.file.is_saved();
        if let Some(lines) = result.as_ref().ok().filter(|_| !self.file.is_read()) {
            self.recall(env, lines);
        }
        out.count_many(
            Counter::KeeperFileFailures,
            (result.is_err() && Self::has_duty(env)).into(),
        );
        if !was_saved {
            self.standing.review_by(env.now);
        }
        self.file.end_task(env.now, result.is_ok());
        self.send_answers(env, out);
    }

    fn send_answers(&mut self, env: &Env, out: &mut Outputs) {
        if std::mem::take(&mut self.standing.has_fallen) {
            self.file.drop_answers();
        }
        for (key, nonce, answer) in self.file.take_answers() {
            if let Some(to) = env.cluster.index_of(&key) {
                out.answer_at_any_address(env, to, &Message::Booked(nonce, answer));
            }
        }
    }

    fn recall(&mut self, env: &Env, lines: &[KeptLine]) {
        let (mut heading, mut found) = (None, lines.is_empty().then_some(Doubt::New));
        let mut progress = Progress::default();
        for &line in lines {
            match line {
                KeptLine::Booked(name, slot, reference) => {
                    self.pages.entry(name).or_default().book(slot, reference, None);
                }
                KeptLine::Released(name, slot, reference) => {
                    self.pages.entry(name).or_default().release(slot, reference);
                }
                KeptLine::Rivals(name, slot, rivals) => {
                    self.pages.entry(name).or_default().rivals.insert(slot, rivals);
                }
                KeptLine::Barred(name, bar) => self.pages.entry(name).or_default().bar = bar,
                KeptLine::Forgotten(slot) => self.forgotten = slot,
                KeptLine::Met(key, files) => _ = self.meet(key, files),
                KeptLine::Learnt(_) | KeptLine::Word(..) | KeptLine::Reach(..) => {
                    progress.read(line)
                }
                KeptLine::Heading(it) => heading = Some(it),
                KeptLine::Found(doubt) => found = Some(doubt),
            }
        }
        self.standing.begin(env, (heading, progress), found);
    }
}

fn lines(
    pages: &BTreeMap<PageName, Page>,
    peers: &BTreeMap<PublicKey, Peer>,
) -> impl Iterator<Item = KeptLine> {
    let pages = pages.iter().flat_map(|(&name, page)| {
        let booked =
            page.references.iter().map(move |(&slot, &it)| KeptLine::Booked(name, slot, it));
        let rivals = page.rivals.iter().map(move |(&slot, &it)| KeptLine::Rivals(name, slot, it));
        [KeptLine::Barred(name, page.bar)].into_iter().chain(booked).chain(rivals)
    });
    let met = peers.iter().filter(|(_, peer)| peer.files[0] != 0);
    met.map(|(&key, peer)| KeptLine::Met(key, peer.files)).chain(pages)
}

fn name_of(share: Share) -> PageName {
    PageName { key: share.leader, is_of_first_epoch: share.epoch == Slot(0) }
}

/// The members that book, in the kept epochs that list this node.
fn bookers(env: &Env) -> impl Iterator<Item = ValidatorIndex> {
    let own =
        env.cluster.epochs().iter().filter(|it| env.me.is_some_and(|me| it.rank(me).is_some()));
    own.flat_map(|epoch| epoch.members()).filter(|it| it.books_slots).map(|it| it.index)
}

/// On the clock, only a leader whose clock has been set back still asks for an earlier slot than this (B4).
fn timely_from(env: &Env) -> Slot {
    let running = || env.cluster.clock().slot_at(env.now - SEND_BY - CLOCK_TOLERANCE);
    (!env.schedule().is_opened_by_client()).then(running).flatten().unwrap_or_default()
}

/// Fails unless the first slot lies in an epoch that is held, in which their sender books and this node keeps.
fn check(env: &Env, from: ValidatorIndex, book: &Book) -> Result<(), DropReason> {
    let (cluster, first) = (&env.cluster, *book.slots.first().ok_or(DropReason::Malformed)?);
    let epoch = cluster.epoch_of_slot(first);
    if !cluster.governs_slot(first) {
        return Err(DropReason::NoEpoch);
    }
    let member = epoch.member(from).filter(|it| it.books_slots && it.stake > 0);
    member.ok_or(DropReason::NotLeader)?;
    env.me.filter(|&me| me != from && epoch.rank(me).is_some()).ok_or(DropReason::Unsolicited)?;
    // Whoever has stolen a transport key must not take or bar the slots of the epoch that replaces it.
    let is_later = first > cluster.epoch_at(env.now).spec().last_slot;
    let listed = epoch.transport_key(from, *cluster.key(from));
    match is_later && listed != Some(*cluster.transport_key(from)) {
        true => Err(DropReason::Early),
        false => Ok(()),
    }
}
