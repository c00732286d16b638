//! A node's calls, each of which is told in the story and checked against the model.

use std::cell::{Ref, RefMut};
use std::rc::Rc;

use kestrel_node::{BlockReader, Error, Node, RootOutcome};
use kestrel_protocol::EpochSpec;
use kestrel_protocol::Time;
use kestrel_shred::{BlockId, BlockRef, Slot};

use crate::model::ledger::{Ledger, Version};
use crate::model::node::NodeModel;
use crate::model::reads::Read;
use crate::story::{Checked, Weight};
use crate::world::{Engine, World};

/// How a call names a block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Naming {
    SlotAndId,
    SlotOnly,
    IdOnly,
    Awaited,
}

/// A client of one process. Its tasks end when that process does.
#[derive(Clone)]
pub struct Client {
    pub world: Rc<World>,
    pub me: usize,
    pub node: Node,
}

/// Lists a call among those that must return, until it does or is dropped.
struct Pending<'a>(&'a Client, String);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        let calls = &mut self.0.engine().calls;
        calls.iter().position(|call| *call == self.1).map(|index| calls.remove(index));
    }
}

impl Client {
    /// A client of the node, if that is up.
    pub fn of(world: &Rc<World>, me: usize) -> Option<Self> {
        let node = world.nodes[me].machine.borrow().process.as_ref()?.handle.clone();
        Some(Self { world: world.clone(), me, node })
    }

    pub fn spawn(&self, task: impl AsyncFnOnce(Self) + 'static) {
        self.world.tasks.spawn(Some(self.me), task(self.clone()));
    }

    pub fn model(&self) -> RefMut<'_, NodeModel> {
        self.world.nodes[self.me].model.borrow_mut()
    }

    pub fn engine(&self) -> RefMut<'_, Engine> {
        self.world.nodes[self.me].engine.borrow_mut()
    }

    pub fn ledger(&self) -> Ref<'_, Ledger> {
        self.world.ledger.borrow()
    }

    pub fn check(&self, check: impl FnOnce(&mut NodeModel, &Ledger, Time) -> Checked) {
        self.world.check(self.me, |model, ledger| check(model, ledger, self.world.now()));
    }

    /// Makes a call that must return in the end, unless it is dropped.
    pub async fn call<T>(
        &self,
        what: String,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.world.note(self.me, Weight::Detail, format!("{what} ..."));
        self.engine().calls.push(what.clone());
        let pending = Pending(self, what);
        let answer = call.await;
        self.world.counts().answers += 1;
        let outcome = answer.as_ref().map_or_else(|error| error.to_string(), |_| "ok".into());
        self.world.note(self.me, Weight::Detail, format!("... {}: {outcome}", pending.1));
        answer
    }

    pub async fn set_root(&self, block: BlockRef, by_id: bool) {
        self.model().running.roots_asked.push(block);
        let answer = match by_id {
            true => {
                self.call(format!("set_root_by_id {block}"), self.node.set_root_by_id(block.id))
                    .await
            }
            false => self.call(format!("set_root {block}"), self.node.set_root(block)).await,
        };
        self.check(|model, ledger, now| model.check_root(ledger, now, block, &answer));
    }

    /// Names the last block that is final, which takes back a mistaken root.
    pub async fn name_last_root(&self) {
        let Some(block) = self.ledger().tip() else {
            self.model().running.was_told = true;
            _ = self.call("set_last_root none".into(), self.node.set_last_root(None)).await;
            return;
        };
        self.model().running.roots_asked.push(block);
        let call = self.node.set_last_root(Some(block));
        let answer = self.call(format!("set_last_root {block}"), call).await;
        self.check(|model, ledger, now| model.check_root(ledger, now, block, &answer));
    }

    pub async fn start_from(&self, block: BlockRef) -> Result<RootOutcome, Error> {
        self.model().running.roots_asked.push(block);
        self.model().stored.ask_start(block);
        let answer = self.call(format!("start_from {block}"), self.node.start_from(block)).await;
        self.check(|model, ledger, now| model.check_start(ledger, now, block, &answer));
        answer
    }

    pub async fn open_slot(&self, slot: Slot, leader: usize) {
        let plan = &self.world.plan;
        let before = {
            let model = &mut *self.model();
            model.running.openings_asked.insert((slot, leader));
            model.ever_opened.insert(slot);
            model.stored.opened_for_rogue.extend((leader == plan.rogue()).then_some(slot));
            (model.told_leader(plan, slot), model.has_epoch_of(plan, slot))
        };
        let call = self.node.open_slot(slot, plan.public_keys[leader]);
        let answer = self.call(format!("open_slot {slot}, led by {leader}"), call).await;
        self.check(|model, ledger, now| {
            model.check_opening(ledger, now, (slot, leader), before, &answer)
        });
    }

    pub async fn add_epoch(&self, epoch: usize) {
        self.model().stored.epochs_asked.insert(epoch);
        let spec = &self.world.plan.epochs[epoch];
        if self.world.plan.is_extended[epoch] {
            let call =
                self.node.add_epoch(EpochSpec { last_slot: spec.first_slot, ..spec.clone() });
            let answer = self.call(format!("add_epoch {epoch}, for one slot"), call).await;
            if answer.is_err() {
                self.check(|model, _, now| model.check_epoch(now, epoch, &answer));
            }
        }
        let answer =
            self.call(format!("add_epoch {epoch}"), self.node.add_epoch(spec.clone())).await;
        self.check(|model, _, now| model.check_epoch(now, epoch, &answer));
    }

    pub async fn allow_signing_from(&self, floor: Slot) -> bool {
        let asked = self.model().stored.floor_asked;
        self.model().stored.floor_asked = asked.max(Some(floor));
        self.model().running.is_floor_asked = true;
        let call = self.node.allow_signing_from(floor);
        let answer = self.call(format!("allow_signing_from {floor}"), call).await;
        self.check(|model, _, now| model.check_floor(now, floor, &answer));
        answer.is_ok()
    }

    pub async fn fill_from(&self, slot: Slot) {
        // Until this call is confirmed, the node may be working on either request.
        self.model().stored.fill_from = None;
        self.model().running.fill_asked = Some(slot);
        let answer = self.call(format!("fill_from {slot}"), self.node.fill_from(slot)).await;
        self.check(|model, _, now| model.check_fill(now, slot, &answer));
    }

    /// Publishes a version, in two pieces with a pause between them.
    pub async fn publish(&self, version: &Version) -> Result<BlockRef, Error> {
        let Version { block, parent, ref bytes, .. } = *version;
        let attempt = self.model().begin_attempt(&self.ledger(), self.world.now(), version);
        let call = async {
            let split = self.world.draw(0..=bytes.len() as u64) as usize;
            let mut publisher = self.node.begin_block(block.slot, parent).await?;
            publisher.append(bytes.slice(..split)).await?;
            self.world.sleep_ms(0..=20).await;
            publisher.append(bytes.slice(split..)).await?;
            publisher.finish().await
        };
        let on = parent.map_or("genesis".into(), |parent| parent.to_string());
        let answer = self.call(format!("publish {block} on {on}"), call).await;
        self.check(|model, ledger, now| {
            model.check_publish(ledger, now, &attempt, version, &answer)
        });
        answer
    }

    /// Reads a block to its end.
    pub async fn read(&self, block: BlockRef, naming: Naming) -> Read {
        let id: Option<BlockId> = (naming != Naming::SlotOnly).then_some(block.id);
        let before = self.model().binding(&self.ledger(), block.slot, id);
        let asked_at = self.world.now();
        let call = async {
            let reader: BlockReader = match naming {
                Naming::SlotAndId | Naming::SlotOnly => self.node.block(block.slot, id).await?,
                Naming::IdOnly => self.node.block_by_id(block.id).await?,
                Naming::Awaited => self.node.await_block(block.id).await?,
            };
            Ok((reader.info(), reader.is_rooted(), reader.read_to_end().await?))
        };
        let answer = self.call(format!("read {block} ({naming:?})"), call).await;
        self.world.counts().blocks_read += u64::from(answer.is_ok());
        self.check(|model, ledger, now| {
            model.check_read(ledger, now, (block.slot, id), (asked_at, &before), &answer)
        });
        answer
    }

    /// Asks for the status, and returns whether the node is ready.
    pub async fn status(&self) -> bool {
        let (asked_at, lacking) = (self.world.now(), self.model().lacking_roots(&self.ledger()));
        let Ok(status) = self.call("status".into(), self.node.status()).await else { return false };
        self.check(|model, ledger, _| model.check_status(ledger, (asked_at, &lacking), &status));
        status.readiness.is_ok()
    }

    pub async fn forks(&self) {
        if let Ok(forks) = self.call("forks".into(), self.node.forks()).await {
            self.check(|model, ledger, now| model.check_forks(ledger, now, &forks));
        }
    }

    pub async fn proofs(&self) {
        let listed = self.call("proofs".into(), self.node.sound_proofs(Slot(0), 1000)).await;
        if let Ok((proofs, _)) = listed {
            self.check(|model, ledger, _| model.check_proofs(ledger, &proofs));
        }
    }
}
