//! What the calls that only read may answer.
//!
//! A node changes while it answers. So an answer is wrong only if it was wrong both when the call
//! was made and when it returned.

use std::time::Duration;

use kestrel_node::{Error, Forks, Piece, Status};
use kestrel_protocol::HeldProof;
use kestrel_protocol::{BlockInfo, Time};
use kestrel_shred::{BlockId, BlockRef, SetId, Slot};

use crate::model::events::check_info;
use crate::model::ledger::Ledger;
use crate::model::node::NodeModel;
use crate::plan::Plan;
use crate::plan::ms;
use crate::story::Failure;
use crate::story::{Checked, require};

/// How long a sound disk may take to void a block once its slot's leader is known.
const VOIDING_TIME: Duration = ms(2000);

/// A block that has been read to its end, and whether it was said to be rooted.
pub type Read = Result<(BlockInfo, bool, Vec<u8>), Error>;

/// What binds a node's answer about one slot, at one instant.
#[derive(PartialEq)]
pub struct Binding {
    held: Option<BlockRef>,
    lacking_roots: Vec<BlockRef>,
    start_slot: Slot,
    pub is_forgotten: bool,
}

/// Checks a piece from `follow_bytes`. `given` has the sets of the stream's earlier pieces.
pub fn check_piece(ledger: &Ledger, given: &[SetId], piece: &Result<Piece, Error>) -> Checked {
    require!(piece.is_ok(), "ends a stream of bytes", "{piece:?}");
    let Piece { slot, number, set, previous, offset, last, data, .. } = piece.as_ref().unwrap();
    let is_true = ledger.version_of_set(*set).is_some_and(|version| {
        let (header, rest) = (version.sets[usize::from(*number)].header(), *offset as usize..);
        (header.id(), header.slot, header.previous, header.last) == (*set, *slot, *previous, *last)
            && header.len as usize == data.len()
            && version.bytes.get(rest).is_some_and(|rest| rest.starts_with(data))
    });
    require!(is_true, "returns other bytes", "set {number} of slot {slot}");
    let follows = *number == 0 || given.contains(previous);
    require!(follows, "streams a version without its beginning", "slot {slot}");
    Ok(())
}

impl NodeModel {
    /// Checks that a stream of bytes had cause to leave out `block`, which has completed: the node may no
    /// longer have a sound copy of it on its own disk.
    pub fn check_left_out(&self, ledger: &Ledger, given: &[SetId], block: BlockRef) -> Checked {
        let is_readable = self.must_hold(ledger, block)
            && !self.stored.moved.contains(&block)
            && !self.stored.damaged_slots.contains(&block.slot);
        let is_true = ledger.versions.contains_key(&block) && !given.contains(&block.id.into());
        require!(is_true && !is_readable, "ends a stream of bytes", "{block} is left out");
        Ok(())
    }

    pub fn binding(&self, ledger: &Ledger, slot: Slot, id: Option<BlockId>) -> Binding {
        let mut versions = ledger.versions_at(slot).map(|version| version.block);
        Binding {
            held: versions
                .find(|&it| id.is_none_or(|id| id == it.id) && self.must_hold(ledger, it)),
            lacking_roots: self.lacking_roots(ledger),
            start_slot: self.start_slot(ledger),
            is_forgotten: slot < self.stored.kept_from,
        }
    }

    /// Checks the answer to `block`, `block_by_id` or `await_block`.
    pub fn check_read(
        &mut self,
        ledger: &Ledger,
        now: Time,
        (slot, id): (Slot, Option<BlockId>),
        (asked_at, before): (Time, &Binding),
        answer: &Read,
    ) -> Checked {
        if before.is_forgotten {
            self.check_forgotten_read(ledger, slot, answer)?;
        }
        let error = match answer {
            Err(error) => error,
            Ok((info @ BlockInfo { block, .. }, is_rooted, bytes)) => {
                check_info(ledger, *info)?;
                let is_asked = id.map_or(block.slot == slot, |id| id == block.id);
                let is_intact = ledger.versions[block].bytes == *bytes;
                require!(is_asked && is_intact, "returns other bytes", "{block}");
                require!(!is_rooted || ledger.is_final(*block), "calls a fork rooted", "{block}");
                self.running.mended_at.entry(*block).and_modify(|at| *at = now.min(*at));
                return Ok(());
            }
        };
        let after = self.binding(ledger, slot, id);
        let is_held = before.held.is_some() && before.held == after.held;
        match error {
            Error::NotFound(_) => {
                let is_ruled_out = match id {
                    Some(id) => ledger.loses_to(BlockRef { slot, id }, ledger.tip()),
                    None => ledger.chain.range(slot..).next().is_some_and(|(&it, _)| it > slot),
                };
                require!(is_ruled_out, "denies a block that is or may become final", "slot {slot}");
                let lacking = self.still_lacking(ledger, &before.lacking_roots);
                require!(lacking.is_none(), "denies a block while it catches up", "slot {slot}");
            }
            Error::NotYetKnown(_) => {
                require!(!is_held, "lacks a block that it confirmed", "slot {slot}: {error}");
            }
            Error::BeforeStart { .. } => {
                let starts = self.stored.starts_asked.iter().map(|start| start.slot);
                let start = starts.fold(before.start_slot.max(after.start_slot), Slot::max);
                let is_true = slot < start || self.may_have_forgotten(slot);
                require!(is_true, "places a slot before its start wrongly", "{error}");
            }
            Error::Ambiguous(_, ids) => {
                let exists = |&id| ledger.versions.contains_key(&BlockRef { slot, id });
                let is_true = id.is_none() && ids.len() > 1 && ids.iter().all(exists);
                require!(is_true, "calls a slot ambiguous wrongly", "{error}");
            }
            Error::ArchiveDown(_) => {
                let is_down = asked_at < self.archive_excused_until;
                require!(is_down, "calls a sound archive down", "{error}");
                require!(
                    self.needs_archive(slot),
                    "asks its archive for a local block",
                    "slot {slot}"
                );
            }
            &Error::Damaged(block) if self.is_damage(asked_at, slot, block) => {
                self.running.mended_at.entry(block).or_insert(Time::NEVER);
            }
            _ => {
                let is_excused = matches!(error, Error::Damaged(_))
                    && asked_at < self.archive_excused_until
                    && self.needs_archive(slot);
                require!(is_excused, "cannot read a block that is not damaged", "{error}");
            }
        }
        Ok(())
    }

    /// Whether a read of `slot` may go to the archive, because its block has no sound local copy.
    fn needs_archive(&self, slot: Slot) -> bool {
        let stored = &self.stored;
        stored.moved.iter().any(|block| block.slot == slot) || stored.damaged_slots.contains(&slot)
    }

    /// Judges the error that a subscriber got. A replay reads no block and no archive, so no fault explains one.
    pub fn check_subscription_end(&self, error: &Error) -> Checked {
        Err(Failure { kind: "ends a subscription", detail: format!("{error:?}") })
    }

    /// Checks a status. `lacking` has the [lacking roots](Self::lacking_roots) when it was asked for.
    pub fn check_status(
        &self,
        ledger: &Ledger,
        (asked_at, lacking): (Time, &[BlockRef]),
        status: &Status,
    ) -> Checked {
        let is_recent = match ledger.plan.is_clock() {
            true => status
                .lanes
                .iter()
                .filter_map(|lane| lane.root)
                .any(|it| status.now < status.clock.start(it.slot) + status.max_root_age),
            false => self.running.rooted_at.is_some_and(|at| asked_at < at + status.max_root_age),
        };
        require!(
            status.currency.is_err() || is_recent,
            "says current with an old root",
            "{status:?}"
        );
        check_slot(&ledger.plan, status)?;
        let lacking = self.still_lacking(ledger, lacking);
        let is_true = status.readiness.is_err() || lacking.is_none();
        require!(is_true, "says ready while it is behind", "it lacks {}", lacking.unwrap());
        let is_final = status.root.is_none_or(|root| ledger.is_final(root));
        require!(is_final && status.root <= self.stored.root, "reports a wrong root", "{status:?}");
        Ok(())
    }

    pub fn check_forks(&self, ledger: &Ledger, now: Time, forks: &Forks) -> Checked {
        for fork in &forks.blocks {
            let (block, plan) = (fork.info.block, &ledger.plan);
            check_info(ledger, fork.info)?;
            let opened_at = self.running.opened.get(&block.slot).map(|&(_, at)| at);
            let is_overdue = opened_at.is_some_and(|at| now > at + VOIDING_TIME)
                && now > self.disk_excused_until
                && self.is_undeceived(plan, block.slot);
            let may_stay = ledger.is_rightful(block) || !is_overdue;
            require!(may_stay, "keeps a block that its leader did not sign", "{block}");
        }
        Ok(())
    }

    pub fn check_proofs(&self, ledger: &Ledger, proofs: &[HeldProof]) -> Checked {
        proofs.iter().try_for_each(|proof| self.check_proof(ledger, proof, proof.leader_confirmed))
    }
}

/// Checks that a node on the clock names the running slot and its slot time, unless it says that it lacks the epoch.
fn check_slot(plan: &Plan, status: &Status) -> Checked {
    let has_epoch = |&slot: &Slot| status.horizon.is_none_or(|it| slot <= it.last_slot);
    let Some(slot) = status.slot.filter(|it| plan.is_clock() && has_epoch(it)) else {
        return Ok(());
    };
    let place = plan.lanes.first_place(slot);
    let (start, len) = (plan.slot_start(place), plan.slot_len(place));
    let is_right = (start..start + len).contains(&status.now) && status.clock.slot_len == len;
    require!(is_right, "tells a wrong slot or slot time", "{status:?}");
    Ok(())
}
