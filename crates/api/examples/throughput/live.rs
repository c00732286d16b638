//! The blocks that are broadcast during a trial, and how long each node waits for them.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use kestrel_node::{BlockId, Event, Node, Slot, Upstream};
use tokio::time::{sleep, sleep_until};

use crate::network::{Network, key};
use crate::{Options, Result};

/// How long the last blocks get to reach every node.
const PATIENCE: Duration = Duration::from_secs(20);

/// The root is this long behind the latest slot.
const FINALITY_MS: u32 = 800;

/// When each block's leader was called, by its place.
type Published = RefCell<HashMap<Slot, Instant>>;

/// How long a node has waited for each block, and whether it needed repair.
type Waits = RefCell<Vec<(Duration, bool)>>;

pub async fn measure_feed(options: &Options) -> Result<()> {
    let options = Options { live_bytes: Some(options.block_bytes), ..options.clone() };
    let (network, mut nodes) = (Network::new(&options, 0, 0)?, Vec::<Node>::new());
    let cut = vec![None; network.cluster.lanes().count()];
    for index in 0..=options.peers {
        let mut config = network.config(index);
        if index == options.peers {
            let address = nodes[0].status().await?.address.to_string();
            config.upstreams.push(Upstream { key: None, address });
            config.bind = Some("127.0.0.1:0".parse()?);
        } else {
            config.feed.keys.push(key(options.peers).public());
        }
        Node::format(&config)?;
        nodes.push(Node::start(config)?);
        nodes[usize::from(index)].set_last_cut(&cut).await?;
    }
    while nodes[0].status().await?.feed.feeding.is_empty() {
        sleep(Duration::from_millis(10)).await;
    }
    run(&network, &nodes, cut, 0, |blocks| blocks >= options.blocks).await?;
    network.stop(&nodes).await
}

/// Has the peers lead on from `cut` until `is_over`, given the number of blocks so far. Under consensus, the slots
/// begin at `first`. The last of the `nodes` is the one that is measured.
pub async fn run(
    network: &Network,
    nodes: &[Node],
    cut: Vec<Option<BlockId>>,
    first: u64,
    is_over: impl Fn(u64) -> bool,
) -> Result<()> {
    let Some(len) = network.options.live_bytes else { return Ok(()) };
    let (published, waits) = (Published::default(), vec![Waits::default(); nodes.len()]);
    let watchers = nodes.iter().zip(&waits).map(async |(node, waits)| -> Result<()> {
        let mut events = node.subscribe(None).await?;
        loop {
            if let Event::Complete { info, repaired, .. } = events.next().await?.event
                && let Some(since) = published.borrow().get(&info.block.id.slot())
            {
                waits.borrow_mut().push((since.elapsed(), repaired));
            }
        }
    });
    let leading = async {
        let blocks = lead(network, nodes, (cut, first, len), &published, is_over).await?;
        let ended = Instant::now();
        while waits.iter().any(|it| it.borrow().len() < blocks.len()) && ended.elapsed() < PATIENCE
        {
            sleep(Duration::from_millis(10)).await;
        }
        Result::Ok(blocks)
    };
    let blocks = tokio::select! {
        biased;
        Err(error) = try_join_all(watchers) => return Err(error),
        blocks = leading => blocks?,
    };
    let (own, of_peers) = waits.split_last().expect("there is a node");
    print_waits("the peers", of_peers.iter().flat_map(RefCell::take).collect());
    print_waits("the node", own.take());
    for id in blocks {
        network.check(nodes[nodes.len() - 1].block_by_id(id).await?, len).await?;
    }
    Ok(())
}

/// Publishes blocks of `len` bytes and names roots, as an engine would. Returns the blocks that were signed.
async fn lead(
    network: &Network,
    nodes: &[Node],
    (mut cut, first, len): (Vec<Option<BlockId>>, u64, usize),
    published: &Published,
    is_over: impl Fn(u64) -> bool,
) -> Result<Vec<BlockId>> {
    let (options, lanes) = (&network.options, network.cluster.lanes());
    let peers = &nodes[..options.peers.into()];
    try_join_all(peers.iter().map(|peer| peer.allow_signing_from(Slot(0)))).await?;
    let (status, began) = (nodes[0].status().await?, Instant::now());
    let next = status.clock.next_after(status.now);
    let (first, start) = match options.consensus {
        true => (first, began),
        false => (next.0, began + (status.clock.start(next) - status.now)),
    };
    let (mut cuts, mut blocks, mut refused) = (Vec::new(), Vec::new(), 0);
    while !is_over(blocks.len() as u64 + refused) {
        sleep_until((start + status.clock.slot_len * cuts.len() as u32).into()).await;
        let slot = Slot(first + cuts.len() as u64);
        // Under consensus a key leads only one lane of a slot, so the lanes take turns if the peers are fewer.
        let led = if options.consensus { peers.len().min(lanes.count()) } else { lanes.count() };
        let turns = lanes.iter().cycle().skip(cuts.len() * led % lanes.count()).take(led);
        let calls = turns.map(async |lane| {
            let place = lanes.place(slot, lane);
            let leader = peers[usize::from(network.leader(place))].lane(lane)?;
            if options.consensus {
                let open = async |it: &Node| it.lane(lane)?.open_slot(slot, leader.key()).await;
                try_join_all(nodes.iter().map(open)).await?;
            }
            published.borrow_mut().insert(place, Instant::now());
            let parent = cut[usize::from(lane.0)].map(|id| lanes.block(id));
            leader.broadcast(slot, parent, network.contents(place, len)).await
        });
        for outcome in join_all(calls).await {
            refused += u64::from(outcome.is_err());
            if let Ok(block) = outcome {
                cut[usize::from(lanes.lane_of_block(block.id).0)] = Some(block.id);
                blocks.push(block.id);
            }
        }
        cuts.push(cut.clone());
        if let Some(root) = cuts.iter().rev().nth((FINALITY_MS / options.slot_ms) as usize) {
            for (node, root) in nodes.iter().map(|node| (node.clone(), root.clone())) {
                tokio::spawn(async move { node.set_last_cut(&root).await });
            }
        }
    }
    let seconds = began.elapsed().max(status.clock.slot_len * cuts.len() as u32).as_secs_f64();
    let megabytes = (blocks.len() * len) as f64 / seconds / 1e6;
    println!("live: {} blocks at {megabytes:.0} MB/s, and {refused} refused", blocks.len());
    Ok(blocks)
}

fn print_waits(who: &str, mut waits: Vec<(Duration, bool)>) {
    waits.sort();
    let (count, repaired) = (waits.len(), waits.iter().filter(|it| it.1).count());
    let [median, p99] =
        [50, 99].map(|it| waits.get(count * it / 100).map_or(0, |it| it.0.as_millis()));
    println!(
        "live at {who}: {count} complete, median {median} ms, p99 {p99} ms, {repaired} repaired"
    );
}
