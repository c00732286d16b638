//! A spare takes over from a validator that holds its own signing key, and a key that is in use twice stops signing.

use std::net::Ipv4Addr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use kestrel_node::protocol::{Instructions, PublishError, Write};
use kestrel_node::{
    BlockRef, Config, Error, FeedPolicy, Lane, Node, NotReady, ScheduleKind, SecretKey,
    SignerFault, Slot, StartError, TakeoverError, Term, Ticket, generate_key,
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
        let mut rig = Rig::new(2);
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

    /// Loses the data folder and the record of terms.
    async fn restart_on_new_disk(&self, node: &Node, index: usize) -> Result<Node, Error> {
        node.shutdown().await;
        let folder = config(&self.rig, index).data_dir;
        for lost in [folder.with_added_extension("terms"), folder] {
            std::fs::remove_dir_all(lost).unwrap();
        }
        start(config(&self.rig, index)).await
    }

    /// Returns once the peer has the block.
    async fn publish(&self, host: &Node, slot: u64) -> Result<BlockRef, Error> {
        for node in [&self.peer, host] {
            node.open_slot(Slot(slot), host.key()).await?;
        }
        let block = host.publish(Slot(slot), None, generate_key().seed().to_vec()).await?;
        self.peer.await_block(block.id).await.map(|_| block)
    }
}

fn is_below_floor(outcome: Result<BlockRef, Error>) -> bool {
    matches!(outcome, Err(Error::Publish(PublishError::BelowSigningFloor { .. })))
}

// Bug 335.
#[test]
fn a_spare_follows_and_then_leads_only_after_a_handover() {
    for lanes in [1, 2] {
        run(async {
            let hosts = Hosts::start(lanes).await?;
            let Hosts { old, spare, .. } = &hosts;
            spare.allow_signing_from(Slot(0)).await?;
            spare.await_block(hosts.publish(old, 5).await?.id).await?;
            assert_eq!(hosts.publish(spare, 6).await, STANDS_BY);
            let bid = spare.bid().await?;
            assert_eq!(spare.take_over(&bid).await, Err(TakeoverError::NoFence.into()));

            let term = spare.take_over(&old.hand_over(&bid).await?).await?;
            assert_eq!((term.number, term.floor), (1, Slot(6)));
            assert!(is_below_floor(hosts.publish(spare, 4).await));
            assert_eq!(hosts.publish(old, 6).await, STANDS_BY);
            hosts.publish(spare, 6).await?;

            let old = hosts.restart(old, 0).await?;
            old.allow_signing_from(Slot(0)).await?;
            assert_eq!(hosts.publish(&old, 7).await, STANDS_BY);
            let spare = hosts.restart(spare, SPARE).await?;
            spare.allow_signing_from(Slot(7)).await?;
            hosts.publish(&spare, 7).await.map(drop)
        });
    }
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
        let term = spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        assert_eq!((publisher.finish().await, term.floor), (STANDS_BY, Slot(4)));
        Ok(())
    });
}

#[test]
fn a_handover_is_finished_after_both_hosts_have_restarted_and_the_ticket_is_lost() {
    run(async {
        let hosts = Hosts::start(1).await?;
        hosts.publish(&hosts.old, 5).await?;
        hosts.old.hand_over(&hosts.spare.bid().await?).await?;
        let old = hosts.restart(&hosts.old, 0).await?;
        let spare = hosts.restart(&hosts.spare, SPARE).await?;
        let answer = old.hand_over(&spare.bid().await?).await?;
        assert_eq!(spare.take_over(&answer).await, Err(TakeoverError::Interrupted.into()));
        spare.force_take_over(&answer, Slot(0)).await?;
        let other = start(config(&hosts.rig, SPARE + 1)).await?;
        assert_eq!(old.hand_over(&other.bid().await?).await, Err(TakeoverError::StandsBy.into()));

        let spare = hosts.restart(&spare, SPARE).await?;
        spare.take_over(&answer).await?;
        assert_eq!(hosts.publish(&spare, 6).await, Err(PublishError::NoSigningFloor.into()));
        spare.allow_signing_from(Slot(0)).await?;
        assert!(is_below_floor(hosts.publish(&spare, 4).await));
        hosts.publish(&spare, 6).await.map(drop)
    });
}

#[test]
fn a_ticket_that_is_used_again_lets_nothing_be_signed() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let (spare, other) = (&hosts.spare, start(config(&hosts.rig, SPARE + 1)).await?);
        let ticket = hosts.old.hand_over(&spare.bid().await?).await?;
        spare.take_over(&ticket).await?;
        let term = other.take_over(&spare.hand_over(&other.bid().await?).await?).await?;
        assert_eq!(spare.take_over(&ticket).await, Err(TakeoverError::Overtaken(term).into()));

        spare.shutdown().await;
        std::fs::remove_dir_all(config(&hosts.rig, SPARE).data_dir).unwrap();
        let wiped = start(config(&hosts.rig, SPARE)).await?;
        assert_eq!(wiped.take_over(&ticket).await, Err(TakeoverError::Overtaken(term).into()));
        let wiped = hosts.restart_on_new_disk(&wiped, SPARE).await?;
        assert_eq!(wiped.take_over(&ticket).await, Err(TakeoverError::Lapsed.into()));
        assert_eq!(wiped.status().await?.signing_floor, None);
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
fn a_handover_is_refused_while_either_host_cannot_write_its_record_of_terms() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, rig, .. } = &hosts;
        for index in [SPARE, 0] {
            let in_the_way = config(rig, index).data_dir.with_added_extension("terms");
            std::fs::write(&in_the_way, "").unwrap();
            let refusal = old.hand_over(&spare.bid().await?).await.unwrap_err();
            assert!(refusal.to_string().contains("Config::terms_dir"), "{refusal}");
            assert!(!old.status().await?.stands_by);
            std::fs::remove_file(in_the_way).unwrap();
        }
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await.map(drop)
    });
}

#[test]
fn a_takeover_that_could_not_work_is_refused_before_the_validator_is_disturbed() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let (bid, bad) = (hosts.spare.bid().await?, Err(TakeoverError::BadTicket.into()));
        assert_eq!(hosts.old.bid().await, Err(TakeoverError::NoSpareKey.into()));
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

        let old = hosts.restart(&hosts.old, 0).await?;
        assert_eq!(old.hand_over(&bid).await, Err(PublishError::NoSigningFloor.into()));
        assert!(!old.status().await?.stands_by);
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
            let hosts = Hosts::start(lanes).await?;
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
        let hosts = Hosts::start(1).await?;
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
        let hosts = Hosts::start(1).await?;
        let copy = hosts.copy(true).await?;
        assert!(stop_of(&hosts.old).await?.ends_with(&copy.address().to_string()));
        assert!(stop_of(&copy).await?.ends_with(&hosts.old.address().to_string()));
        Ok(())
    });
}

#[test]
fn an_old_host_that_has_forgotten_its_handover_stands_by_and_its_successor_goes_on() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, .. } = &hosts;
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        let old = hosts.restart_on_new_disk(old, 0).await?;
        while !old.status().await?.stands_by {
            pause().await;
        }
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

// Bug 890.
#[test]
fn a_new_data_folder_removes_a_floor_that_a_term_has_set_too_high() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, rig, .. } = &hosts;
        old.allow_signing_from(Slot(1_000_000)).await?;
        spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
        spare.shutdown().await;
        std::fs::remove_dir_all(config(rig, SPARE).data_dir).unwrap();
        let spare = hosts.restart(&start(config(rig, SPARE)).await?, SPARE).await?;
        spare.allow_signing_from(Slot(1)).await?;
        hosts.publish(&spare, 1).await.map(drop)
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
        rig.file.validators[SPARE].stake = 0;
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

// Bug 870.
#[test]
fn a_host_that_has_signed_a_slot_of_the_far_future_does_not_hand_over_to_silence() {
    run(async {
        let mut rig = Rig::new(2);
        rig.keys.push(generate_key());
        (rig.file.slot_ms, rig.file.leaders) = (400, vec![rig.keys[0].public()]);
        let mut fast = config(&rig, 0);
        fast.clock_offset = Some(Box::new(|| 86_400_000));
        let old = start(fast).await?;
        old.allow_signing_from(Slot(0)).await?;
        while old.publish(old.status().await?.next_leader_slots[0], None, "").await.is_err() {}
        old.shutdown().await;

        let (old, spare) = (start(config(&rig, 0)).await?, Node::start(config(&rig, SPARE)));
        old.allow_signing_from(Slot(0)).await?;
        let refusal = old.hand_over(&spare.unwrap().bid().await?).await.unwrap_err();
        assert!(refusal.to_string().contains("--force"), "{refusal}");
        assert!(!old.status().await?.stands_by);
        Ok(())
    });
}

// Bug 1349.
#[test]
fn a_forced_host_hands_over_to_a_spare_that_knows_a_higher_term_only_if_that_is_older() {
    for is_forced_last in [true, false] {
        run(async {
            let hosts = Hosts::start(1).await?;
            let Hosts { old, spare, rig, .. } = &hosts;
            let third = start(config(rig, SPARE + 1)).await?;
            let force = async |node: &Node| node.force_take_over(&node.bid().await?, Slot(0)).await;
            old.shutdown().await;
            if !is_forced_last {
                force(&third).await?;
                third.shutdown().await;
            }
            force(spare).await?;
            let mut failback = config(rig, SPARE);
            (failback.spare_key, failback.data_dir) =
                (Some(generate_key()), rig.config(0).data_dir);
            let first = start(failback).await?;
            spare.hand_over(&first.bid().await?).await?;
            first.shutdown().await;
            if is_forced_last {
                assert_eq!(force(&third).await?.number, 1);
            }

            let third = hosts.restart(&third, SPARE + 1).await?;
            third.allow_signing_from(Slot(0)).await?;
            let answer = third.hand_over(&spare.bid().await?).await;
            match is_forced_last {
                true => assert_eq!(spare.take_over(&answer?).await?.number, 3),
                false => assert_eq!(answer, Err(TakeoverError::Outdated(2).into())),
            }
            Ok(())
        });
    }
}

/// Whether a host that is forced in term 1 hands over to a spare that knew of term 2 before, and whose files get a `change`.
async fn hands_over_after(change: fn(&Rig, Term)) -> Result<bool, Error> {
    let Hosts { rig, old, peer: _peer, spare } = Hosts::start(1).await?;
    spare.take_over(&old.hand_over(&spare.bid().await?).await?).await?;
    old.shutdown().await;
    let mut failback = config(&rig, SPARE);
    (failback.spare_key, failback.data_dir) = (Some(generate_key()), rig.config(0).data_dir);
    let first = start(failback).await?;
    let term = first.take_over(&spare.hand_over(&first.bid().await?).await?).await?;
    // This returns once the data folder has the term too.
    spare.allow_signing_from(Slot(1)).await?;
    first.shutdown().await;
    spare.shutdown().await;
    change(&rig, term);
    let (spare, third) = (start(config(&rig, SPARE)).await?, start(config(&rig, SPARE + 1)).await?);
    third.force_take_over(&third.bid().await?, Slot(0)).await?;
    Ok(third.hand_over(&spare.bid().await?).await.is_ok())
}

fn lose_record(rig: &Rig) {
    std::fs::remove_dir_all(rig.config(SPARE).data_dir.with_added_extension("terms")).unwrap();
}

// Bug 1528.
#[test]
fn a_forced_host_hands_over_to_a_spare_whose_record_of_an_older_term_is_moved_or_lost() {
    fn move_record(rig: &Rig, _: Term) {
        let dir = rig.config(SPARE).data_dir.with_added_extension("terms");
        for path in Vec::from_iter(dir.read_dir().unwrap().map(|it| it.unwrap().path())) {
            let copy = rig.folder.path().join("copy");
            std::fs::copy(&path, &copy).and_then(|_| std::fs::rename(copy, path)).unwrap();
        }
    }
    for change in [move_record, |rig: &Rig, _| lose_record(rig)] {
        run(async { hands_over_after(change).await.map(|it| assert!(it)) });
    }
}

// The rest of bug 1528.
#[test]
#[should_panic(expected = "the handover is refused")]
fn a_forced_host_hands_over_to_a_spare_whose_older_term_an_earlier_release_has_stored() {
    let forget_time = |rig: &Rig, term| {
        lose_record(rig);
        let instructions = Instructions { term: Some(term), ..Instructions::default() };
        store(rig, SPARE, &[Write::Instructions(instructions)]);
    };
    run(async {
        hands_over_after(forget_time).await.map(|it| assert!(it, "the handover is refused"))
    });
}

// Bugs 1347 and 1560.
#[test]
fn a_term_from_a_release_that_kept_no_record_does_not_count_in_a_restored_folder() {
    for (option, is_written) in [("-a", false), ("-r", false), ("-r", true), ("-rT", false)] {
        run(async {
            let Hosts { old, spare, rig, peer: _peer } = Hosts::start(1).await?;
            let term = Term { number: 1, holder: spare.spare_key().unwrap(), floor: Slot(0) };
            old.shutdown().await;
            spare.shutdown().await;
            let instructions = Instructions { term: Some(term), ..Instructions::default() };
            store(&rig, SPARE, &[Write::Instructions(instructions.clone())]);
            let (folder, backup) =
                (&config(&rig, SPARE).data_dir, rig.folder.path().join("backup"));
            std::fs::rename(folder, &backup).unwrap();
            let copy = |options: &[&str]| {
                let copied =
                    std::process::Command::new("cp").args(options).args([&backup, folder]).status();
                assert!(copied.unwrap().success());
            };
            // A parallel copy may make all files before it fills any. Their times move only with the kernel's tick.
            if option == "-rT" {
                copy(&["-r", "--attributes-only"]);
                std::thread::sleep(std::time::Duration::from_millis(50));
            }
            copy(&[option]);
            // Bug 1522. Whatever writes to the folder first must not make it look like the original.
            if is_written {
                assert!(kestrel_node::mark_if_copied(folder));
                store(&rig, SPARE, &[Write::Instructions(instructions)]);
            }
            for _ in 0..2 {
                let spare = start(config(&rig, SPARE)).await?;
                assert!(spare.status().await?.stands_by, "after cp {option}");
                spare.shutdown().await;
            }
            Ok(())
        });
    }
}

// The rest of bug 1103.
#[test]
#[should_panic(expected = "the other validator stands by")]
fn a_validator_does_not_go_by_another_validators_term_that_an_earlier_release_has_stored() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let term = Term { number: 1, holder: hosts.spare.spare_key().unwrap(), floor: Slot(0) };
        hosts.peer.shutdown().await;
        let instructions = Instructions { term: Some(term), ..Instructions::default() };
        store(&hosts.rig, 1, &[Write::Instructions(instructions)]);
        let peer = start(config(&hosts.rig, 1)).await?;
        assert!(!peer.status().await?.stands_by, "the other validator stands by");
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
        assert!(failure.contains("has become the validator, in term 1"), "{failure}");
        IS_FULL.store(false, SeqCst);
        while spare.take_over(&answer).await.is_err() {
            pause().await;
        }
        Ok(())
    });
}

// Bug 735.
#[test]
#[should_panic(expected = "the thief has stopped the validator")]
fn a_holder_of_only_the_transport_key_does_not_stop_the_validator() {
    run(async {
        let (mut rig, transport_key) = (Rig::new(2), generate_key());
        rig.keys.push(generate_key());
        rig.file.validators[0].transport_key = Some(transport_key.public());
        let [mut own, mut stolen] = [0, SPARE].map(|index| config(&rig, index));
        (own.key, stolen.key, stolen.spare_key) = (transport_key.clone(), transport_key, None);
        own.signer = Some(std::sync::Arc::new(rig.keys[0].clone()));
        stolen.signer = Some(std::sync::Arc::new(Keyless(rig.keys[0].public())));
        let [own, _peer, thief] = [own, config(&rig, 1), stolen].map(|it| Node::start(it).unwrap());
        while thief.status().await?.signer_fault.is_none() {
            pause().await;
        }
        for _ in 0..2000 {
            let fault = own.status().await?.signer_fault;
            assert_eq!(fault, None, "the thief has stopped the validator");
            pause().await;
        }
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

// Bug 941.
#[test]
fn a_start_records_a_handover_that_only_the_data_folder_has() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, rig, .. } = &hosts;
        old.hand_over(&spare.bid().await?).await?;
        old.shutdown().await;
        let folder = config(rig, 0).data_dir;
        for lost in [folder.with_added_extension("terms"), folder] {
            std::fs::remove_dir_all(lost).unwrap();
            let old = start(config(rig, 0)).await?;
            assert!(old.status().await?.stands_by);
            old.shutdown().await;
        }
        Ok(())
    });
}

// Bugs 940 and 951.
#[test]
fn a_term_from_a_release_that_kept_no_record_counts_until_its_new_record_is_lost() {
    run(async {
        let hosts = Hosts::start(1).await?;
        let Hosts { old, spare, rig, .. } = &hosts;
        let term = Term { number: 1, holder: spare.spare_key().unwrap(), floor: Slot(0) };
        old.shutdown().await;
        spare.shutdown().await;
        let folder = config(rig, SPARE).data_dir;
        let instructions = Instructions { term: Some(term), ..Instructions::default() };
        store(rig, SPARE, &[Write::Instructions(instructions)]);
        let spare = start(config(rig, SPARE)).await?;
        assert!(!spare.status().await?.stands_by);
        // No host signs without this call, which returns once the log knows of the record.
        spare.allow_signing_from(Slot(0)).await?;
        std::fs::remove_dir_all(folder.with_added_extension("terms")).unwrap();
        assert!(hosts.restart(&spare, SPARE).await?.status().await?.stands_by);
        Ok(())
    });
}

/// Whether a handover whose answer was lost can be completed after another spare was forced to take over.
async fn outlives_force(asks_first: bool) -> Result<bool, Error> {
    let hosts = Hosts::start(1).await?;
    let (Hosts { old, spare, .. }, other) = (&hosts, start(config(&hosts.rig, SPARE + 1)).await?);
    old.hand_over(&spare.bid().await?).await?;
    let bid = other.bid().await?;
    if asks_first {
        assert_eq!(old.hand_over(&bid).await, Err(TakeoverError::StandsBy.into()));
    }
    other.force_take_over(&bid, Slot(1)).await?;
    let answer = hosts.restart(old, 0).await?.hand_over(&spare.bid().await?).await?;
    Ok(spare.take_over(&answer).await.is_ok())
}

// Bug 944.
#[test]
fn an_interrupted_handover_lapses_once_another_spare_has_asked() {
    run(async { outlives_force(true).await.map(|it| assert!(!it)) });
}

// Bug 893.
#[test]
fn an_interrupted_handover_lapses_with_a_forced_takeover_of_which_neither_host_has_heard() {
    run(async { outlives_force(false).await.map(|it| assert!(!it, "two hosts")) });
}
