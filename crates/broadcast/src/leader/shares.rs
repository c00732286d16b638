//! Dividing what the network carries among the lanes, and telling when a lane has room for a block (O4).
//!
//! Every node sees every signed set, so each keeps the same account without any message. A lane is served at the
//! *level*, and owes what it has signed beyond that. A block within the level is taken unless it would pile up at its
//! leader, and a larger one once its lane owes next to nothing.
//!
//! Near the limit a refusal is the harm, so a lane has credit. Beyond it, credit is only a standing queue. So a lane is
//! *pressed*, and has next to none, once it has run out and passed over a slot, or while the node has a long queue.

use std::time::Duration;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::env::Env;
use kestrel_link::law::{FRESH_FOR, Law};
use kestrel_link::rate_limiter::Rate;
use kestrel_link::time::{Time, ms};
use kestrel_shred::{Header, PAYLOAD_BYTES, Slot};

use super::advice::Advice;
use crate::policy::{HANDLING_TIME, PROMISED_WITHIN, SEEN_WITHIN, SEND_BY};

/// The other leaders have seen a block this long after it was begun.
pub(super) const NOTICED_WITHIN: Duration = SEEN_WITHIN.saturating_add(HANDLING_TIME);
/// While a grant paces a block, the sets that leave together take about this long.
pub(super) const LONGEST_BATCH: Duration = ms(200);
/// It is usually seen after about this long, so its lane is charged from that much earlier.
const TIME_TO_SEE: Duration = ms(80);
/// A lane owes for no longer than this, or for its latest block.
const MOST_OWED: Duration = ms(500);
/// A grant dips for a second after each cut, which must not cost a block that the network carries. So a block of up to this
/// many times the level is taken while its lane owes up to so many seconds.
const CREDIT: (f64, f64) = (1.7, 0.5);
/// A pressed lane may still owe this much of a slot, or the time between its blocks would go unused. One of several
/// may owe more, since their overlaps even out.
const PRESSED_CREDIT: (f64, f64) = (0.4, 0.75);
/// Nodes' accounts differ, so a lane that passes over a slot with this much of its credit used has run out.
const RUN_OUT: f64 = 0.6;
/// While signed blocks are behind, what mends them takes the rest of the links, and lanes get this much of the level.
const WHILE_BEHIND: f64 = 0.6;
/// Another leader's sets take about this many times what the capacity suggests, since duty is uneven.
const OTHERS_TAKE: f64 = 1.25;
/// The first slot with room is looked for among this many.
const MOST_SLOTS_BACK: usize = 65;
/// A block takes as much of the network as this many more bytes would, since short sets need more spare shreds.
const BYTES_FOR_A_BLOCK: f64 = 4096.0;
/// A lane is taken to want blocks like its latest for this long, since those that are refused are not seen.
const DEMAND_LIFETIME: Duration = ms(4000);
/// Each lane is left room for blocks of this many times its latest.
const ROOM_TO_GROW: f64 = 1.25;
/// What some lanes leave is lent to the others, but the level takes this long to double. All lanes may have become busy
/// at once, which their refused blocks do not show.
const DOUBLING_TIME: Duration = ms(700);
/// A leader heeds the grants of so many leaders before it.
const LEADERS_HEEDED: usize = 3;

/// A lane's latest block.
#[derive(Clone, Copy, Default)]
struct Account {
    slot: Slot,
    /// The bytes of its sets so far, and of the block before it.
    bytes: f64,
    bytes_before: f64,
    has_ended: bool,
    is_own: bool,
    seen_at: Time,
    /// How far [`Shares::served`] stood when it began, and where the blocks before it are paid off.
    began: f64,
    earlier_paid: f64,
    /// The part of its bytes that the lane was to have saved up before.
    part_saved: f64,
    pressed_until: Time,
    /// The slot of the latest set of another leader, and when that will have left.
    others: (Slot, Time),
}

impl Account {
    /// How far [`Shares::served`] must come for the lane to owe nothing.
    fn paid_at(&self, in_a_slot: f64) -> f64 {
        let saved = self.part_saved * (self.bytes - in_a_slot).max(0.0);
        self.earlier_paid.max(self.began - saved) + self.bytes
    }

    fn demand(&self, now: Time, lifetime: Duration) -> f64 {
        match (now < self.seen_at + lifetime, self.has_ended) {
            (false, _) => 0.0,
            (true, true) => self.bytes,
            (true, false) => self.bytes.max(self.bytes_before),
        }
    }
}

#[derive(Default)]
pub struct Shares {
    /// By lane.
    accounts: Vec<Account>,
    /// The bytes a second that the network carries, and that one lane may take.
    capacity: f64,
    level: f64,
    pub(crate) advice: Advice,
    /// Whether a grant sets the capacity. Otherwise the carriers' budgets divide the links, and any lane may take all.
    is_divided: bool,
    /// Whether this node has a long queue, and whether signed blocks are behind for that or any other overload.
    is_swamped: bool,
    is_behind: bool,
    /// That grant.
    pub(crate) median: Option<Rate>,
    /// The other leaders that have last begun a block, the latest first.
    leaders: Vec<ValidatorIndex>,
    /// The bytes that a lane could have sent at the level until `reviewed_at`.
    served: f64,
    reviewed_at: Time,
}

impl Shares {
    /// Takes the `capacity` that holds from now on, what this node can count on in a lane, and the `median` grant if that sets it.
    pub(crate) fn review(
        &mut self,
        env: &Env,
        (capacity, of_a_lane): (f64, f64),
        median: Option<Rate>,
    ) {
        self.median = median;
        let is_measured = median.is_some();
        let passed = (env.now - self.reviewed_at).min(SEND_BY);
        (self.served, self.reviewed_at) = (self.served(env.now), env.now);
        self.accounts.resize(env.lanes().count(), Account::default());
        let lent = if self.is_divided { self.level / self.capacity } else { 0.0 };
        let most = lent * passed.div_duration_f64(DOUBLING_TIME).exp2();
        self.advice.has_lanes = self.accounts.len() > 1;
        self.advice.note(env.now, median.map(|_| of_a_lane));
        (self.capacity, self.is_divided) = (capacity.max(1.0), is_measured);
        let fair = 1.0 / self.accounts.len() as f64;
        let part = if is_measured { self.water_level(env).min(most).max(fair) } else { 1.0 };
        self.level = self.capacity * part;
        // What was signed before the network was known to be full is lost or has arrived, and is not owed.
        let (in_a_slot, most_owed) = (self.in_a_slot(env), self.level * MOST_OWED.as_secs_f64());
        for account in &mut self.accounts {
            let credit = Self::credit_at(self.level, in_a_slot, account.bytes);
            let excess =
                account.paid_at(in_a_slot) - self.served - most_owed.max(account.bytes) - credit;
            account.earlier_paid -= excess.max(0.0);
        }
    }

    /// Notes how the latest period of the `law` went, and whether it left sets short.
    pub(crate) fn note_strain(&mut self, env: &Env, law: &Law, are_sets_short: bool) {
        let is_overloaded = (self.is_divided || law.grant().is_some())
            && self.accounts.iter().any(|it| env.now < it.pressed_until);
        self.is_swamped = law.is_swamped();
        self.is_behind = self.is_swamped || (is_overloaded && are_sets_short);
    }

    fn account(&self, env: &Env, slot: Slot) -> Option<&Account> {
        self.accounts.get(usize::from(env.lanes().lane_of(slot).0))
    }

    /// Whether the lane of `slot` is known to be offered more than it carries.
    pub(super) fn is_pressed(&self, env: &Env, slot: Slot) -> bool {
        self.is_swamped || self.account(env, slot).is_some_and(|it| env.now < it.pressed_until)
    }

    /// Whether another leader is still sending an earlier block of the lane of `slot`.
    pub(super) fn is_in_use(&self, env: &Env, slot: Slot) -> bool {
        self.account(env, slot).is_some_and(|it| it.others.0 < slot && env.now < it.others.1)
    }

    /// The part of the capacity up to which every lane can have what it wants.
    fn water_level(&self, env: &Env) -> f64 {
        let whole = self.capacity * env.cluster.clock().slot_len.as_secs_f64();
        let wanted = self
            .accounts
            .iter()
            .map(|it| ROOM_TO_GROW * it.demand(env.now, DEMAND_LIFETIME) / whole);
        let mut wanted = Vec::from_iter(wanted);
        wanted.sort_by(f64::total_cmp);
        let (mut left, mut level) = (1.0, 0.0);
        for (part, takers) in wanted.into_iter().zip((1..=self.accounts.len()).rev()) {
            level = part.min(left / takers as f64);
            left -= level;
        }
        level
    }

    /// Whether the lanes have lately wanted nearly all that the network carries.
    pub(crate) fn is_all_wanted(&self, env: &Env) -> bool {
        let wanted: f64 = self.accounts.iter().map(|it| it.demand(env.now, DEMAND_LIFETIME)).sum();
        ROOM_TO_GROW * wanted >= self.capacity * env.cluster.clock().slot_len.as_secs_f64()
    }

    /// Whether the latest block of any lane was this node's.
    pub(super) fn is_leading(&self, env: &Env) -> bool {
        self.accounts.iter().any(|it| it.is_own && env.now < it.seen_at + PROMISED_WITHIN)
    }

    fn served(&self, now: Time) -> f64 {
        let level = self.level * if self.is_behind { WHILE_BEHIND } else { 1.0 };
        self.served + level * (now - self.reviewed_at).min(SEND_BY).as_secs_f64()
    }

    /// What a lane may owe, and yet begin a block of this many `bytes`.
    fn credit_at(level: f64, in_a_slot: f64, bytes: f64) -> f64 {
        if bytes <= CREDIT.0 * in_a_slot { level * CREDIT.1 } else { 0.0 }
    }

    fn in_a_slot(&self, env: &Env) -> f64 {
        self.level * env.cluster.clock().slot_len.as_secs_f64()
    }

    /// Lanes save up different parts of a large block before they send it, and pay for the rest afterwards. So their
    /// turns are evenly spaced although they become busy together.
    fn part_to_save(&self, env: &Env, slot: Slot) -> f64 {
        let (lanes, count) = (env.lanes(), env.lanes().count() as u64);
        let rank = (lanes.slot_of(slot).0 % count + u64::from(lanes.lane_of(slot).0)) % count;
        if self.is_divided { rank as f64 / count as f64 } else { 0.0 }
    }

    /// Notes that a first wave has begun the set with this `header`.
    pub fn note_set(&mut self, env: &Env, header: &Header) {
        self.accounts.resize(env.lanes().count(), Account::default());
        let lane = usize::from(env.lanes().lane_of(header.slot).0);
        let (mut account, bytes) =
            (self.accounts[lane], (header.shape.data() * PAYLOAD_BYTES) as f64);
        if header.slot > account.slot || account.bytes == 0.0 {
            self.note_leader(env, header.slot);
            account = self.begin(
                env,
                &account,
                header.slot,
                self.served(env.now) - self.level * TIME_TO_SEE.as_secs_f64(),
            );
        }
        if header.slot == account.slot {
            account.bytes += bytes;
            (account.has_ended, account.seen_at) = (account.has_ended || header.last, env.now);
        } else {
            account.earlier_paid = account.earlier_paid.max(account.began) + bytes;
        }
        if env.signer(header.slot) != Ok(env.public_key) {
            let likely = account.bytes.max(account.bytes_before) as usize;
            let rate = self.capacity * self.part_of_pace(env, header.slot, likely);
            let takes = (OTHERS_TAKE * bytes / rate.max(1.0)).min(SEND_BY.as_secs_f64());
            let ends =
                account.others.1.max(env.now - TIME_TO_SEE / 2) + Duration::from_secs_f64(takes);
            account.others = (header.slot, ends.min(env.now + MOST_OWED));
        }
        self.accounts[lane] = account;
    }

    fn note_leader(&mut self, env: &Env, slot: Slot) {
        let other = env.signer(slot).ok().filter(|it| *it != env.public_key);
        if let Some(leader) = other.and_then(|it| env.cluster.index_of(&it)) {
            self.leaders.retain(|&it| it != leader);
            self.leaders.insert(0, leader);
            self.leaders.truncate(LEADERS_HEEDED);
        }
    }

    /// The least grant among the latest other leaders. Leading takes more of a link than relaying, so links that are too slow
    /// for a stream may show only there.
    pub(crate) fn least_grant_of_leaders(&self, env: &Env, law: &Law) -> Option<Rate> {
        self.leaders.iter().filter_map(|&it| law.grant_of(it, env.now, FRESH_FOR)?).min()
    }

    fn begin(&self, env: &Env, before: &Account, slot: Slot, began: f64) -> Account {
        let in_a_slot = self.in_a_slot(env);
        // A slot that is passed over while the lane has credit left had no block, or no leader.
        let credit = match env.now < before.pressed_until {
            true => 0.0,
            false => RUN_OUT * Self::credit_at(self.level, in_a_slot, before.bytes),
        };
        let has_run_out = slot.0 > before.slot.0 + env.lanes().count() as u64
            && before.paid_at(in_a_slot) - before.began > in_a_slot + credit;
        Account {
            pressed_until: if has_run_out {
                env.now + DEMAND_LIFETIME
            } else {
                before.pressed_until
            },
            others: before.others,
            slot,
            bytes: BYTES_FOR_A_BLOCK,
            bytes_before: before.bytes,
            has_ended: false,
            is_own: env.signer(slot) == Ok(env.public_key),
            seen_at: env.now,
            began,
            earlier_paid: before.paid_at(in_a_slot),
            part_saved: self.part_to_save(env, slot),
        }
    }

    /// The largest block that is always taken, in a lane that has this many bytes a second.
    pub(crate) fn fitting(env: &Env, rate: f64) -> usize {
        (rate * env.cluster.clock().slot_len.as_secs_f64() - BYTES_FOR_A_BLOCK) as usize
    }

    /// The longest that the shreds of one set are spread over. They leave together with those of a whole batch.
    pub(crate) fn time_for_a_batch(&self, env: &Env, slot: Slot) -> Duration {
        let largest =
            self.accounts.iter().map(|it| it.demand(env.now, PROMISED_WITHIN)).fold(0.0, f64::max);
        let rate = self.capacity * self.part_of_pace(env, slot, largest as usize);
        let time_for = |bytes: f64| {
            Duration::from_secs_f64((bytes / rate.max(1.0)).min(SEND_BY.as_secs_f64()))
        };
        time_for(largest)
            .min(LONGEST_BATCH + time_for(env.cluster.settings().coding.set_bytes() as f64))
    }

    /// The bytes a second that one lane may take.
    pub(super) fn level(&self) -> f64 {
        self.level
    }

    /// Whether the lane of `slot` has room by now for a block of more than the level, which has this many `bytes`.
    pub(super) fn has_room(&self, env: &Env, slot: Slot, bytes: usize) -> bool {
        let (lanes, in_a_slot, served) = (env.lanes(), self.in_a_slot(env), self.served(env.now));
        let Some(account) = self.account(env, slot) else { return true };
        let slot_len = env.cluster.clock().slot_len;
        // A block has to travel too, so it may begin while the last is still on its way.
        let early = self.level * SEEN_WITHIN.min(slot_len / 2).as_secs_f64();
        let slots = if lanes.count() == 1 { PRESSED_CREDIT.0 } else { PRESSED_CREDIT.1 };
        let most = if self.is_pressed(env, slot) { slots * in_a_slot } else { f64::MAX };
        let credit = Self::credit_at(self.level, in_a_slot, bytes as f64).min(most);
        // A block's sets are seen as they leave, so more of them may follow.
        let is_open = !account.has_ended && account.bytes > 0.0;
        let to_come =
            if is_open { (account.bytes_before - account.bytes).max(2.0 * early) } else { 0.0 };
        let slot_before = |back: usize| slot.0.checked_sub((back * lanes.count()) as u64).map(Slot);
        let had_room = |back: &usize| {
            slot_before(*back).filter(|&it| *back == 0 || it > account.slot).is_some_and(|slot| {
                let beyond = (bytes as f64 + BYTES_FOR_A_BLOCK - in_a_slot).max(0.0);
                let due =
                    account.paid_at(in_a_slot) + to_come + self.part_to_save(env, slot) * beyond;
                served - *back as f64 * in_a_slot + early + credit >= due
            })
        };
        let Some(passed) = (0..MOST_SLOTS_BACK).take_while(had_room).last() else { return false };
        // The latest slots' blocks cannot have been seen yet. So in a busy lane the first slot with room has the turn,
        // and if that is not used, one that is far enough from it.
        let unseen = passed % NOTICED_WITHIN.div_duration_f64(slot_len).ceil() as usize;
        account.demand(env.now, DEMAND_LIFETIME) <= in_a_slot
            || (1..=unseen).filter_map(slot_before).all(|it| env.signer(it) == Ok(env.public_key))
    }

    /// The bytes that a member receives while a block of this many `bytes` arrives in `slot`, its own included.
    ///
    /// All lanes begin a slot together and share each link evenly. So every other lane adds its usual block, or as much
    /// as this one has if that is less.
    pub(super) fn with_other_lanes(&self, env: &Env, slot: Slot, bytes: usize) -> usize {
        let others = self
            .others(env, slot)
            .map(|it| it.demand(env.now, PROMISED_WITHIN) - BYTES_FOR_A_BLOCK);
        others.fold(bytes, |sum, it| sum + bytes.min(it as usize))
    }

    fn others(&self, env: &Env, slot: Slot) -> impl Iterator<Item = &Account> {
        let own = usize::from(env.lanes().lane_of(slot).0);
        self.accounts.iter().enumerate().filter(move |it| it.0 != own).map(|it| it.1)
    }

    /// The part of each member's link at which a block of this many `bytes` is sent in `slot`.
    pub(super) fn part_of_pace(&self, env: &Env, slot: Slot, bytes: usize) -> f64 {
        let slots = (bytes as f64 + BYTES_FOR_A_BLOCK) / self.in_a_slot(env);
        if !self.is_divided || slots <= 1.0 {
            return bytes.max(1) as f64 / self.with_other_lanes(env, slot, bytes.max(1)) as f64;
        }
        // Busy lanes take turns, so each can go faster while it has one.
        let is_busy = |it: &&Account| it.demand(env.now, DEMAND_LIFETIME) > self.in_a_slot(env);
        let busy = 1 + self.others(env, slot).filter(is_busy).count();
        self.level / self.capacity * slots.min(busy as f64 / 2.0).max(1.0)
    }
}
