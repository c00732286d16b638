//! Calls with a wrong lane or a malformed cut. Each must get the error that says so.
//!
//! The model is not told of these calls, so it objects to any effect that they have.

use kestrel_node::Error;
use kestrel_protocol::RootError;
use kestrel_shred::{BlockRef, Lane, Slot};

use crate::clients::client::Client;
use crate::clients::roots::{Claim, describe, ids};
use crate::story::require;

/// Makes one such call about `block`, which is of the client's lane.
pub async fn call(client: &Client, block: BlockRef) {
    let (world, node, lanes) = (&client.world, &client.node, client.world.plan.lanes);
    let others = client.in_each_lane().filter(|it| it.lane != client.lane);
    let other = world.pick(others).expect("there are several lanes");
    let (named, lane, mut cut) = (lanes.block(block.id), client.lane, world.cut());
    let wrong_lane = Error::WrongLane { block: named, lane };
    match world.draw(0..=9) {
        0 => expect(client, "block", node.block(named.slot, None), Error::NoLane(lanes)).await,
        1 => {
            expect(client, "publish", node.publish(named.slot, None, ""), Error::NoLane(lanes))
                .await
        }
        2 => expect(client, "block_by_id", other.handle().block_by_id(block.id), wrong_lane).await,
        3 => expect(client, "fetch", other.handle().fetch(named), wrong_lane).await,
        4 => {
            let lane = Lane(lanes.count() as u8);
            expect(client, "lane", async { node.lane(lane) }, Error::NoSuchLane { lane, lanes })
                .await;
            let (slot, last) = (Slot(u64::MAX), lanes.last_slot());
            expect(
                client,
                "block",
                client.handle().block(slot, None),
                Error::NoSuchSlot { slot, last },
            )
            .await;
        }
        5 => build_on_other_lane(&other, named).await,
        6 | 7 => {
            let given = world.pick([0, lanes.count() - 1, lanes.count() + 1]).unwrap();
            cut.resize(given, None);
            name_malformed(client, &cut, RootError::CutLength { given, lanes }).await;
        }
        _ => {
            cut[usize::from(other.lane.0)] = Some(block);
            let error = RootError::TipInWrongLane { tip: named, given: other.lane, lane };
            name_malformed(client, &cut, error).await;
        }
    }
}

async fn name_malformed(client: &Client, cut: &[Option<BlockRef>], error: RootError) {
    let (what, cut) = (format!("the cut {}", describe(cut, "none")), ids(cut));
    match client
        .world
        .pick([Some(Claim::Final), Some(Claim::Last), Some(Claim::Start), None])
        .unwrap()
    {
        Some(claim) => expect(client, &what, client.name_ids(&cut, claim), error.into()).await,
        None => expect(client, &what, client.node.subscribe_from_cut(&cut), error.into()).await,
    }
}

async fn build_on_other_lane(client: &Client, parent: BlockRef) {
    let (Some(slot), handle) = (client.world.slot.get(), client.handle()) else { return };
    let what = format!("begin_block {slot} on {parent} of another lane");
    let answer = client.call(what, handle.begin_block(slot, Some(parent))).await.map(drop);
    client.check(|_, _, _| {
        let is_refused = matches!(answer, Err(Error::Publish(_) | Error::DiskFault(_)));
        require!(is_refused, "builds on a block of another lane", "{parent}: {answer:?}");
        Ok(())
    });
}

async fn expect<T>(
    client: &Client,
    what: &str,
    call: impl Future<Output = Result<T, Error>>,
    error: Error,
) {
    let answer = client.call(format!("{what}, mistaken"), call).await.map(drop);
    client.check(|_, _, _| {
        require!(
            answer.as_ref() == Err(&error),
            "does not say what is wrong with a call",
            "{what}: {answer:?} for {error:?}"
        );
        Ok(())
    });
}
