//! Catching up and filling in. The chain is written straight into the peers' folders, so that it can be long.

use std::cell::Cell;
use std::time::{Duration, Instant};

use kestrel_node::protocol::Write;
use kestrel_node::shred::Shredder;
use kestrel_node::store::Store;
use kestrel_node::{BlockId, BlockInfo, Node, Slot};
use tokio::time::sleep;

use crate::network::{Network, key};
use crate::{Options, Result, Trial, live};

/// The chain ends this long ago, so that none of its slots is live.
const GAP_MS: u64 = 30_000;

pub async fn measure(options: &Options) -> Result<()> {
    let slots = options.blocks.div_ceil(options.lanes);
    let first_live = slots + GAP_MS / u64::from(options.slot_ms);
    let network = Network::new(options, 1, first_live)?;
    (0..=options.peers).try_for_each(|index| Node::format(&network.config(index)))?;
    let cut = write_chain(&network, slots)?;
    let nodes = (0..=options.peers).map(|index| Ok(Node::start(network.config(index))?));
    let nodes = nodes.collect::<Result<Vec<_>>>()?;
    let (late, peers) = nodes.split_last().expect("there is a node");
    for peer in peers {
        peer.set_last_cut(&cut).await?;
    }
    let began = Instant::now();
    if options.trial == Trial::Fill {
        late.start_from_cut(&cut).await?;
        late.fill_from(Slot(0)).await?;
    } else {
        late.set_last_cut(&cut).await?;
    }
    let is_done = Cell::new(false);
    let watch = async {
        let mut halfway = None;
        while !holds_chain(late, &cut).await? {
            if halfway.is_none() && 2 * rooted_slots(late).await? >= slots {
                halfway = Some((Instant::now(), slots.saturating_sub(rooted_slots(late).await?)));
            }
            sleep(Duration::from_millis(5)).await;
        }
        let what = if options.trial == Trial::Fill { "filled in" } else { "caught up" };
        network.print_rate(what, slots * options.lanes, began.elapsed());
        if let Some((at, left)) = halfway {
            network.print_rate("its second half", left * options.lanes, at.elapsed());
        }
        is_done.set(true);
        Ok(())
    };
    let live = live::run(&network, &nodes, cut.clone(), first_live, |_| is_done.get());
    tokio::try_join!(watch, live)?;
    for lane in late.lanes().iter() {
        let mut range = late.lane(lane)?.blocks(Slot(0), Some(Slot(slots - 1)))?;
        for _ in 0..slots {
            let block = range.next().await?.ok_or("a block is missing")?;
            network.check(block, options.block_bytes).await?;
        }
    }
    network.stop(&nodes).await
}

/// How many slots the first lane's rooted chain spans.
async fn rooted_slots(node: &Node) -> Result<u64> {
    let lane = &node.status().await?.lanes[0];
    let first = lane.start.map_or(0, |it| it.id.slot().0);
    Ok(lane.root.map_or(0, |it| it.id.slot().0 + 1 - first))
}

/// Whether each lane is rooted from genesis to its tip in `cut`.
async fn holds_chain(node: &Node, cut: &[Option<BlockId>]) -> Result<bool> {
    let status = node.status().await?;
    Ok(status.lanes.iter().zip(cut).all(|(lane, tip)| {
        lane.start.is_none() && lane.root.map(|it| it.id.slot()) >= tip.map(BlockId::slot)
    }))
}

/// Gives every peer a rooted block in each lane of the first `slots`, and returns the tips.
pub fn write_chain(network: &Network, slots: u64) -> Result<Vec<Option<BlockId>>> {
    let (cluster, options) = (&network.cluster, &network.options);
    let open = |index| Ok(Store::open(&network.config(index).data_dir, cluster.id())?.0);
    let mut stores = (0..options.peers).map(open).collect::<Result<Vec<_>>>()?;
    let (mut cut, mut writes) = (vec![None; cluster.lanes().count()], Vec::new());
    let (keys, places) = (Vec::from_iter((0..options.peers).map(key)), slots * options.lanes);
    for place in (0..places).map(Slot) {
        let tip: &mut Option<BlockId> = &mut cut[usize::from(cluster.lanes().lane_of(place).0)];
        let (key, parent) = (&keys[usize::from(network.leader(place))], tip.map(Into::into));
        let bytes = network.contents(place, options.block_bytes);
        let shredder =
            Shredder::new(cluster.id(), key.clone(), cluster.settings().coding, place, parent);
        let sets = Vec::from_iter(shredder.sets(&bytes).map(|coded| coded.set()));
        let block = sets.last().and_then(|set| set.header().block()).expect("a block has an end");
        let info = BlockInfo { block, parent, len: bytes.len() as u32, signer: key.public() };
        let claim = Write::Block(info, sets.iter().map(|set| set.header().id()).collect(), None);
        writes.extend(sets.into_iter().map(Write::Set).chain([claim]));
        *tip = Some(block.id);
        if writes.len() >= 256 || place.0 + 1 == places {
            let claimed =
                |it: &_| if let Write::Block(it, ..) = it { Some(it.block) } else { None };
            let mut paths = Vec::from_iter(writes.iter().filter_map(claimed));
            paths.sort_by_key(|block| cluster.lanes().lane_of(block.slot));
            writes.push(Write::Root(paths));
            for store in &mut stores {
                store.apply(&writes).into_iter().try_for_each(|result| result)?;
                store.keeper().step()?;
            }
            writes.clear();
        }
    }
    stores.into_iter().for_each(Store::close);
    Ok(cut)
}
