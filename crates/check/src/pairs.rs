//! Finds the *pairs* that a run is measured on. A pair is one block of an honest, working leader,
//! and one other node that no fault touched while the block was on its way.

use kestrel_scenario::record::{RecordEvent, Stages};
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::{ANSWER_TIME, ON_TIME, Script, ScriptedSlot};
use kestrel_scenario::time::{self, Micros, NEVER, Span};
use kestrel_shred::PerLane;

use crate::durability::has_lost;
use crate::history::{Completion, History, Run};
use crate::report::{BlockReport, Followers, Percentiles};

/// The highest loss, and the largest share of faulty nodes, that the timeliness promise covers.
const MOST_LOSS: f64 = 0.15;
const MOST_FAULTY: f64 = 0.1;

/// How long a node may take to catch up once its clock is right again.
const CLOCK_RECOVERY: Micros = 5 * time::SECOND;

/// A node that opens a slot later than this after its last shred is too late to relay it.
const LATEST_OPENING: Micros = 500 * time::MILLI;

/// A block that an honest leader was offered while it was neither down nor cut off.
#[derive(Clone)]
pub(crate) struct Measured<'a> {
    pub slot: &'a ScriptedSlot,
    /// Whether no fault touched its leader and at least one other node. Only such blocks count in the waits.
    /// The pairs of any other block are with all nodes that run, if no node is untouched.
    pub is_undisturbed: bool,
    /// When the leader sent its last shred, or `None` if it never finished sending.
    pub last_shred: Option<Micros>,
    pub within_bounds: bool,
    pub pairs: Vec<Pair>,
    /// The pairs of the followers, which are measured apart from those of the members.
    pub followers: Vec<Pair>,
}

/// One block at one node. A wait is `None` if the node never got that far.
#[derive(Clone)]
pub(crate) struct Pair {
    pub node: usize,
    pub after_last_byte: Option<Micros>,
    pub after_last_shred: Option<Micros>,
    /// From the last byte until the node reported the block connected.
    pub connected: Option<Micros>,
    pub direct: Micros,
    /// The least that `after_last_byte` can be, given the distance and the leader's link.
    pub floor: Micros,
    pub repaired: bool,
    pub later_wave: bool,
    pub reported_missing: bool,
    pub stages: Option<Stages>,
}

impl Pair {
    pub fn on_time(&self) -> bool {
        !self.repaired && self.after_last_shred.is_some_and(|wait| wait <= ON_TIME)
    }

    /// Like [`Self::on_time`], but timed from the last byte, so that a slow leader shows.
    fn within_1s_of_last_byte(&self) -> bool {
        !self.repaired && self.is_complete_within_1s()
    }

    /// Whether the node had the block within 1 s of the last byte, with repair or without.
    pub fn is_complete_within_1s(&self) -> bool {
        self.after_last_byte.is_some_and(|wait| wait <= ON_TIME)
    }
}

pub(crate) fn measure<'a>(run: &Run<'a>) -> Vec<Measured<'a>> {
    let honest = run.script.slots.iter().filter(|slot| slot.cheat.is_none());
    honest.filter_map(|slot| measure_block(run, slot)).collect()
}

fn measure_block<'a>(run: &Run, slot: &'a ScriptedSlot) -> Option<Measured<'a>> {
    let (script, leader) = (run.script, &run.nodes[slot.leader]);
    let (span, lane) = (script.span_of(slot.slot), script.lane_of(slot.slot));
    let last_shred = leader.in_slot(slot.slot).sent;
    let until = |wait| Span::new(span.from, last_shred.unwrap_or(span.until) + wait);
    let is_out = |history: &History, span| {
        history.touched_by(span, |kind| kind.silences_node() || kind.is_dishonest())
    };
    if is_out(leader, until(ON_TIME)) {
        return None;
    }
    let receivers = |is_live: &dyn Fn(&History, Span) -> bool| {
        Vec::from_iter(run.histories().filter(|(node, history)| {
            let deadline = history.timed_from(slot.slot, until(0).until) + ANSWER_TIME;
            // A node that opens the slot only after its block has lost to the root has no use for it.
            let root = history.in_slot(slot.slot).opened.and_then(|at| script.root_at(at, lane));
            let has_lost =
                root.is_some_and(|it| it.slot > slot.slot) && !script.on_chain(slot.block());
            *node != slot.leader && !has_lost && is_live(history, Span::new(span.from, deadline))
        }))
    };
    let untouched = receivers(&|history, span| history.untouched(span));
    let has_pairs = untouched.iter().any(|&(node, _)| !script.world.is_follower(node));
    let is_undisturbed =
        has_pairs && leader.untouched(until(ON_TIME)) && is_caught_up(run, leader, slot);
    let live =
        if has_pairs { untouched } else { receivers(&|history, span| !is_out(history, span)) };
    let backlog = least_backlog(script, slot);
    let (followers, pairs): (Vec<_>, Vec<_>) = live
        .into_iter()
        .map(|(node, history)| {
            let done = history.completion(slot.block());
            let connected_at = history.connected_at(slot.block());
            let direct = script.world.one_way(slot.leader, node);
            Pair {
                node,
                after_last_byte: done.map(|done| done.at - script.last_byte_at(slot)),
                after_last_shred: done
                    .zip(last_shred)
                    .map(|(done, sent)| done.at - history.timed_from(slot.slot, sent)),
                connected: connected_at.map(|at| at - script.last_byte_at(slot)),
                direct,
                floor: direct + backlog,
                repaired: done.is_some_and(|done| done.repaired),
                later_wave: done.is_some_and(|done| done.later_wave),
                stages: done.and_then(|done| done.stages),
                reported_missing: history.in_slot(slot.slot).missing.is_some_and(|at| {
                    done.is_none_or(|done| {
                        at < done.at || !has_forgotten(script, history, done, at)
                    })
                }),
            }
        })
        .partition(|pair| script.world.is_follower(pair.node));
    let within_bounds = is_undisturbed
        && is_within_bounds(run, until(ON_TIME), |history, now| !history.untouched(now))
        && were_relays_open(run, slot, until(LATEST_OPENING).until);
    Some(Measured { slot, is_undisturbed, last_shred, within_bounds, pairs, followers })
}

/// Whether the leader of `slot` had to take its block. Long paths may make a block late, but they carry as much as
/// short ones, so they are no reason to refuse it.
pub(crate) fn had_to_be_taken(run: &Run, slot: &ScriptedSlot) -> bool {
    let is_faulty = |history: &History, span| history.touched_by(span, |kind| !kind.only_delays());
    let (leader, span) = (&run.nodes[slot.leader], run.script.span_of(slot.slot));
    let span = Span::new(span.from, span.until + ON_TIME);
    slot.cheat.is_none()
        && !is_faulty(leader, span)
        && is_caught_up(run, leader, slot)
        && is_within_bounds(run, span, is_faulty)
}

/// Whether a node that completed a block is right, by `at`, to say that it lacks it: it has lost its
/// disk since, or it has restarted since it was named a root to which the block has lost, and has
/// taken such a root.
fn has_forgotten(script: &Script, history: &History, done: Completion, at: Micros) -> bool {
    let has_won = |root| has_lost(script, done.block, Some(root));
    let mut entries = history.entries.iter();
    let named = entries.find(|it| matches!(*it.1, RecordEvent::SetRoot { root } if has_won(root)));
    let restarted = named.and_then(|it| history.first(it.0.max(done.at), &RecordEvent::Up));
    // A restart forgets a root that was only named. One that became durable just before the crash has no
    // event, and shows in the pruning that follows the restart.
    let has_taken_root = history.entries.iter().any(|&(when, event)| match *event {
        RecordEvent::Rooted { root } => when <= at && has_won(root),
        RecordEvent::Pruned { block } => when <= at + ON_TIME && block == done.block,
        _ => false,
    });
    (has_taken_root && restarted.is_some_and(|restarted| restarted <= at))
        || history.touched_by(Span::new(done.at, at), FaultKind::loses_data)
}

/// How long after the last byte the leader's link needs to send one bare copy of the block. That is
/// all of the block's time on the link if it is handed over whole, and usually none if it is streamed.
fn least_backlog(script: &Script, slot: &ScriptedSlot) -> Micros {
    let link_mbit = script.world.nodes[slot.leader].link_mbit as usize;
    let on_link = (8 * slot.len).checked_div(link_mbit).unwrap_or(0) as Micros;
    (script.publish_at(slot) + on_link - script.last_byte_at(slot)).max(0)
}

/// Whether the leader's block should be measured. A leader is excused only if a fault set it back
/// and the record shows that it is still behind, or that it was not allowed to sign. It is never
/// excused once the script has allowed it the time to catch up.
fn is_caught_up(run: &Run, leader: &History, slot: &ScriptedSlot) -> bool {
    let start = run.script.span_of(slot.slot).from;
    // If slots follow consensus, a node leads whenever its client tells it to.
    if run.script.scenario.consensus.is_some()
        || leader.in_slot(slot.slot).sent.is_some()
        || run.script.has_leader_recovered(slot)
    {
        return true;
    }
    let roots = PerLane::new(run.script.lanes(), |lane| run.script.root_at(start, lane));
    let mut rooted = run.script.chain.iter().filter(|&&block| Some(block) <= roots[block.slot]);
    let holds_root = rooted.all(|&block| leader.completion(block).is_some_and(|it| it.at <= start));
    leader.touches.iter().filter(|touch| touch.span.from < start).all(|touch| match touch.kind {
        FaultKind::Crash { .. } => touch.restarted.is_some_and(|restarted| {
            let up = leader.first(restarted, &RecordEvent::Up).unwrap_or(restarted);
            leader.first(restarted, &RecordEvent::Ready).is_some_and(|at| at <= start)
                && !run.script.is_barred(slot, Span::new(restarted, up))
        }),
        FaultKind::Clock { .. } if start < touch.span.until + CLOCK_RECOVERY => holds_root,
        kind => !kind.disables_node() || holds_root,
    })
}

/// Whether enough nodes could check and relay the slot's shreds by `deadline`. Until a node knows a
/// slot's leader it relays nothing, and so counts as cut off.
fn were_relays_open(run: &Run, slot: &ScriptedSlot, deadline: Micros) -> bool {
    if run.script.scenario.consensus.as_ref().is_none_or(|it| it.leaders_known) {
        return true;
    }
    let members = Vec::from_iter(run.script.epoch_at(run.script.span_of(slot.slot).from).members());
    let is_late =
        |&&node: &&usize| run.nodes[node].in_slot(slot.slot).opened.is_some_and(|at| at > deadline);
    members.iter().filter(is_late).count() as f64 <= MOST_FAULTY * members.len() as f64
}

/// Whether, at every instant of `span`, loss and faults were no worse than the promise allows.
fn is_within_bounds(run: &Run, span: Span, is_faulty: fn(&History, Span) -> bool) -> bool {
    let faulty_share = |at: Micros| {
        let (now, epoch) = (Span::new(at, at + 1), run.script.epoch_at(at));
        let total_stake = epoch.stakes.iter().sum::<u64>() as f64;
        let members = epoch.members().map(|node| (node, &run.nodes[node]));
        let (mut others, mut attackers, mut their_stake) = (0.0, 0.0, 0.0);
        for (node, history) in members.filter(|(_, history)| is_faulty(history, now)) {
            if history.touched_by(now, FaultKind::counts_by_stake) {
                attackers += 1.0;
                their_stake += epoch.stakes[node] as f64;
            } else {
                others += 1.0;
            }
        }
        let count = epoch.members().count() as f64;
        others / count + f64::max(attackers / count, their_stake / total_stake)
    };
    // The share of faulty nodes rises only when a fault or an epoch begins, so only those instants
    // need checking.
    let epochs = run.script.epochs.iter().map(|epoch| run.script.start_of(epoch));
    let beginnings = run.script.faults.iter().map(|fault| fault.reach().from).chain(epochs);
    let mut instants = beginnings.filter(|&at| span.contains(at)).chain([span.from]);
    run.script.worst_loss(span) <= MOST_LOSS + 1e-9
        && instants.all(|at| faulty_share(at) <= MOST_FAULTY + 1e-9)
}

impl Measured<'_> {
    /// Whether the record shows that the leader signed any of the block.
    pub fn is_signed(&self, run: &Run) -> bool {
        let at_leader = run.nodes[self.slot.leader].in_slot(self.slot.slot);
        at_leader.began_signing.or(at_leader.sent).is_some()
            || run.nodes.iter().any(|node| node.completion(self.slot.block()).is_some())
    }

    /// Whether its client had more to send.
    pub fn is_cut(&self, run: &Run) -> bool {
        self.slot.len < run.script.wanted_len(self.slot.slot)
    }

    /// The time from its last byte to its last shred, if that ever left.
    pub fn sending(&self, run: &Run) -> Option<Micros> {
        Some(self.last_shred? - run.script.last_byte_at(self.slot))
    }

    /// Whether over 1% of its pairs were not on time.
    pub fn is_late(&self) -> bool {
        self.late_pairs().count() * 100 > self.pairs.len()
    }

    /// Whether most of its pairs were not complete within 1 s of its last byte.
    pub fn is_late_from_last_byte(&self) -> bool {
        self.pairs.iter().filter(|it| !it.is_complete_within_1s()).count() * 2 > self.pairs.len()
    }

    pub fn late_pairs(&self) -> impl Iterator<Item = &Pair> {
        self.pairs.iter().filter(|pair| !pair.on_time())
    }

    /// The pair of the lane's next leader, if that is another node and is live.
    pub fn next_leader_pair(&self, script: &Script) -> Option<&Pair> {
        let next = script.slot(script.scenario.slot_after(self.slot.slot))?;
        self.pairs.iter().find(|pair| pair.node == next.leader)
    }

    /// The share of the pairs that completed within 1 s of the last byte, without repair.
    fn share_within_1s_of_last_byte(&self) -> f64 {
        let prompt = self.pairs.iter().filter(|pair| pair.within_1s_of_last_byte());
        prompt.count() as f64 / self.pairs.len() as f64
    }

    pub fn report(&self, run: &Run) -> BlockReport {
        let wave = run.nodes[self.slot.leader].in_slot(self.slot.slot).first_wave.clone();
        let (shreds_per_set, zone_sizes) = wave.unzip();
        let data_shreds = run.script.settings.coding.full().data();
        let pairs = self.pairs.len();
        let waits = percentiles(self.pairs.iter().map(|pair| pair.after_last_byte));
        BlockReport {
            slot: run.script.lanes().slot_of(self.slot.slot),
            lane: run.script.lane_of(self.slot.slot),
            height: run.script.scenario.height_of(self.slot.slot),
            leader: self.slot.leader,
            size: self.slot.len,
            pairs,
            within_bounds: self.within_bounds,
            on_time: (pairs - self.late_pairs().count()) as f64 / pairs as f64,
            within_1s_of_last_byte: self.share_within_1s_of_last_byte(),
            shreds_per_set,
            rate: shreds_per_set.map(|shreds| shreds as f64 / data_shreds as f64),
            zone_sizes,
            later_wave_pairs: self.pairs.iter().filter(|pair| pair.later_wave).count(),
            p99_ms: waits.p99,
            direct_p99_ms: percentiles(self.pairs.iter().map(|pair| Some(pair.direct))).p99,
            max_ms: waits.max,
        }
    }

    /// The wait until nodes with two thirds of the live stake had the block. The live stake is that
    /// of the leader and of the pairs' nodes.
    pub fn two_thirds_stake(&self, run: &Run) -> Option<Micros> {
        let (script, leader) = (run.script, self.slot.leader);
        let stakes = &script.epochs[script.epoch_number(self.slot.slot)].stakes;
        let own = run.nodes[leader].completion(self.slot.block());
        let own = (own.map(|done| done.at - script.last_byte_at(self.slot)), leader);
        let mut waits: Vec<_> = (self.pairs.iter().map(|pair| (pair.after_last_byte, pair.node)))
            .chain([own])
            .map(|(wait, node)| (wait, stakes[node]))
            .collect();
        waits.sort_by_key(|(wait, _)| wait.unwrap_or(NEVER));
        let live: u64 = waits.iter().map(|(_, stake)| stake).sum();
        let mut complete = 0;
        let enough = waits.into_iter().find(|(_, stake)| {
            complete += stake;
            3 * complete >= 2 * live
        });
        enough?.0
    }
}

/// How the followers fared, if there are any.
pub(crate) fn followers(run: &Run, blocks: &[Measured]) -> Option<Followers> {
    let pairs = || blocks.iter().flat_map(|block| &block.followers);
    let worst_block_within = |limit: Micros| {
        let shares = blocks.iter().filter(|block| !block.followers.is_empty()).map(|block| {
            let is_in_time = |pair: &&Pair| pair.after_last_byte.is_some_and(|wait| wait <= limit);
            block.followers.iter().filter(is_in_time).count() as f64 / block.followers.len() as f64
        });
        shares.reduce(f64::min).unwrap_or(0.0)
    };
    Some(Followers {
        count: run.script.scenario.followers.as_ref()?.count,
        pairs: pairs().count(),
        after_last_byte_ms: percentiles(pairs().map(|pair| pair.after_last_byte)),
        worst_block_within_1s: worst_block_within(ON_TIME),
        worst_block_within_3s: worst_block_within(ANSWER_TIME),
        repaired: pairs().filter(|pair| pair.repaired).count(),
    })
}

pub(crate) fn worst_node_on_time(run: &Run, blocks: &[Measured]) -> f64 {
    let mut tallies = vec![(0.0, 0.0); run.nodes.len()];
    for pair in blocks.iter().flat_map(|block| &block.pairs) {
        let (on_time, all) = &mut tallies[pair.node];
        *on_time += f64::from(pair.on_time());
        *all += 1.0;
    }
    let measured = tallies.into_iter().filter(|&(_, all)| all > 0.0);
    measured.map(|(on_time, all)| on_time / all).reduce(f64::min).unwrap_or(0.0)
}

/// Takes percentiles by nearest rank. A wait that never ended ranks as longer than any other.
pub(crate) fn percentiles(waits: impl Iterator<Item = Option<Micros>>) -> Percentiles {
    let mut waits: Vec<Micros> = waits.map(|wait| wait.unwrap_or(NEVER)).collect();
    waits.sort_unstable();
    let at = |thousandths: usize| {
        let wait = waits[(waits.len() * thousandths).div_ceil(1000).checked_sub(1)?];
        (wait < NEVER).then(|| time::to_ms(wait))
    };
    Percentiles { p50: at(500), p99: at(990), p999: at(999), max: at(1000) }
}
