//! Keeps a cluster running after its scenario, so that people can try it out.
//!
//! There is no script here, so this stand-in consensus reacts to the nodes' events. It gives each
//! leader a small block on top of the latest one that was sent. If a user has already begun to
//! publish in that slot, it waits for the user's block and builds on that instead. The root trails
//! the tip.
//!
//! Only a slot's leader can take a block. So that a user need not wait for a node's turn, one node,
//! the *entry*, leads every second slot after the scenario's. The validator file lists the first of those slots,
//! since nobody knows when the devnet will begin, and an epoch lists the rest. A scenario that has a `[lanes]`
//! table keeps its own schedule, and its entry is one of the nodes that lead.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::io::Write;
use std::ops::Range;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use kestrel_api::client::Event;
use kestrel_api::{Address, Client, Code, Target};
use kestrel_protocol::{BlockInfo, Cluster, EpochSpec, ValidatorFile};
use kestrel_scenario::script::Script;
use kestrel_scenario::time::{self, Micros, SECOND, Span};
use kestrel_shred::{BlockRef, Lane, PerLane, PublicKey, Slot};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::run::Run;

/// How long into each slot a user has to begin a block of their own.
const USERS_FIRST: Micros = SECOND / 10;

/// How long after its slot's start a block's line is printed.
const SHOW_AFTER: Micros = 3 * SECOND / 2;

/// How long after its slot's start a block is rooted. A user's block may build on any block that is
/// newer than that.
const ROOT_AFTER: Micros = 6 * SECOND;

/// How long a node has to answer a call, or a user to finish a block.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The devnet's epoch outlasts every run.
const LAST_SLOT: Slot = Slot(1 << 52);
/// How many slots the devnet's list of leaders covers before it repeats.
const LISTED_SLOTS: u64 = 1024;

/// A block that at least one node has completed.
struct Seen {
    info: BlockInfo,
    nodes: usize,
    /// The time from the first node completing the block, which is its leader, until the latest
    /// node did.
    spread: Span,
}

/// The blocks of one lane.
struct Chain {
    /// Those above the root.
    blocks: BTreeMap<Slot, Seen>,
    root: Option<BlockRef>,
    tip: Option<BlockRef>,
    /// The slot of a user's block that is being waited for, and when to give up on it.
    awaited: Option<(Slot, Micros)>,
}

struct Devnet<'a> {
    run: &'a Run,
    cluster: Cluster,
    clients: BTreeMap<usize, Client>,
    chains: PerLane<Chain>,
    next_shown: Slot,
    footer: ProgressBar,
}

/// Runs the devnet on the nodes in `pids` for ever.
pub(super) async fn keep(run: &Run, pids: BTreeMap<usize, u32>) -> io::Result<()> {
    let cluster = kestrel_node::read_validator_file(&run.layout.validators());
    let mut cluster = cluster.map_err(io::Error::other)?;
    let (completions, mut seen_events) = mpsc::channel(1024);
    let (mut tasks, mut clients) = (JoinSet::new(), BTreeMap::new());
    for &node in pids.keys() {
        if let Ok(client) = Client::connect(&Target::new(run.layout.api(node))).await {
            tasks.spawn(listen(client.clone(), run.clock, completions.clone()));
            clients.insert(node, client);
        }
    }
    let keeps_schedule = keeps_schedule(&run.script);
    let leading = leading_soon(&cluster, next_slot(run));
    let leaders = clients.keys().copied().filter(|node| !keeps_schedule || leading.contains(node));
    let entry = fittest(&run.script, leaders);
    let entry = entry.ok_or_else(|| io::Error::other("no node that can lead is left to keep"))?;
    if !keeps_schedule {
        let epoch = entrys_epoch(&cluster, entry);
        add_everywhere(&clients, &epoch).await;
        cluster = cluster.with_epoch(epoch).map_err(io::Error::other)?;
    }
    let footer = pin(commands(run, &pids, &run.layout.link_api(entry)?).unwrap_or_default());
    let lanes = cluster.lanes();
    let chains = PerLane::new(lanes, |lane| {
        let tip = run.script.chain.iter().rfind(|block| lanes.lane_of(block.slot) == lane);
        let tip = tip.map(|tip| lanes.block(tip.id));
        Chain { blocks: BTreeMap::new(), root: tip, tip, awaited: None }
    });
    let mut devnet = Devnet { run, cluster, clients, chains, next_shown: next_slot(run), footer };
    loop {
        let slot = next_slot(run);
        let start = start_of(run, slot);
        loop {
            tokio::select! {
                Some((lane, info, at)) = seen_events.recv() => devnet.chains[lane].count(info, at),
                () = run.clock.sleep_until(start + USERS_FIRST) => break,
            }
        }
        // This comes before publishing, because the tip's parent is known only from its event.
        while tasks.try_join_next().is_some() {}
        devnet.move_root(start - ROOT_AFTER, &mut tasks);
        devnet.publish(slot).await;
        devnet.show(start - SHOW_AFTER);
    }
}

/// Has the validator file list the leaders that are drawn for the scenario's slots, and the devnet's first.
pub(super) fn list_first_leaders(script: &Script, file: &mut ValidatorFile) {
    if keeps_schedule(script) {
        return;
    }
    let drawn = Cluster::new(file.clone()).expect("the scenario has been checked");
    let leaders =
        |slots: Range<u64>| Vec::from_iter(slots.map(|it| *drawn.key(drawn.leader(Slot(it)))));
    let entry = fittest(script, 0..file.validators.len()).expect("there is a validator");
    let first = script.scenario.slots + 1;
    let later = alternate(drawn.keys()[entry], leaders(first..first + LISTED_SLOTS));
    file.leaders = [leaders(0..first), later].concat();
    file.last_slot = Some(Slot(first + LISTED_SLOTS - 1));
}

fn keeps_schedule(script: &Script) -> bool {
    script.scenario.lanes != Default::default()
}

/// The epoch that follows the validator file's, in which `entry` leads every second slot.
fn entrys_epoch(cluster: &Cluster, entry: usize) -> EpochSpec {
    let listed = cluster.epoch(Slot(0)).spec();
    let first = listed.last_slot.next();
    let leaders = listed.leaders[first.0.saturating_sub(LISTED_SLOTS) as usize..].to_vec();
    EpochSpec {
        leaders: alternate(cluster.keys()[entry], leaders),
        ..EpochSpec::new(first..=LAST_SLOT, listed.validators.clone())
    }
}

fn leader(cluster: &Cluster, slot: Slot, lane: Lane) -> usize {
    cluster.leader(cluster.lanes().place(slot, lane)).get()
}

/// The nodes that lead any of the slots just after `first`.
fn leading_soon(cluster: &Cluster, first: Slot) -> BTreeSet<usize> {
    let of_slot = |slot| cluster.lanes().iter().map(move |lane| leader(cluster, Slot(slot), lane));
    (first.0..first.0 + LISTED_SLOTS).flat_map(of_slot).collect()
}

/// The best entry of these nodes: one without a lasting fault, and among those the one with the most stake.
fn fittest(script: &Script, nodes: impl DoubleEndedIterator<Item = usize>) -> Option<usize> {
    nodes.rev().max_by_key(|&node| (script.must_catch_up(node), script.world.nodes[node].stake))
}

/// Puts `entry` in the place of every second leader.
fn alternate(entry: PublicKey, mut leaders: Vec<PublicKey>) -> Vec<PublicKey> {
    leaders.iter_mut().step_by(2).for_each(|leader| *leader = entry);
    leaders
}

async fn add_everywhere(clients: &BTreeMap<usize, Client>, epoch: &EpochSpec) {
    let add = |client: &Client| {
        let (client, epoch) = (client.clone(), epoch.clone());
        // A node that the scenario has left frozen does not answer, and that is no error.
        async move { drop(timeout(CALL_TIMEOUT, client.add_epoch(epoch)).await) }
    };
    JoinSet::from_iter(clients.values().map(add)).join_all().await;
}

fn next_slot(run: &Run) -> Slot {
    Slot((run.clock.now() / run.script.time_of(1.0)) as u64).next()
}

fn start_of(run: &Run, slot: Slot) -> Micros {
    run.script.span_of(run.script.lanes().first_place(slot)).from
}

async fn listen(
    client: Client,
    clock: super::clock::Clock,
    to: mpsc::Sender<(Lane, BlockInfo, Micros)>,
) {
    let Ok(mut events) = client.subscribe(None).await else { return };
    while let Ok(notice) = events.next().await {
        if let Event::Complete { info, .. } = notice.event
            && to.send((notice.lane.unwrap_or_default(), info, clock.now())).await.is_err()
        {
            return;
        }
    }
}

/// The commands to suggest for another terminal, or `None` if no node is running.
fn commands(run: &Run, pids: &BTreeMap<usize, u32>, entry: &Address) -> Option<String> {
    let (last, pid) = pids.last_key_value()?;
    let watched = *pids.keys().nth(pids.len() / 2)?;
    let (kestrel, api) = (run.program.display(), |node| run.layout.api(node));
    let lines = [
        format!("\nThe devnet is running with {} nodes, and keys for tests only.", pids.len()),
        "In another terminal:\n".into(),
        format!("  {kestrel} publish --api {entry} FILE"),
        format!("  {kestrel} watch --api {}", api(watched)),
        format!("  {kestrel} get --api {} SLOT", api(watched)),
        format!("  kill {pid}  # node {last}"),
        "\nCtrl-C stops it and removes its data.".into(),
    ];
    Some(lines.join("\n"))
}

/// Keeps `text` at the bottom of the terminal, where the slots' lines cannot scroll it away. If the
/// output is not a terminal, the text is printed once.
fn pin(text: String) -> ProgressBar {
    let footer = ProgressBar::with_draw_target(None, ProgressDrawTarget::stdout());
    if footer.is_hidden() {
        _ = writeln!(std::io::stdout(), "{text}\n");
    }
    footer.set_style(ProgressStyle::with_template("{msg}").expect("the template is valid"));
    footer.set_message(text);
    footer
}

impl Chain {
    fn count(&mut self, info: BlockInfo, at: Micros) {
        let seen = self.blocks.entry(info.block.slot).or_insert(Seen {
            info,
            nodes: 0,
            spread: Span::new(at, at),
        });
        (seen.nodes, seen.spread.until) = (seen.nodes + 1, at);
        self.tip = self.tip.max(Some(info.block));
    }

    /// Makes the tip's latest ancestor that `is_old` the root, if there is one.
    fn move_root(&mut self, is_old: impl Fn(&BlockRef) -> bool) {
        let parent = |block: &BlockRef| self.blocks.get(&block.slot)?.info.parent;
        let Some(root) = std::iter::successors(self.tip, parent).find(is_old) else { return };
        (self.root, self.blocks) = (Some(root), self.blocks.split_off(&root.slot.next()));
    }
}

impl Devnet<'_> {
    /// Publishes in each lane in which no user's block is being waited for.
    async fn publish(&mut self, slot: Slot) {
        let (start, mut calls) = (start_of(self.run, slot), JoinSet::new());
        for lane in self.cluster.lanes().iter() {
            let Chain { blocks, tip, awaited, .. } = &mut self.chains[lane];
            *awaited = awaited.filter(|(slot, until)| !blocks.contains_key(slot) && start < *until);
            let leader = self.clients.get(&leader(&self.cluster, slot, lane));
            let Some(leader) = leader.filter(|_| awaited.is_none()) else { continue };
            let (leader, parent) = (leader.lane(lane), *tip);
            let bytes = format!("The devnet's own block for slot {}.\n", slot.0);
            calls.spawn(async move {
                (lane, timeout(CALL_TIMEOUT, leader.publish(slot, parent, bytes)).await)
            });
        }
        for (lane, published) in calls.join_all().await {
            match published {
                Ok(Ok(block)) => self.chains[lane].tip = Some(block),
                Ok(Err(refusal)) if refusal.code() == Code::AlreadyExists => {
                    self.chains[lane].awaited =
                        Some((slot, start + CALL_TIMEOUT.as_micros() as Micros));
                }
                _ => {}
            }
        }
    }

    /// Prints a line for each lane of each slot that started by `until`.
    fn show(&mut self, until: Micros) {
        while start_of(self.run, self.next_shown) <= until {
            for lane in self.cluster.lanes().iter() {
                let line = self.describe(self.next_shown, lane);
                self.footer.suspend(|| _ = writeln!(std::io::stdout(), "{line}"));
            }
            self.next_shown = self.next_shown.next();
        }
    }

    fn describe(&self, slot: Slot, lane: Lane) -> String {
        let fate = self.chains[lane].blocks.get(&slot).map_or("skipped".into(), |seen| {
            let ms = time::to_ms(seen.spread.until - seen.spread.from);
            let (len, nodes, all) = (seen.info.len, seen.nodes, self.clients.len());
            format!("{len:>8} bytes on {nodes} of {all} nodes in {ms:.0} ms")
        });
        let leader = leader(&self.cluster, slot, lane);
        let lane = if self.cluster.lanes().is_one() {
            String::new()
        } else {
            format!("lane {:<3} ", lane.0)
        };
        format!("slot {:<6} {lane}leader {leader:<4} {fate}", slot.0)
    }

    /// Roots each tip's latest ancestor that started by `until`.
    fn move_root(&mut self, until: Micros, tasks: &mut JoinSet<()>) {
        for chain in self.chains.values_mut() {
            chain.move_root(|block| start_of(self.run, block.slot) <= until);
        }
        let cut = Vec::from_iter(self.chains.values().map(|chain| chain.root.map(|root| root.id)));
        for client in self.clients.values() {
            let (client, cut) = (client.clone(), cut.clone());
            // A node that the user has killed does not answer, and that is no error.
            tasks.spawn(async move { drop(timeout(CALL_TIMEOUT, client.set_cut(&cut)).await) });
        }
    }
}
