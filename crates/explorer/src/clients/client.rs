//! A node's calls, each of which is told in the story and checked against the model.

use std::cell::{Ref, RefMut};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use kestrel_node::{BlockReader, Error, Node};
use kestrel_protocol::{EpochSpec, OpenError, Time, WallOffset};
use kestrel_shred::{BlockId, BlockRef, Lane, Slot};

use crate::model::guesses::Guesses;
use crate::model::ledger::{Ledger, Version};
use crate::model::node::NodeModel;
use crate::model::places::InLane;
use crate::model::reads::Read;
use crate::model::subscriber::Subscriber;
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

impl Naming {
    /// How the story tells of such a read.
    pub fn describe(self, block: BlockRef) -> String {
        format!("read {block} ({self:?})")
    }
}

/// A client of one process, in one lane. Its tasks end when that process does.
#[derive(Clone)]
pub struct Client {
    pub world: Rc<World>,
    pub me: usize,
    pub lane: Lane,
    /// The handle for all lanes.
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
    /// A client of the node in the first lane, if that is up.
    pub fn of(world: &Rc<World>, me: usize) -> Option<Self> {
        let node = world.nodes[me].machine.borrow().process.as_ref()?.handle.clone();
        Some(Self { world: world.clone(), me, lane: Lane(0), node })
    }

    pub fn in_lane_of(&self, slot: Slot) -> Self {
        Self { lane: self.world.plan.lanes.lane_of(slot), ..self.clone() }
    }

    pub fn in_each_lane(&self) -> impl Iterator<Item = Self> + use<> {
        let client = self.clone();
        self.world.plan.lanes.iter().map(move |lane| Self { lane, ..client.clone() })
    }

    /// The handle for the client's lane.
    pub fn handle(&self) -> Node {
        self.node.lane(self.lane).expect("the lane exists")
    }

    pub fn places(&self) -> InLane {
        InLane(self.world.plan.lanes, self.lane)
    }

    fn slot_of(&self, place: Slot) -> Slot {
        self.world.plan.lanes.slot_of(place)
    }

    pub fn has_wrong_root(&self) -> bool {
        self.in_each_lane().any(|it| !it.model().running.wrong_roots.is_empty())
    }

    pub fn spawn(&self, task: impl AsyncFnOnce(Self) + 'static) {
        self.world.tasks.spawn(Some(self.me), task(self.clone()));
    }

    pub fn model(&self) -> RefMut<'_, NodeModel> {
        self.world.nodes[self.me].models[self.lane].borrow_mut()
    }

    pub fn subscriber(&self) -> RefMut<'_, Subscriber> {
        RefMut::map(self.engine(), |engine| engine.subscribers.entry(self.lane).or_default())
    }

    pub fn engine(&self) -> RefMut<'_, Engine> {
        self.world.nodes[self.me].engine.borrow_mut()
    }

    pub fn ledger(&self) -> Ref<'_, Ledger> {
        self.world.ledgers[self.lane].borrow()
    }

    pub fn check(&self, check: impl FnOnce(&mut NodeModel, &Ledger, Time) -> Checked) {
        self.world
            .check(self.me, self.lane, |model, ledger| check(model, ledger, self.world.now()));
    }

    /// Checks an answer that is about the whole node.
    fn check_whole(&self, check: impl Fn(&mut NodeModel, Time) -> Checked) {
        self.world.check_lanes(self.me, |model, _| check(model, self.world.now()));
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

    /// Makes a call that the node may take under a wrong clock. It does so only if it has no other call and no
    /// block of its own in hand, so that every promise still holds.
    async fn at_any_clock<T>(
        &self,
        note: fn(&mut Guesses, bool),
        call: impl Future<Output = T>,
    ) -> T {
        let (world, mut call) = (&self.world, pin!(call));
        let is_idle = || {
            let machine = world.nodes[self.me].machine.borrow();
            !machine.is_paused
                && machine.process.as_ref().is_some_and(|it| !it.node.has_mail())
                && !self.engine().calls.iter().any(|it| it.starts_with("publish"))
        };
        if world.plan.has_slot_times() && world.plan.is_clock() && is_idle() && world.mishap(0.3) {
            if let Poll::Ready(answer) = poll_fn(|cx| Poll::Ready(call.as_mut().poll(cx))).await {
                return answer;
            }
            let off_ms = world.pick([-3_600_000, -10_000, 10_000, 3_600_000]).unwrap();
            let wall = WallOffset::from_ms(off_ms);
            self.note_guesses(wall.to_wall(world.now()), note);
            world.turn_with_wrong_clock(self.me, wall);
        }
        call.await
    }

    /// Tells `note` whether the node may lack the epoch that runs at `time`.
    fn note_guesses(&self, time: Time, note: fn(&mut Guesses, bool)) {
        self.world.nodes[self.me].note(|model| {
            let lacks = model.lacks_epoch_at(&self.world.plan, time);
            note(&mut model.running.guesses, lacks);
        });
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
        let handle = self.handle();
        let call = handle.open_slot(self.slot_of(slot), plan.public_keys[leader]);
        let answer = self.call(format!("open_slot {slot}, led by {leader}"), call).await;
        if let Err(Error::Open(OpenError::TwoLanes { lane, .. })) = answer {
            let other = plan.lanes.place(self.slot_of(slot), lane);
            if other != slot
                && self.in_lane_of(other).model().running.openings_asked.contains(&(other, leader))
            {
                return;
            }
        }
        self.check(|model, ledger, now| {
            model.check_opening(ledger, now, (slot, leader), before, &answer)
        });
    }

    pub async fn add_epoch(&self, epoch: usize) {
        self.world.nodes[self.me].note(|model| _ = model.stored.epochs_asked.insert(epoch));
        self.note_guesses(self.world.now(), Guesses::note_epoch);
        let spec = &self.world.plan.epochs[epoch];
        if self.world.plan.is_extended[epoch] {
            let call =
                self.node.add_epoch(EpochSpec { last_slot: spec.first_slot, ..spec.clone() });
            let answer = self.call(format!("add_epoch {epoch}, for one slot"), call).await;
            if answer.is_err() {
                self.check_whole(|model, now| model.check_epoch(now, epoch, &answer));
            }
        }
        let call = self.at_any_clock(Guesses::note_epoch, self.node.add_epoch(spec.clone()));
        let answer = self.call(format!("add_epoch {epoch}"), call).await;
        self.note_guesses(self.world.now(), Guesses::note_epoch);
        self.check_whole(|model, now| model.check_epoch(now, epoch, &answer));
    }

    /// `floor` is the first place of a slot.
    pub async fn allow_signing_from(&self, floor: Slot) -> bool {
        self.world.nodes[self.me].note(|model| {
            model.stored.floor_asked = model.stored.floor_asked.max(Some(floor));
            model.running.is_floor_asked = true;
        });
        self.note_guesses(self.world.now(), Guesses::ask_floor);
        let call = self
            .at_any_clock(Guesses::note_floors, self.node.allow_signing_from(self.slot_of(floor)));
        let answer = self.call(format!("allow_signing_from {floor}"), call).await;
        self.note_guesses(self.world.now(), Guesses::note_floors);
        self.check_whole(|model, now| model.check_floor(now, floor, &answer));
        answer.is_ok()
    }

    pub async fn fill_from(&self, slot: Slot) {
        let slot = self.world.plan.slots_after(slot, 0);
        // Until this call is confirmed, the node may be working on either request.
        self.world.nodes[self.me]
            .note(|it| (it.stored.fill_from, it.running.fill_asked) = (None, Some(slot)));
        let call = self.node.fill_from(self.slot_of(slot));
        let answer = self.call(format!("fill_from {slot}"), call).await;
        self.check_whole(|model, now| model.check_fill(now, slot, &answer));
    }

    /// `before` is the first place of a slot.
    pub async fn forget_before(&self, before: Slot) {
        let roots = || Vec::from_iter(self.in_each_lane().map(|it| it.model().root_slot()));
        self.world.nodes[self.me].note(|it| it.stored.forgets_asked.push(before));
        let (asked_at, call) = (roots(), self.node.forget_before(self.slot_of(before)));
        let answer = self.call(format!("forget_before {before}"), call).await;
        self.world.counts().forgettings += u64::from(answer.is_ok());
        let latest =
            [&asked_at, &roots()].map(|it| it.iter().flatten().copied().max().unwrap_or_default());
        for (client, &own) in self.in_each_lane().zip(&asked_at) {
            client.check(|model, ledger, now| {
                model.check_forget(ledger, now, before, (latest, own), &answer)
            });
        }
    }

    /// Publishes a version, in two pieces with a pause between them.
    pub async fn publish(&self, version: &Version) -> Result<BlockRef, Error> {
        let Version { block, parent, ref bytes, .. } = *version;
        let plan = &self.world.plan;
        let attempt = self.model().before_attempt(&self.ledger(), self.world.now(), block.slot);
        self.world.nodes[self.me].note(|model| model.note_attempt(plan, block.slot));
        let call = async {
            let split = self.world.draw(0..=bytes.len() as u64) as usize;
            // A parent may be named by its slot, or as `id.into()` names it.
            let parent =
                parent.map(|it| if split.is_multiple_of(2) { plan.lanes.block(it.id) } else { it });
            let mut publisher = self.handle().begin_block(self.slot_of(block.slot), parent).await?;
            publisher.append(bytes.slice(..split)).await?;
            self.world.sleep_ms(0..=20).await;
            publisher.append(bytes.slice(split..)).await?;
            let mut published = publisher.finish().await?;
            self.places().slot(&mut published.slot);
            Ok(published)
        };
        let on = parent.map_or("genesis".into(), |parent| parent.to_string());
        let answer = self.call(format!("publish {block} on {on}"), call).await;
        let answer = answer.map_err(|error| self.places().error(error));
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
                Naming::SlotAndId | Naming::SlotOnly => {
                    self.handle().block(self.slot_of(block.slot), id).await?
                }
                Naming::IdOnly => self.node.block_by_id(block.id).await?,
                Naming::Awaited => self.node.await_block(block.id).await?,
            };
            let mut info = reader.info();
            self.places().info(&mut info);
            Ok((info, reader.is_rooted(), reader.read_to_end().await?))
        };
        let answer = self.call(naming.describe(block), call).await;
        let answer = answer.map_err(|error| self.places().error(error));
        self.world.counts().forgotten_reads += u64::from(before.is_forgotten);
        self.world.counts().blocks_read += u64::from(answer.is_ok());
        self.check(|model, ledger, now| {
            model.check_read(ledger, now, (block.slot, id), (asked_at, &before), &answer)
        });
        answer
    }

    /// Asks for the status, and returns whether the node is ready.
    pub async fn status(&self) -> bool {
        let (asked_at, lacking) = (self.world.now(), self.model().lacking_roots(&self.ledger()));
        let Ok(mut status) = self.call("status".into(), self.handle().status()).await else {
            return false;
        };
        status.root.iter_mut().for_each(|root| self.places().slot(&mut root.slot));
        self.check(|model, ledger, _| model.check_status(ledger, (asked_at, &lacking), &status));
        status.readiness.is_ok()
    }

    pub async fn forks(&self) {
        if let Ok(mut forks) = self.call("forks".into(), self.handle().forks()).await {
            forks.blocks.iter_mut().for_each(|fork| self.places().info(&mut fork.info));
            self.check(|model, ledger, now| model.check_forks(ledger, now, &forks));
        }
    }

    pub async fn proofs(&self) {
        let listed = self.call("proofs".into(), self.handle().sound_proofs(Slot(0), 1000)).await;
        if let Ok((mut proofs, _)) = listed {
            self.check(|_, _, _| {
                proofs.iter_mut().try_for_each(|it| self.places().proof(&mut it.proof))
            });
            self.check(|model, ledger, _| model.check_proofs(ledger, &proofs));
        }
    }
}
