//! The broadcast of one slot's block: its first wave, its later waves, and at last any ancestor that
//! many validators turn out to lack.
//!
//! ```text
//! FirstWave ─► LaterWaves ─► LackedAncestor ─► ReadingAncestor ─► AncestorWave ─► Finished
//! ```
//!
//! Later waves are also sent beside the first.

use std::sync::Arc;

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_link::io::counters::Counter;
use kestrel_link::io::env::Env;
use kestrel_link::io::outputs::Outputs;
use kestrel_link::rate_limiter::RateLimiter;
use kestrel_link::time::Time;
use kestrel_link::wire::feedback::Ack;
use kestrel_link::wire::relay_map::RelayMapId;
use kestrel_link::wire::status::Status;
use kestrel_shred::{BlockRef, CodedSet, PAYLOAD_BYTES, SecretKey, Slot};

use super::Led;
use super::outlook::Outlook;
use super::publication::{Feed, Publication};
use super::routing::FirstWavePlan;
use super::send::ancestor_wave;
use super::send::announcement::Announcement;
use super::send::audience::{Audience, Urgency};
use super::send::batch::Wave;
use super::send::first_wave::FirstWave;
use super::send::laps::Laps;
use super::send::later_waves::LaterWaves;
use super::throttle::Throttle;
use super::turns::Turns;
use crate::leader::notice::Notice;
use crate::policy::PROMISED_WITHIN;
use crate::relay::maps::RelayMaps;

/// What all of a leader's broadcasts share.
pub(super) struct Shared<'a> {
    /// The transport key, which signs relay maps.
    pub key: &'a SecretKey,
    pub maps: &'a mut RelayMaps,
    /// The ancestor of a block in a slot.
    pub ancestor_in: &'a dyn Fn(BlockRef, Slot) -> Option<BlockRef>,
    pub notices: &'a mut Vec<Notice>,
    pub turns: &'a mut Turns,
    pub first_wave_pace: &'a mut RateLimiter,
    pub spare_capacity_pace: &'a mut RateLimiter,
    /// Whether a later wave of any slot is behind its pace, for want of the link.
    pub is_link_short: bool,
    /// Whether a first wave of this node is unfinished, among the earlier slots that this tick has been through.
    pub is_sending: bool,
}

enum Stage {
    FirstWave,
    LaterWaves(BlockRef),
    /// This ancestor is to be sent once its own waves are over.
    LackedAncestor(BlockRef),
    /// The store has been asked for the ancestor. These are its sets, once it has answered.
    ReadingAncestor(Option<Vec<Arc<CodedSet>>>),
    AncestorWave(Wave),
    Finished,
}

pub(super) struct Broadcast {
    slot: Slot,
    stage: Stage,
    first_wave: FirstWave,
    later_waves: LaterWaves,
    /// With partners, these take the place of the later waves.
    laps: Option<Laps>,
    pub(super) throttle: Throttle,
}

impl Broadcast {
    /// Plans the first wave of `slot`, and queues the announcement of its relay map. `is_second` says that
    /// this process has planned the slot before.
    pub(super) fn new(
        env: &Env,
        out: &mut Outputs,
        slot: Slot,
        outlook: Outlook,
        is_second: bool,
        shared: &mut Shared,
    ) -> Self {
        // Validators that get two maps under one id relay none of the wave (R4). So the default map is used if one
        // may have been announced: by an earlier plan, or by the predecessor of a process that started this late.
        let may_have_announced = is_second
            || env.started + Announcement::lead_time(env, slot) >= env.schedule().start(slot);
        // Without notice of the slot, the announcement holds up the block, and must cost the link less (S6).
        let is_worthwhile = env.schedule().gives_notice()
            || outlook.likely_bytes >= Announcement::expected_bytes(env, slot);
        let may_announce =
            env.cluster.settings().relay_maps && is_worthwhile && !may_have_announced;
        let throttle = Throttle::new(env, out, slot, outlook);
        let (plan, id, announcement) = match out.peers.loss().filter(|_| may_announce) {
            None => (FirstWavePlan::without_measurements(env, slot), RelayMapId::DEFAULT, None),
            Some(loss) => {
                let observations = out.peers.observations(env.now, env.cluster.epoch(slot));
                let plan =
                    FirstWavePlan::new(env, slot, loss, &observations, outlook, &throttle.links);
                plan.count(out);
                shared.maps.record.note_demotions(env, slot, &plan.demoted);
                out.count(Counter::RelayMaps);
                let parts =
                    plan.map.sign(env.cluster.id(), shared.key, slot, RelayMapId::FIRST_WAVE);
                shared.maps.insert_own(&parts);
                (plan, RelayMapId::FIRST_WAVE, Some(Announcement::new(env, slot, parts)))
            }
        };
        let first_wave = FirstWave::new(env, &*shared.maps.compute, slot, id, &plan, announcement);
        let later_waves = LaterWaves::new(Audience::new(
            env,
            &out.peers,
            first_wave.trees(),
            plan.demoted,
            throttle.links.spare_time_per_shred,
        ));
        let laps = env.cluster.settings().partners.then(|| Laps::new(env, &first_wave));
        Self { slot, stage: Stage::FirstWave, first_wave, later_waves, laps, throttle }
    }

    /// Has both kinds of wave follow the members' latest reports.
    fn follow_links(&mut self, env: &Env, out: &Outputs, turns: &mut Turns) {
        if self.throttle.review(env, out, turns, &mut self.first_wave) {
            let (audience, Throttle { links, outlook, .. }) =
                (&mut self.later_waves.audience, &self.throttle);
            audience.time_per_shred = links.spare_time_per_shred;
            let times = links.spare_times(env, self.slot, outlook.likely_bytes);
            audience.progress.iter_mut().zip(times).for_each(|(it, time)| it.time_per_shred = time);
        }
    }

    /// How the waves other than the first rank. They are urgent only while the block's second is running.
    pub(super) fn urgency(&self) -> Urgency {
        match self.stage {
            Stage::FirstWave => Urgency::Usual,
            Stage::LaterWaves(_) if self.laps.as_ref().is_some_and(Laps::is_urgent) => {
                Urgency::Urgent
            }
            Stage::LaterWaves(_) => self.later_waves.urgency,
            _ => Urgency::Ancestor,
        }
    }

    /// Whether signed sets are still leaving in the first wave.
    pub(super) fn is_sending(&self) -> bool {
        self.first_wave.is_sending()
    }

    pub(super) fn is_later_wave_behind(&self, now: Time) -> bool {
        self.later_waves.is_behind(now) || self.laps.as_ref().is_some_and(|laps| laps.is_behind)
    }

    /// The memory that the block's coded sets take.
    pub(super) fn held_bytes(&self) -> usize {
        let shreds = self.first_wave.sets.iter().map(|set| set.coded.header().shape.total());
        shreds.sum::<usize>() * PAYLOAD_BYTES
    }

    /// Sends nothing more, and frees the sets, unless the first wave is still under way.
    pub(super) fn end_other_waves(&mut self) {
        if !matches!(self.stage, Stage::FirstWave) {
            (self.stage, self.first_wave.sets) = (Stage::Finished, Vec::new());
            self.later_waves.drop_queued();
            self.laps = None;
        }
    }

    pub(super) fn note_ack(&mut self, env: &Env, from: ValidatorIndex, ack: Ack) {
        if let Some(rank) = env.cluster.epoch(self.slot).rank(from) {
            self.later_waves.audience.progress[rank].note_ack(env.now, ack);
        }
    }

    /// Returns whether the status is part of this block's echo.
    pub(super) fn note_status(&mut self, now: Time, from: ValidatorIndex, status: &Status) -> bool {
        self.laps.as_mut().is_some_and(|laps| laps.echo.note_status(now, from, status))
    }

    /// Takes the sets of the ancestor that the store was asked for, the last set first.
    pub(super) fn ancestor_read(&mut self, sets: Vec<Arc<CodedSet>>) {
        if let Stage::ReadingAncestor(awaited) = &mut self.stage {
            *awaited = Some(sets);
        }
    }

    /// Sends what is due of the first wave, and adds what that produces to `led`. `publication` is the
    /// block, if it may be signed by now. Returns when to go on.
    pub(super) fn tick_first_wave(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        shared: &mut Shared,
        publication: Option<&mut Publication>,
        led: &mut Led,
    ) -> Option<Time> {
        let Stage::FirstWave = self.stage else { return None };
        if let Some(publication) = &publication {
            self.throttle.outlook = publication.outlook(self.throttle.outlook);
        }
        self.follow_links(env, out, shared.turns);
        if publication.as_ref().is_some_and(|it| it.feed != Feed::Open) {
            // A block that has been slowed down is late for that reason, and more shreds would not help.
            let is_slowed = self.throttle.is_over_capacity(env);
            let since = &mut self.later_waves.audience.last_byte_at;
            *since = if is_slowed { env.now } else { env.now.min(*since) };
        }
        self.send_first_wave(env, out, shared, publication, led)
    }

    /// Sends what is left of the first wave of a fully signed block, since there is no more time to pace it.
    pub(super) fn finish_at_once(mut self, env: &Env, out: &mut Outputs) -> Option<Notice> {
        self.first_wave.flush(env, out);
        (!env.cluster.has_forgotten(self.slot)).then(|| self.first_wave.report())
    }

    /// Sends what is due of the other waves, and adds what that produces to `led`. Returns when to go on.
    pub(super) fn tick_other_waves(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        shared: &mut Shared,
        led: &mut Led,
    ) -> Option<Time> {
        loop {
            self.stage = match &mut self.stage {
                Stage::FirstWave if self.first_wave.sets.is_empty() => return None,
                Stage::FirstWave => return self.send_later_waves(env, out, shared),
                Stage::Finished => return None,
                &mut Stage::LaterWaves(block) => match self.send_later_waves(env, out, shared) {
                    Some(go_on) => return Some(go_on),
                    None => {
                        let sets = std::mem::take(&mut self.first_wave.sets);
                        led.outcomes.extend(match &self.laps {
                            Some(laps) => laps.outcome(&sets),
                            None => self.later_waves.audience.outcome(env, sets.len()),
                        });
                        out.count_many(
                            Counter::WideFailures,
                            self.later_waves.audience.has_failed_widely.into(),
                        );
                        let lacked = ancestor_wave::widely_lacked(
                            env,
                            self.slot,
                            &self.later_waves.audience.progress,
                        );
                        let ancestor = lacked.and_then(|slot| (shared.ancestor_in)(block, slot));
                        ancestor.map_or(Stage::Finished, Stage::LackedAncestor)
                    }
                },
                &mut Stage::LackedAncestor(ancestor) => {
                    let due = env.schedule().end(ancestor.slot) + PROMISED_WITHIN;
                    if env.now < due {
                        return Some(due);
                    }
                    env.me?;
                    shared.notices.push(Notice::ReadAncestor { of: self.slot, ancestor });
                    Stage::ReadingAncestor(None)
                }
                Stage::ReadingAncestor(sets) => {
                    let signer = (shared.key, &mut *shared.maps);
                    Stage::AncestorWave(ancestor_wave::plan(
                        env,
                        out,
                        signer,
                        self.slot,
                        &self.later_waves.audience,
                        sets.as_ref()?,
                    ))
                }
                Stage::AncestorWave(wave) => {
                    match wave.send(env, out, shared.spare_capacity_pace) {
                        Some(go_on) => return Some(go_on),
                        None => Stage::Finished,
                    }
                }
            };
        }
    }

    /// Sends signed sets for as long as the pace allows, and asks for more. Returns when to go on.
    fn send_first_wave(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        shared: &mut Shared,
        mut publication: Option<&mut Publication>,
        led: &mut Led,
    ) -> Option<Time> {
        loop {
            let go_on = self.first_wave.send(env, out, shared.first_wave_pace);
            let Some(publication) = publication.as_mut() else { return go_on };
            if let (None, Feed::Signed(block)) = (go_on, publication.feed) {
                (publication.feed, publication.sent) = (Feed::Over, Some(block));
                shared.notices.push(self.first_wave.report());
                shared.notices.push(Notice::Sent(block));
                (self.stage, self.later_waves.audience.first_wave_ended) =
                    (Stage::LaterWaves(block), env.now);
                return None;
            }
            // A block that takes several slots is too costly to lose. So it leaves the one before it the links for its later
            // waves, and goes in short batches, of which a wave that has begun at the same moment spoils little.
            let Throttle { links, outlook, .. } = &self.throttle;
            let is_long = links.is_far_exceeded_by(env, outlook.likely_bytes);
            let is_taken = shared.is_sending || shared.turns.is_taken(env, self.slot, is_long);
            if self.throttle.holds_back(env, out, publication, is_taken, shared.notices) {
                return go_on.or(Some(self.throttle.review_at));
            }
            let most = if is_long { 2 } else { u16::MAX };
            let sets =
                if go_on.is_none() { publication.take_signed(env, out, most) } else { Vec::new() };
            if sets.is_empty() {
                let code_more = publication.request(env, out, go_on.is_none(), shared.notices);
                led.requested.extend(publication.awaits_signer().then_some(self.slot));
                return go_on.into_iter().chain(code_more).min();
            }
            let waiting = (publication.waiting_sets(env), publication.feed == Feed::Open);
            self.first_wave.push(env, out, &sets, waiting, shared.is_link_short);
            led.signed.extend(sets);
        }
    }

    fn send_later_waves(
        &mut self,
        env: &Env,
        out: &mut Outputs,
        shared: &mut Shared,
    ) -> Option<Time> {
        self.follow_links(env, out, shared.turns);
        if let Some(laps) = &mut self.laps {
            let pace = (&mut *shared.spare_capacity_pace, self.throttle.links.spare_time_per_shred);
            let first_wave = (&mut self.first_wave, &self.later_waves.audience);
            return laps.tick(env, out, shared.maps, pace, first_wave);
        }
        let signer = (shared.key, &mut *shared.maps);
        self.later_waves.tick(
            env,
            out,
            signer,
            shared.spare_capacity_pace,
            &mut self.first_wave.sets,
        )
    }
}
