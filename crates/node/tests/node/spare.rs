//! A spare takes over from a validator that books its slots. One that does not stops signing if its key is in use twice.

use std::net::Ipv4Addr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use kestrel_node::protocol::{PublishError, Write};
use kestrel_node::{
    BlockRef, BookingFault, Config, Error, FeedPolicy, Lane, Node, NotReady, ScheduleKind,
    SecretKey, SignerFault, Slot, StartError, TakeoverError, Term, Ticket, Topic, generate_key,
};
use kestrel_store::OsDisk;
use kestrel_testkit::FillingDisk;

use crate::rig::*;

const SPARE: usize = 2;
const STANDS_BY: Result<BlockRef, Error> = Err(Error::Publish(PublishError::StandsBy));

/// Validator 0 on its first host, a peer, and a spare of validator 0. Slots follow consensus, and are long.
struct Hosts {
    rig: Rig,
    old: Node,
    peer: Node,
    spare: Node,
}

fn config(rig: &Rig, index: usize) -> Config {
    let mut config = rig.config(index);
    config.feed = FeedPolicy { anyone_up_to: 4, ..FeedPolicy::default() };
    if index >= SPARE {
        config.spare_key = Some(std::mem::replace(&mut config.key, rig.keys[0].clone()));
        config.upstreams = vec![rig.file.validators[1].address.to_string().parse().unwrap()];
        config.public_address = Some(free_address(Ipv4Addr::LOCALHOST.into()));
    }
    config
}

async fn start(config: Config) -> Result<Node, Error> {
    let node = Node::start(config).unwrap();
    node.set_last_root(None).await?;
    node.ready().await?;
    node.lane(Lane(node.lanes().count() as u8 - 1))
}

impl Hosts {
    async fn start(lanes: u64) -> Result<Self, Error> {
        Self::launch(lanes, true).await
    }

    async fn unbooked(lanes: u64) -> Result<Self, Error> {
        Self::launch(lanes, false).await
    }

    async fn launch(lanes: u64, books_slots: bool) -> Result<Self, Error> {
        let mut rig = Rig::new(2);
        rig.file.validators[0].books_slots = books_slots;
        rig.keys.extend([generate_key(), generate_key()]);
        (rig.file.schedule, rig.file.slot_ms) = (ScheduleKind::Consensus, 20_000);
        (rig.file.lanes, rig.file.leaders) = (lanes.try_into().unwrap(), Vec::new());
        let (old, peer) = (start(config(&rig, 0)).await?, start(config(&rig, 1)).await?);
        old.allow_signing_from(Slot(0)).await?;
        let spare = start(config(&rig, SPARE)).await?;
        // A block that a node has missed is repaired only once its slot is over.
        while peer.status().await?.feed.feeding.is_empty() {
            pause().await;
        }
        Ok(Self { rig, old, peer, spare })
    }

    async fn restart(&self, node: &Node, index: usize) -> Result<Node, Error> {
        node.shutdown().await;
        start(config(&self.rig, index)).await
    }

    async fn wipe(&self, node: &Node, index: usize) -> Result<Node, Error> {
        node.shutdown().await;
        std::fs::remove_dir_all(config(&self.rig, index).data_dir).unwrap();
        start(config(&self.rig, index)).await
    }

    /// Returns why `host` does not sign `slot`.
    async fn refusal(&self, host: &Node, slot: u64) -> Result<Error, Error> {
        host.open_slot(Slot(slot), host.key()).await?;
        Ok(host.publish(Slot(slot), None, "another version").await.unwrap_err())
    }

    /// Returns once the peer has the block.
    async fn publish(&self, host: &Node, slot: u64) -> Result<BlockRef, Error> {
        for node in [&self.peer, host] {
            node.open_slot(Slot(slot), host.key()).await?;
        }
        let mut patience = crate::rig::BookingPatience::default();
        loop {
            match host.publish(Slot(slot), None, generate_key().seed().to_vec()).await {
                // The peer may not have found a new host yet.
                Err(Error::Publish(PublishError::NotBooked(..))) if patience.is_left() => {
                    pause().await
                }
                signed => return self.peer.await_block(signed.clone()?.id).await.and(signed),
            }
        }
    }
}

fn is_below_floor(outcome: Result<BlockRef, Error>) -> bool {
    matches!(outcome, Err(Error::Publish(PublishError::BelowSigningFloor { .. })))
}

// Bug 335.
#[test]
fn a_spare_follows_and_then_leads_only_after_a_takeover() {
    for (lanes, hands_over) in [(1, true), (2, true), (1, false)] {
        run(async {
            let hosts = Hosts::start(lanes).await?;
            let Hosts { old, spare, .. } = &hosts;
            spare.await_block(hosts.publish(old, 5).await?.id).await?;
            assert_eq!(hosts.publish(spare, 6).await, STANDS_BY);
            let mut ticket = spare.bid().await?;
            if hands_over {
                ticket = old.hand_over(&ticket).await?;
                assert_eq!(hosts.publish(old, 6).await, STANDS_BY);
            }
            assert_eq!(spare.take_over(&ticket).await?.floor, Slot(6));
            assert!(is_below_floor(hosts.publish(spare, 4).await));
            hosts.publish(spare, 6).await?;
            until_standing_by(old).await?;

            let old = hosts.restart(old, 0).await?;
            old.allow_signing_from(Slot(0)).await?;
            assert_eq!(hosts.publish(&old, 7).await, STANDS_BY);
            let spare = hosts.restart(spare, SPARE).await?;
            spare.allow_signing_from(Slot(7)).await?;
            hosts.publish(&spare, 7).await.map(drop)
        });
    }
}

async fn until_standing_by(node: &Node) -> Result<(), Error> {
    while !node.status().await?.stands_by {
        pause().await;
    }
    Ok(())
}

/// Whether the call itself hears of the later term depends on the ticket's age.
async fn take_over_in_vain(node: &Node, ticket: &Ticket) -> Result<(), Error> {
    match node.take_over(ticket).await {
        Err(Error::Takeover(TakeoverError::Overtaken(_))) => Ok(()),
        other => other.map(drop),
    }
}

async fn take_over(node: &Node) -> Result<Term, Error> {
    node.take_over(&node.bid().await?).await
}

// Bug 3352.
#[test]
fn the_last_validator_to_fail_over_finds_the_spares_of_the_others() {
    run(async {
        let mut rig = Rig::new(2);
        rig.file.validators.iter_mut().for_each(|it| it.books_slots = true);
        rig.keys.extend([generate_key(), generate_key()]);
        (rig.file.schedule, rig.file.leaders) = (ScheduleKind::Consensus, Vec::new());
        let (first, mut last) = (config(&rig, SPARE), config(&rig, SPARE + 1));
        last.key = rig.keys[1].clone();
        last.upstreams.push(first.public_address.unwrap().to_string().parse().unwrap());
        let old = [start(config(&rig, 0)).await?, start(config(&rig, 1)).await?];
        let spares = [start(first).await?, start(last).await?];
        for (spare, old) in spares.iter().zip(old) {
            old.shutdown().await;
            take_over(spare).await?;
        }
        let mut votes = spares[0].votes(Topic(0)).await?;
        loop {
            spares[1].send_vote(spares[0].key(), Topic(0), "here").await?;
            tokio::select! {
                vote = votes.next() => return vote.map(|it| assert_eq!(it.from, spares[1].key())),
                () = pause() => {}
            }
        }
    });
}

// Bugs 893, 944, 1349 and 1528.
#[test]
fn a_takeover_works_again_after_any_interruption_or_wipe() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let other = start(config(&hosts.rig, SPARE + 1)).await?;
        hosts.old.hand_over(&hosts.spare.bid().await?).await?;
        let old = hosts.restart(&hosts.old, 0).await?;
        let spare = hosts.restart(&hosts.spare, SPARE).await?;
        take_over(&other).await?;
        hosts.publish(&other, 1).await?;

        // Neither of these two has heard of that takeover.
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        hosts.publish(&spare, 2).await?;
        let other = hosts.wipe(&other, SPARE + 1).await?;
        other.take_over(&spare.hand_over(&other.bid().await?).await?).await?;
        hosts.publish(&other, 3).await?;
        let spare = hosts.wipe(&spare, SPARE).await?;
        take_over(&spare).await?;
        hosts.publish(&spare, 4).await?;
        until_standing_by(&other).await
    });
}

// Bug 766.
#[test]
fn a_ticket_that_is_used_again_deposes_no_later_host_and_has_no_slot_signed_twice() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let (spare, other) = (&hosts.spare, start(config(&hosts.rig, SPARE + 1)).await?);
        let ticket = hosts.old.hand_over(&spare.bid().await?).await?;
        spare.take_over(&ticket).await?;
        hosts.publish(spare, 1).await?;
        let term = other.take_over(&spare.hand_over(&other.bid().await?).await?).await?;
        assert_eq!(spare.take_over(&ticket).await, Err(TakeoverError::Overtaken(term).into()));
        hosts.publish(&other, 2).await?;

        let wiped = hosts.wipe(spare, SPARE).await?;
        // It is asked for the slot while it still takes itself for the validator.
        let (taken, refusal) =
            tokio::join!(biased; take_over_in_vain(&wiped, &ticket), hosts.refusal(&wiped, 2));
        taken.and(refusal)?;
        until_standing_by(&wiped).await?;
        hosts.publish(&other, 3).await.map(drop)
    });
}

#[test]
fn a_spare_whose_clock_is_behind_the_latest_term_takes_over_at_the_second_try() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let mut fast = config(&hosts.rig, SPARE + 1);
        fast.clock_offset = Some(Box::new(|| 86_400_000));
        let (fast, spare) = (start(fast).await?, &hosts.spare);
        take_over(&fast).await?;
        hosts.publish(&fast, 1).await?;
        take_over_in_vain(spare, &spare.bid().await?).await?;
        until_standing_by(spare).await?;
        take_over(spare).await?;
        hosts.publish(spare, 2).await.map(drop)
    });
}

#[test]
fn a_spare_of_a_validator_that_does_not_book_is_refused_and_told_the_remedy() {
    run(async {
        let hosts = Hosts::unbooked(1).await?;
        assert_eq!(hosts.spare.bid().await, Err(TakeoverError::DoesNotBook.into()));
        let warnings = hosts.spare.status().await?.warnings;
        assert!(warnings.iter().any(|it| it.contains("`books_slots = true`")), "{warnings:?}");
        hosts.publish(&hosts.old, 1).await.map(drop)
    });
}

/// Restarts a host on a data folder into which an earlier release has written these `instructions`.
async fn upgraded(hosts: &Hosts, index: usize, instructions: &str) -> Result<Node, Error> {
    let instructions = serde_json::from_str(instructions).unwrap();
    store(&hosts.rig, index, &[Write::Instructions(instructions)]);
    let node = start(config(&hosts.rig, index)).await?;
    node.allow_signing_from(Slot(0)).await.map(|()| node)
}

fn old_term(holder: kestrel_node::PublicKey) -> String {
    let term = serde_json::to_string(&Term { number: 1, holder, floor: Slot(0) }).unwrap();
    format!(
        r#"{{"term":{term},"term_has_record":true,"term_notes":{{"has_given_way":false,"learned_at":6}}}}"#
    )
}

// Bugs 700, 940, 1078, 1103 and 1340.
#[test]
fn a_first_host_that_an_earlier_release_has_replaced_stands_by_until_it_is_forced() {
    let gave_way =
        r#"{"term_has_record":true,"term_notes":{"has_given_way":true,"learned_at":null}}"#;
    let handed_over = old_term(generate_key().public());
    let traces = [
        (&*handed_over, None),
        (gave_way, None),
        ("{}", Some("0.terms")),
        ("{}", Some("old.key.terms")),
    ];
    for (instructions, dir) in traces {
        run(async {
            let hosts = Hosts::unbooked(1).await?;
            hosts.old.shutdown().await;
            if let Some(dir) = dir.map(|it| hosts.rig.folder.path().join(it)) {
                let name = format!("{}-{}", hosts.rig.file.cluster, hosts.old.key());
                let record =
                    format!("stamp 1\nid 2\nin-doubt false\nterm 1 {} 0\n", hosts.peer.key());
                std::fs::create_dir_all(&dir)
                    .and_then(|()| std::fs::write(dir.join(name), record))
                    .unwrap();
            }
            let old = upgraded(&hosts, 0, instructions).await?;
            assert_eq!(hosts.publish(&old, 1).await, STANDS_BY);
            assert_eq!(take_over(&old).await, Err(TakeoverError::NoSpareKey.into()));
            old.force_take_over(&old.bid().await?, Slot(2)).await?;
            let old = hosts.restart(&old, 0).await?;
            old.allow_signing_from(Slot(0)).await?;
            assert!(is_below_floor(hosts.publish(&old, 1).await));
            hosts.publish(&old, 2).await.map(drop)
        });
    }
}

// Bug 1208.
#[test]
fn a_replaced_first_host_whose_keys_have_moved_finds_its_record_beside_its_data_folder() {
    run(async {
        let Hosts { rig, old, peer, .. } = &Hosts::unbooked(1).await?;
        old.shutdown().await;
        let dir = rig.folder.path().join("0.terms");
        let record = format!("stamp 1\nid 2\nin-doubt false\nterm 1 {} 0\n", peer.key());
        std::fs::create_dir_all(&dir).unwrap();
        std::fs::write(dir.join(format!("{}-{}", rig.file.cluster, old.key())), record).unwrap();
        let mut moved = config(rig, 0);
        moved.terms_dir = Some(rig.folder.path().join("elsewhere/new.key.terms"));
        assert!(start(moved).await?.status().await?.stands_by);
        Ok(())
    });
}

// Bug 2200. Only the keeper's file knows of the slot.
#[test]
fn a_keeper_that_runs_on_its_spare_keeps_its_bookings_through_a_restart() {
    run(async {
        let mut rig = Rig::new(2);
        rig.file.validators.iter_mut().for_each(|it| it.books_slots = true);
        rig.keys.push(generate_key());
        (rig.file.schedule, rig.file.leaders) = (ScheduleKind::Consensus, Vec::new());
        for refusal in [None, Some(PublishError::NotBooked(Slot(1), BookingFault::Refused).into())]
        {
            let (leader, keeper) =
                (start(config(&rig, 1)).await?, start(config(&rig, SPARE)).await?);
            take_over(&keeper).await?;
            leader.allow_signing_from(Slot(0)).await?;
            leader.open_slot(Slot(1), leader.key()).await?;
            let outcome = loop {
                match leader.publish(Slot(1), None, generate_key().seed().to_vec()).await {
                    Err(Error::Publish(PublishError::NotBooked(
                        _,
                        BookingFault::Unanswered(_),
                    ))) => {}
                    outcome => break outcome,
                }
            };
            assert_eq!(outcome.err(), refusal);
            for (node, index) in [(leader, 1), (keeper, SPARE)] {
                node.shutdown().await;
                std::fs::remove_dir_all(config(&rig, index).data_dir).unwrap();
            }
        }
        Ok(())
    });
}

// Bugs 940, 1347 and 1560. The folder may be a backup from before a later handover.
#[test]
fn a_spare_that_took_over_under_an_earlier_release_signs_only_if_the_validator_books() {
    for books_slots in [false, true] {
        run(async {
            let hosts = Hosts::launch(1, books_slots).await?;
            hosts.spare.shutdown().await;
            let spare =
                upgraded(&hosts, SPARE, &old_term(hosts.spare.spare_key().unwrap())).await?;
            let refusal = PublishError::SpareWithoutBooking(Slot(1)).into();
            assert_eq!(hosts.publish(&spare, 1).await.err(), (!books_slots).then_some(refusal));
            Ok(())
        });
    }
}

// Bug 890.
#[test]
fn a_floor_that_is_too_high_does_not_spread_to_the_spare() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, .. } = &hosts;
        old.allow_signing_from(Slot(1_000_000)).await?;
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        hosts.publish(spare, 1).await.map(drop)
    });
}

#[test]
fn a_handover_ends_a_block_that_is_partly_signed_and_bars_its_slot() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, .. } = &hosts;
        old.open_slot(Slot(3), old.key()).await?;
        let mut bytes = old.follow_bytes().await?;
        let mut publisher = old.begin_block(Slot(3), None).await?;
        publisher.append(contents(400_000, 1)).await?;
        bytes.next().await?;
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        assert_eq!(publisher.finish().await, STANDS_BY);
        let refusal = hosts.refusal(spare, 3).await?;
        assert!(matches!(refusal, Error::Publish(PublishError::NotBooked(..))), "{refusal}");
        Ok(())
    });
}

// Bug 787.
#[test]
fn a_bid_that_was_held_up_deposes_no_later_host() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let (spare, other) = (&hosts.spare, start(config(&hosts.rig, SPARE + 1)).await?);
        let held_up = other.bid().await?;
        let term = spare.take_over(&hosts.old.hand_over(&spare.bid().await?).await?).await?;
        assert_eq!(spare.hand_over(&held_up).await, Err(TakeoverError::Overtaken(term).into()));
        hosts.publish(spare, 1).await.map(drop)
    });
}

#[test]
fn a_takeover_that_could_not_work_is_refused_before_the_validator_is_disturbed() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let (bid, bad) = (hosts.spare.bid().await?, Err(TakeoverError::BadTicket.into()));
        let of_no_spare = hosts.old.bid().await?;
        assert_eq!(
            hosts.spare.hand_over(&of_no_spare).await,
            Err(TakeoverError::NoSpareKey.into())
        );
        assert_eq!(hosts.peer.hand_over(&bid).await, bad);
        assert_eq!(hosts.spare.hand_over(&bid).await, bad);
        for byte in 0..bid.0.len() {
            let mut forged = bid.clone();
            forged.0[byte] ^= 1;
            assert_eq!(hosts.old.hand_over(&forged).await, bad);
            assert_eq!(hosts.spare.take_over(&forged).await.err(), bad.clone().err());
            assert_eq!(hosts.old.hand_over(&Ticket(bid.0[..byte].into())).await, bad);
        }

        let mut other = config(&hosts.rig, SPARE + 1);
        let key: SecretKey = std::mem::replace(&mut other.key, generate_key());
        other.signer = Some(std::sync::Arc::new(key.clone()));
        let other = Node::start(other).unwrap();
        other.set_last_root(None).await?;
        // Bug 789.
        while other.status().await?.readiness != Err(NotReady::WrongTransportKey) {
            assert_ne!(other.status().await?.readiness, Ok(()));
            pause().await;
        }
        assert_eq!(other.bid().await, Err(TakeoverError::WrongKeys(key.public()).into()));
        other.shutdown().await;
        let mut other = config(&hosts.rig, SPARE + 1);
        other.spare_key = Some(key);
        assert!(matches!(Node::start(other), Err(StartError::SpareKeyInUse)));
        assert!(!hosts.old.status().await?.stands_by);
        Ok(())
    });
}

/// Waits until the node has stopped signing, and returns how it knew to.
async fn stop_of(node: &Node) -> Result<String, Error> {
    loop {
        if let Some(SignerFault::KeyInUseTwice(sign)) = node.status().await?.signer_fault {
            node.open_slot(Slot(99), node.key()).await?;
            let refusal = node.publish(Slot(99), None, "block").await.unwrap_err();
            assert!(refusal.to_string().contains("its key is in use twice"), "{refusal}");
            return Ok(sign);
        }
        pause().await;
    }
}

impl Hosts {
    /// Another node with validator 0's key, which is no spare. Only one that `announces` itself is sent anything.
    async fn copy(&self, announces: bool) -> Result<Node, Error> {
        let mut config = config(&self.rig, SPARE + 1);
        (config.spare_key, config.bind) = (None, config.public_address);
        config.upstreams.clear();
        config.public_address.take_if(|_| !announces);
        let copy = start(config).await?;
        copy.allow_signing_from(Slot(0)).await.map(|()| copy)
    }
}

// Bug 335.
#[test]
fn a_node_stops_signing_once_it_sees_a_block_of_its_own_slot_that_it_has_not_signed() {
    for lanes in [1, 2] {
        run(async {
            let hosts = Hosts::unbooked(lanes).await?;
            hosts.old.open_slot(Slot(3), hosts.old.key()).await?;
            let copy = hosts.copy(false).await?;
            hosts.old.await_block(hosts.publish(&copy, 3).await?.id).await?;
            assert_eq!(stop_of(&hosts.old).await?, "another node has signed slot 3 with it");
            Ok(())
        });
    }
}

#[test]
fn a_node_stops_signing_once_it_sees_that_another_has_signed_the_same_slot() {
    run(async {
        let hosts = Hosts::unbooked(1).await?;
        let copy = hosts.copy(false).await?;
        let mut publishers = Vec::new();
        for node in [&hosts.peer, &hosts.old, &copy] {
            node.open_slot(Slot(3), copy.key()).await?;
        }
        for node in [&hosts.old, &copy] {
            publishers.push(node.begin_block(Slot(3), None).await?);
        }
        for (mut publisher, bytes) in publishers.into_iter().zip(["one", "two"]) {
            publisher.append(bytes).await?;
            publisher.sign().await?;
        }
        assert_eq!(stop_of(&hosts.old).await?, "another node has signed slot 3 with it");

        copy.shutdown().await;
        let old = hosts.restart(&hosts.old, 0).await?;
        old.allow_signing_from(Slot(4)).await?;
        hosts.publish(&old, 4).await.map(drop)
    });
}

#[test]
fn two_nodes_with_one_key_at_two_addresses_both_stop_before_either_has_signed() {
    run(async {
        let hosts = Hosts::unbooked(1).await?;
        let copy = hosts.copy(true).await?;
        assert!(stop_of(&hosts.old).await?.ends_with(&copy.address().to_string()));
        assert!(stop_of(&copy).await?.ends_with(&hosts.old.address().to_string()));
        Ok(())
    });
}

#[test]
fn two_nodes_with_one_key_that_books_warn_of_each_other_and_the_one_that_is_left_signs() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let copy = hosts.copy(true).await?;
        let names_copy = |it: &String| it.contains(&format!("key at {}", copy.address()));
        while !hosts.old.status().await?.warnings.iter().any(names_copy) {
            pause().await;
        }
        copy.shutdown().await;
        hosts.publish(&hosts.old, 1).await.map(drop)
    });
}

// Bug 3622.
#[test]
fn a_twin_still_bars_a_slot_without_bookings_once_an_epoch_with_them_runs() {
    run(async {
        let mut rig = Rig::until(9, 2);
        rig.keys.extend([generate_key(), generate_key()]);
        rig.file.schedule = ScheduleKind::Consensus;
        let mut epoch = rig.epoch(10, 0);
        epoch.validators[0].books_slots = true;
        let (old, peer) = (start(config(&rig, 0)).await?, start(config(&rig, 1)).await?);
        old.allow_signing_from(Slot(0)).await?;
        let hosts = Hosts { spare: peer.clone(), rig, old, peer };
        let (old, _copy) = (&hosts.old, hosts.copy(true).await?);
        old.add_epoch(epoch).await?;
        old.open_slot(Slot(1), old.key()).await?;
        while old.status().await?.signer_fault.is_none() {
            pause().await;
        }
        old.open_slot(Slot(9), old.key()).await?;
        let mut publisher = old.begin_block(Slot(9), None).await?;
        old.open_slot(Slot(10), old.key()).await?;
        while old.status().await?.signer_fault.is_some() {
            pause().await;
        }
        publisher.append("block").await?;
        let refusal = publisher.sign().await.map(drop).unwrap_err();
        assert!(refusal.to_string().contains("its key is in use twice"), "{refusal}");
        Ok(())
    });
}

// Bug 3361.
#[test]
fn a_twin_that_was_heard_before_the_epoch_came_stops_a_node_only_if_that_epoch_does_not_book() {
    for books_slots in [true, false] {
        run(async {
            let mut rig = Rig::until(9, 2);
            rig.keys.extend([generate_key(), generate_key()]);
            rig.file.schedule = ScheduleKind::Consensus;
            let mut epoch = rig.epoch(10, 0);
            epoch.validators[0].books_slots = books_slots;
            let (old, peer) = (start(config(&rig, 0)).await?, start(config(&rig, 1)).await?);
            old.allow_signing_from(Slot(0)).await?;
            let hosts = Hosts { spare: peer.clone(), rig, old, peer };
            let copy = hosts.copy(true).await?;
            for node in [&hosts.old, &copy] {
                node.open_slot(Slot(1), node.key()).await?;
            }
            while copy.status().await?.signer_fault.is_none()
                || hosts.old.status().await?.signer_fault.is_none()
            {
                pause().await;
            }
            copy.shutdown().await;
            hosts.old.add_epoch(epoch.clone()).await?;
            hosts.peer.add_epoch(epoch).await?;
            match books_slots {
                true => hosts.publish(&hosts.old, 20).await.map(drop),
                false => stop_of(&hosts.old).await.map(drop),
            }
        });
    }
}

#[test]
fn an_old_host_that_has_forgotten_its_handover_stands_by_and_its_successor_goes_on() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, .. } = &hosts;
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        let old = hosts.wipe(old, 0).await?;
        until_standing_by(&old).await?;
        hosts.publish(spare, 1).await.map(drop)
    });
}

#[test]
fn the_blocks_of_its_earlier_process_or_host_do_not_stop_a_node() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, rig, .. } = &hosts;
        let first = hosts.publish(old, 3).await?;
        old.shutdown().await;
        std::fs::remove_dir_all(config(rig, 0).data_dir).unwrap();
        let old = start(config(rig, 0)).await?;
        old.allow_signing_from(Slot(4)).await?;
        old.open_slot(Slot(3), old.key()).await?;
        old.await_block(first.id).await?;
        let second = hosts.publish(&old, 4).await?;

        spare.allow_signing_from(Slot(0)).await?;
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        spare.open_slot(Slot(4), spare.key()).await?;
        spare.await_block(second.id).await?;
        hosts.publish(spare, 5).await.map(drop)
    });
}

// Bug 817.
#[test]
fn a_follower_hears_a_host_by_whichever_of_its_two_keys_it_pins() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, rig, .. } = &hosts;
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        for (pinned, is_listed) in [(SPARE, false), (0, false), (SPARE, true), (0, true)] {
            let (mut config, key) = (rig.config(SPARE + 1), rig.keys[pinned].public());
            if is_listed {
                let keys = vec![config.key.public()];
                spare.set_feed_policy(FeedPolicy { keys, ..FeedPolicy::default() }).await?;
            }
            config.upstreams = vec![format!("{key}@{}", spare.address()).parse().unwrap()];
            let follower = Node::start(config).unwrap();
            while follower.status().await?.feed.fed_by.map(|it| it.0) != Some(key) {
                pause().await;
            }
            follower.shutdown().await;
        }
        Ok(())
    });
}

// Bug 822.
#[test]
fn an_entry_that_lists_a_spare_key_has_no_effect_on_the_spare() {
    run(async {
        let mut rig = Rig::new(3);
        (rig.file.validators[SPARE].stake, rig.file.validators[0].books_slots) = (0, true);
        (rig.file.schedule, rig.file.leaders) = (ScheduleKind::Consensus, Vec::new());
        let (old, peer) = (start(config(&rig, 0)).await?, start(config(&rig, 1)).await?);
        let hosts = Hosts { spare: start(config(&rig, SPARE)).await?, rig, old, peer };
        let Hosts { old, spare, .. } = &hosts;
        while spare.status().await?.feed.fed_by.is_none() {
            pause().await;
        }
        old.allow_signing_from(Slot(0)).await?;
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        assert!(!hosts.restart(spare, SPARE).await?.status().await?.stands_by);
        Ok(())
    });
}

// Bug 1103.
#[test]
fn a_validator_does_not_go_by_the_term_in_a_folder_that_was_another_validators() {
    run(async {
        let Hosts { rig, old, peer, spare } = Hosts::start(1).await?;
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        old.allow_signing_from(Slot(1)).await?;
        old.shutdown().await;
        peer.shutdown().await;
        let on_old_folder = async |index: usize| {
            let mut config = config(&rig, index);
            config.data_dir = rig.config(0).data_dir;
            config.terms_dir = Some(rig.folder.path().join(format!("new-terms-{index}")));
            let node = start(config).await?;
            let status = node.status().await?;
            node.shutdown().await;
            Ok::<_, Error>(status.stands_by)
        };
        assert!(!on_old_folder(1).await?, "the other validator stands by");
        assert!(on_old_folder(0).await?, "the folder has lost its own validator's term");
        Ok(())
    });
}

// Bug 1431.
#[test]
fn a_takeover_that_cannot_be_saved_says_that_the_node_is_the_validator_all_the_same() {
    static IS_FULL: AtomicBool = AtomicBool::new(false);
    run(async {
        let Hosts { rig, old, peer: _peer, spare } = Hosts::start(1).await?;
        spare.shutdown().await;
        let mut config = config(&rig, SPARE);
        config.disk = Some(std::sync::Arc::new(FillingDisk::new(OsDisk, || IS_FULL.load(SeqCst))));
        let spare = start(config).await?;
        let answer = old.hand_over(&spare.bid().await?).await?;
        IS_FULL.store(true, SeqCst);
        let failure = spare.take_over(&answer).await.unwrap_err().to_string();
        assert!(!spare.status().await?.stands_by);
        assert!(failure.contains("has become the validator, in term"), "{failure}");
        IS_FULL.store(false, SeqCst);
        while spare.take_over(&answer).await.is_err() {
            pause().await;
        }
        Ok(())
    });
}

/// Whether a node that has only the validator's transport key makes the validator stop signing.
async fn thief_stops_validator(books_slots: bool) -> Result<bool, Error> {
    let (mut rig, transport_key) = (Rig::new(2), generate_key());
    rig.keys.push(generate_key());
    rig.file.validators[0].transport_key = Some(transport_key.public());
    rig.file.validators[0].books_slots = books_slots;
    let [mut own, mut stolen] = [0, SPARE].map(|index| config(&rig, index));
    (own.key, stolen.key, stolen.spare_key) = (transport_key.clone(), transport_key, None);
    own.signer = Some(std::sync::Arc::new(rig.keys[0].clone()));
    stolen.signer = Some(std::sync::Arc::new(Keyless(rig.keys[0].public())));
    let [own, _peer, thief] = [own, config(&rig, 1), stolen].map(|it| Node::start(it).unwrap());
    // The thief of a key that books can also take over, with no signing key.
    if books_slots {
        thief.force_take_over(&thief.bid().await?, Slot(0)).await?;
    }
    while !books_slots && thief.status().await?.signer_fault.is_none() {
        pause().await;
    }
    for _ in 0..2000 {
        let status = own.status().await?;
        if status.signer_fault.is_some() || status.stands_by {
            return Ok(true);
        }
        pause().await;
    }
    Ok(false)
}

// Bug 735.
#[test]
#[should_panic(expected = "the thief has stopped the validator")]
fn a_holder_of_only_the_transport_key_does_not_stop_the_validator() {
    run(async {
        let stops = thief_stops_validator(false).await? && thief_stops_validator(true).await?;
        assert!(!stops, "the thief has stopped the validator");
        Ok(())
    });
}

/// Names a key that it does not have.
struct Keyless(kestrel_node::PublicKey);

impl kestrel_node::Signer for Keyless {
    fn public_key(&self) -> kestrel_node::PublicKey {
        self.0
    }

    fn sign(&self, _: kestrel_node::PendingSignature) {}
}
