//! A node whose signing key is with a [`Signer`].

use std::sync::{Arc, Mutex};

use kestrel_node::protocol::{Counter, PublishError};
use kestrel_node::{
    Error, Event, Node, NotReady, PendingSignature, PublicKey, ScheduleKind, Signer, SignerFault,
    Slot, generate_key,
};
use tokio::sync::mpsc;

use crate::rig::*;

/// Passes each request to the test.
struct Relayed(PublicKey, mpsc::UnboundedSender<PendingSignature>);

impl Signer for Relayed {
    fn public_key(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, pending: PendingSignature) {
        let _ = self.1.send(pending);
    }

    fn is_down(&self) -> bool {
        self.1.is_closed()
    }
}

/// Two validators whose slots follow consensus, and are so long that no test outlasts one. Validator 0
/// has a transport key, and the signer that `signer` makes.
async fn start(signer: impl FnOnce(&Rig) -> Arc<dyn Signer>) -> Result<(Rig, [Node; 2]), Error> {
    let (mut rig, transport_key) = (Rig::new(2), generate_key());
    (rig.file.schedule, rig.file.slot_ms) = (ScheduleKind::Consensus, 120_000);
    rig.file.leaders.clear();
    rig.file.validators[0].transport_key = Some(transport_key.public());
    let mut config = rig.config(0);
    (config.key, config.signer) = (transport_key, Some(signer(&rig)));
    let nodes = [Node::start(config).unwrap(), rig.start(1)];
    for node in &nodes {
        node.allow_signing_from(Slot(0)).await?;
    }
    Ok((rig, nodes))
}

async fn open(nodes: &[Node; 2], slot: u64, leader: usize) -> Result<Slot, Error> {
    for node in nodes {
        node.open_slot(Slot(slot), nodes[leader].key()).await?;
    }
    Ok(Slot(slot))
}

#[test]
fn a_secret_key_serves_as_the_signer_beside_a_transport_key() {
    run(async {
        let (rig, nodes) = start(|rig| Arc::new(rig.keys[0].clone())).await?;
        let block = nodes[0].publish(open(&nodes, 1, 0).await?, None, "block").await?;
        assert_eq!(nodes[1].await_block(block.id).await?.info().signer, rig.keys[0].public());
        Ok(())
    });
}

#[test]
fn every_set_is_requested_before_any_is_signed() {
    run(async {
        let (sender, mut requests) = mpsc::unbounded_channel();
        let (rig, nodes) = start(|rig| Arc::new(Relayed(rig.keys[0].public(), sender))).await?;
        let (slot, bytes) = (open(&nodes, 1, 0).await?, contents(2_000_000, 1));
        let key = rig.keys[0].clone();
        tokio::spawn(async move {
            let mut all = vec![requests.recv().await.unwrap()];
            while !all[all.len() - 1].request().header.last {
                all.push(requests.recv().await.unwrap());
            }
            for pending in all.into_iter().rev() {
                let signature = key.sign(&pending.request().message());
                pending.answer(signature);
            }
        });
        let block = nodes[0].publish(slot, None, bytes.clone()).await?;
        assert_eq!(nodes[1].await_block(block.id).await?.read_to_end().await?, bytes);
        Ok(())
    });
}

#[test]
fn a_failing_signer_spends_the_slot_and_the_node_goes_on_receiving() {
    run(async {
        let (sender, mut requests) = mpsc::unbounded_channel();
        let (_rig, nodes) = start(|rig| Arc::new(Relayed(rig.keys[0].public(), sender))).await?;
        let failed = |why: &str| SignerFault::Failed(why.into());
        let failures: [(fn(PendingSignature), _); 3] = [
            (|pending| pending.fail("it is locked"), failed("it is locked")),
            (|pending| pending.answer([1; 64]), SignerFault::BadSignature),
            (drop, failed("the request was dropped")),
        ];
        for ((fail, fault), slot) in failures.into_iter().zip(1..) {
            let (slot, node) = (open(&nodes, slot, 0).await?, nodes[0].clone());
            let publishing = tokio::spawn(async move { node.publish(slot, None, "block").await });
            fail(requests.recv().await.unwrap());
            let refusal = PublishError::Signer(slot, fault.clone());
            assert_eq!(publishing.await.unwrap(), Err(refusal.into()));
            assert_eq!(nodes[0].status().await?.signer_fault, Some(fault));
            let again = nodes[0].publish(slot, None, "another").await;
            assert_eq!(again, Err(PublishError::AlreadySigned(slot).into()));
        }
        drop(requests);
        assert_eq!(nodes[0].status().await?.signer_fault, Some(SignerFault::Down));
        assert_eq!(nodes[0].stats().await?.protocol[Counter::SignerFailures], 3);
        let block = nodes[1].publish(open(&nodes, 9, 1).await?, None, "a peer's").await?;
        nodes[0].await_block(block.id).await.map(drop)
    });
}

/// Tells the test of each request, and then blocks for as long as the test holds the lock.
struct Stuck(Relayed, Arc<Mutex<()>>);

impl Signer for Stuck {
    fn public_key(&self) -> PublicKey {
        self.0.public_key()
    }

    fn sign(&self, pending: PendingSignature) {
        self.0.sign(pending);
        drop(self.1.lock());
    }
}

#[test]
fn a_signer_that_hangs_holds_up_nothing_else_and_is_spared_the_blocks_given_up() {
    let ((sender, mut requests), lock) = (mpsc::unbounded_channel(), Arc::new(Mutex::new(())));
    let (held, shared) = (lock.lock().unwrap(), lock.clone());
    run(async {
        let stuck = |rig: &Rig| Stuck(Relayed(rig.keys[0].public(), sender), shared);
        let (_rig, nodes) = start(|rig| Arc::new(stuck(rig))).await?;
        let mut publisher = nodes[0].begin_block(open(&nodes, 1, 0).await?, None).await?;
        publisher.append(contents(500_000, 1)).await?;
        let first = requests.recv().await.unwrap();

        let block = nodes[1].publish(open(&nodes, 2, 1).await?, None, "a peer's").await?;
        nodes[0].await_block(block.id).await?;
        drop(publisher);
        while first.is_wanted() {
            pause().await;
        }
        nodes[0].shutdown().await;
        drop((held, nodes));
        assert!(requests.recv().await.is_none());
        Ok(())
    });
}

#[test]
fn a_node_with_another_transport_key_than_its_entry_says_so() {
    run(async {
        let mut rig = Rig::new(1);
        rig.file.validators[0].transport_key = Some(generate_key().public());
        let node = rig.start(0);
        let mut events = node.subscribe(None).await?;
        if node.status().await?.readiness != Err(NotReady::WrongTransportKey) {
            until(&mut events, &Event::NotReady(NotReady::WrongTransportKey)).await?;
        }
        Ok(())
    });
}
