//! Epochs on real sockets and disks.

use kestrel_node::protocol::{Handover, Write};
use kestrel_node::shred::Shredder;
use kestrel_node::store::Store;
use kestrel_node::{EpochSpec, Error, Event, Proof, Slot};

use crate::rig::{Rig, publish, run, told};

/// The rig's validators from `first_slot` on, all led by validator 1.
fn epoch(rig: &Rig, first_slot: Slot) -> EpochSpec {
    let (validators, leaders) = (rig.file.validators.clone(), vec![rig.keys[1].public()]);
    EpochSpec { first_slot, last_slot: None, validators, leaders }
}

#[test]
fn a_block_that_a_late_epoch_voids_stays_gone_after_a_restart() {
    let rig = Rig::new(2);
    let nodes = rig.start_all();
    run(async {
        let kept = publish(&nodes[0], None, b"before the epoch").await?;
        let stale = publish(&nodes[0], Some(kept), b"by the former leader").await?;
        told(&nodes[1], Event::Connected(stale)).await?;
        nodes[1].add_epoch(epoch(&rig, stale.slot)).await?;
        told(&nodes[1], Event::Voided(stale)).await?;
        let read = nodes[1].block(stale.slot, None).await.err();
        assert!(matches!(read, Some(Error::NotFound(_) | Error::NotYetKnown(_))));
        nodes[1].shutdown().await;
        assert_eq!(rig.start(1).status().await?.tip, Some(kept));
        Ok(())
    });
}

#[test]
fn the_store_drops_the_proofs_and_loose_sets_only_of_slots_that_change_hands() {
    let rig = Rig::new(2);
    let config = rig.config(1);
    let (id, rule) = (config.cluster.id(), config.cluster.settings().coding);
    let set = |slot, data: &[u8]| {
        Shredder::new(id, rig.keys[0].clone(), rule, Slot(slot), None).next_set(data)
    };
    let proof = |slot| {
        let [a, b] = [b"a", b"b"].map(|data| set(slot, data).shred(0).into());
        Write::Proof(Proof::new(a, b).unwrap())
    };
    let after = config.cluster.with_epoch(epoch(&rig, Slot(5))).unwrap();
    let void = Write::Void(Handover::new(Slot(5), config.cluster.into(), after.into()));
    let loose = set(6, b"loose").set();

    let (mut store, _) = Store::open(&config.data_dir, id).unwrap();
    let writes = [proof(4), proof(5), Write::Set(loose.clone()), void];
    assert!(store.apply(&writes).iter().all(Result::is_ok));
    assert_eq!(store.reader().read_set(Slot(6), loose.header().id()), None);
    drop(store);
    assert_eq!(Store::open(&config.data_dir, id).unwrap().1.proofs, [Slot(4)]);
}
