//! One validator's process. Every call to Kestrel is here.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use kestrel_node::{BlockId, Cluster, Config, Event, Lane, Node, Slot, Topic, Transport};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

use crate::dag::Dag;
use crate::votes::{OwnVotes, Tally, sign};
use crate::{EQUIVOCATOR, Result, VALIDATORS, key};

const VOTES: Topic = Topic(0);

/// A block is this many bytes of text, and then the certificate of each block that it refers to.
const TEXT_BYTES: usize = 32;

struct Proposal {
    lane: usize,
    parent: Option<BlockId>,
    references: BTreeSet<BlockId>,
    text: String,
}

struct Validator {
    me: usize,
    node: Node,
    dag: Dag,
    tally: Tally,
    own: OwnVotes,
    /// The blocks that have been fetched, and are not ordered yet.
    proposals: BTreeMap<BlockId, Proposal>,
    /// The blocks that are needed, and are not in the graph yet.
    wanted: BTreeSet<BlockId>,
    /// The lowest slot that this validator may still propose in.
    floor: Slot,
    /// A node refuses to sign a slot twice, so the equivocator has a second one with the same key.
    twin: Option<Transport>,
    /// The second version of the equivocator's latest block.
    rival: Option<BlockId>,
}

pub async fn run(me: usize, cluster: Cluster, folder: &Path) -> Result<()> {
    let mut config = Config::new(cluster.clone(), key(me), folder.join("blocks"));
    config.hook = Some(Box::new(crate::Lossy { equivocates: me == EQUIVOCATOR }));
    let node = Node::start(config)?;
    let (mut votes, mut events) = (node.votes(VOTES).await?, node.subscribe(None).await?);
    // All processes here share a clock. A real ledger takes its floor from a record of its own.
    let floor = running_slot(&node).await?.next();
    node.allow_signing_from(floor).await?;
    node.set_last_cut(&[None; VALIDATORS]).await?; // The order is worked out from genesis at each start.
    let mut twin = None;
    if me == EQUIVOCATOR {
        let mut config = Config::without_ledger(cluster, key(me));
        config.bind = Some("127.0.0.1:0".parse()?);
        config.hook = Some(Box::new(crate::Accomplice));
        twin.insert(Transport::start(config)?).allow_signing_from(floor).await?;
    }
    let own = OwnVotes::open(&folder.join("votes"))?;
    let (dag, tally, proposals, wanted, rival) = Default::default();
    let mut this = Validator { me, node, dag, tally, own, proposals, wanted, floor, twin, rival };

    let (mut asked, mut fetches) = (BTreeSet::new(), JoinSet::new());
    let mut ticks = interval(Duration::from_millis(40));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            event = events.next() => {
                if let Event::Equivocation(_) = event?.event {
                    println!("proof");
                }
            }
            vote = votes.next() => this.hear(&vote?),
            Some(fetched) = fetches.join_next() => match fetched? {
                (_, Ok(block)) => this.read(&block),
                // A cut has pruned it, so it was never certified. After any other failure it is fetched again.
                (id, Err(kestrel_node::Error::NotFound(_))) => _ = this.wanted.remove(&id),
                (id, Err(_)) => _ = asked.remove(&id),
            },
            _ = ticks.tick() => {
                this.advance().await?;
                this.propose().await?;
                this.send_votes().await;
            }
        }
        for &id in this.wanted.iter().filter(|&&id| asked.insert(id)) {
            let node = this.node.clone();
            fetches.spawn(async move { (id, node.fetch_block(id).await) });
        }
    }
}

async fn running_slot(node: &Node) -> Result<Slot> {
    Ok(node.status().await?.slot.unwrap_or(Slot(0)))
}

impl Validator {
    /// Counts votes, and wants the blocks that their proposers stand by or that are certified. Votes in its
    /// own lane tell a validator that has lost its disk what it last proposed.
    fn hear(&mut self, message: &kestrel_node::Vote) {
        for id in self.tally.count(&message.bytes) {
            let lane = usize::from(self.node.lanes().lane_of_block(id).0);
            let is_proposed = || lane == self.me || message.from == key(lane).public();
            if !self.dag.has(&id) && (self.tally.is_certified(&id) || is_proposed()) {
                self.wanted.insert(id);
            }
        }
    }

    /// Takes a fetched block, and wants those that it refers to. That is all there is to catching up.
    fn read(&mut self, block: &kestrel_node::Block) {
        let (info, lane, bytes) = (block.info(), usize::from(block.lane().0), block.to_vec());
        let Some((text, certificates)) = bytes.split_at_checked(TEXT_BYTES) else { return };
        let references = self.tally.count(certificates);
        if info.signer == key(lane).public()
            && references.iter().all(|id| self.tally.is_certified(id))
        {
            self.wanted.extend(references.iter().filter(|id| !self.dag.has(id)));
            let (parent, text) = (info.parent.map(|it| it.id), text.escape_ascii().to_string());
            self.proposals.insert(info.block.id, Proposal { lane, parent, references, text });
        }
    }

    /// Adds the certified blocks to the graph, votes for the other valid ones, and roots what is final.
    async fn advance(&mut self) -> Result<()> {
        let (cut, mut waiting) = (self.dag.cut, Vec::from_iter(self.wanted.iter().copied()));
        waiting.sort_by_key(|&id| self.node.lanes().block(id).slot);
        for id in waiting {
            let Some(it) = self.proposals.get(&id) else { continue };
            let Some(vertex) = self.dag.vertex(it.lane, it.parent, it.references.clone()) else {
                continue;
            };
            if self.tally.is_certified(&id) {
                self.wanted.remove(&id);
                for id in self.dag.insert(id, vertex) {
                    let block = self.proposals.remove(&id).expect("a block is ordered once");
                    println!("{} {id} {}", block.lane, block.text);
                }
            } else if vertex.height > self.own.heights[vertex.lane] {
                self.own.save(vertex.lane, vertex.height, sign(self.me, id))?;
            }
        }
        if self.dag.cut != cut {
            self.node.set_cut(&self.dag.cut).await?;
        }
        Ok(())
    }

    /// Proposes at most one block in each slot, once this validator's last one is certified.
    async fn propose(&mut self) -> Result<()> {
        let (me, slot) = (self.me, running_slot(&self.node).await?);
        let height = self.dag.height(self.dag.tips[me]) + 1;
        let is_due = slot >= self.floor && height > self.own.heights[me];
        let Some(references) = self.dag.next_references(me).filter(|_| is_due) else {
            return Ok(());
        };
        self.floor = slot.next();

        let parent = self.dag.tips[me].map(|id| self.node.lanes().block(id));
        let paying = |payee: &str| {
            let mut bytes =
                format!("{:TEXT_BYTES$}", format!("{me} pays {payee} {slot}")).into_bytes();
            bytes.extend(references.iter().flat_map(|id| self.tally.certificate(id)));
            bytes
        };
        let lane = Lane(me as u8);
        // The peers answer only the first node, so the twin cannot wait for their word.
        let cheat = async {
            self.twin.as_ref()?.lane(lane).ok()?.broadcast(slot, parent, paying("eve")).await.ok()
        };
        let node = self.node.lane(lane)?;
        let (block, rival) = tokio::join!(node.publish(slot, parent, paying("bob")), cheat);
        self.rival = rival.map(|it| it.id);
        match block {
            Ok(block) => self.own.save(me, height, sign(me, block.id))?,
            // Nobody votes for a block before its proposer has, so the next slot can take its place.
            Err(error) => eprintln!("validator {me} skips slot {slot}: {error}"),
        }
        Ok(())
    }

    /// Sends the latest vote of each lane. The next tick makes up for one that is lost or refused.
    async fn send_votes(&self) {
        for to in 0..VALIDATORS {
            let mut votes = self.own.votes.clone();
            // The equivocator deceives each of the others in turn.
            let is_deceived =
                to != self.me && to == self.own.heights[self.me] as usize % VALIDATORS;
            if let Some(rival) = self.rival.filter(|_| is_deceived) {
                votes[self.me] = sign(self.me, rival);
            }
            _ = self.node.send_vote(key(to).public(), VOTES, votes.concat()).await;
        }
    }
}
