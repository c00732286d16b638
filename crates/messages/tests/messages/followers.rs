//! Messages between a follower and its upstreams, and votes on their way down to it.

use std::net::SocketAddr;

use kestrel_messages::{Error, PassedVote, PassedVotes};
use kestrel_node::{FeedPolicy, SecretKey, Slot, Topic, Transport, Validator, generate_key};

use crate::members::add_epoch;
use crate::relay::{Path, Relay};
use crate::rig::{Host, Rig, TOPIC, free_address, heard, random, run, until};

pub const OPEN: FeedPolicy = FeedPolicy { keys: Vec::new(), anyone_up_to: 8 };

pub fn start_upstream(rig: &Rig, index: usize) -> Host {
    let mut config = rig.with_ledger(&rig.keys[index]);
    config.feed = OPEN;
    Host::start(config)
}

/// Starts a follower at `bind`, and waits until the node at `upstream` feeds it.
pub async fn follow(rig: &Rig, bind: SocketAddr, upstream: SocketAddr) -> Host {
    follow_as(rig, &generate_key(), bind, upstream).await
}

pub async fn follow_as(rig: &Rig, key: &SecretKey, bind: SocketAddr, upstream: SocketAddr) -> Host {
    let mut config = rig.with_ledger(key);
    (config.bind, config.feed) = (Some(bind), OPEN);
    config.upstreams = vec![upstream.to_string().parse().unwrap()];
    let follower = Host::start(config);
    until(async || follower.node.status().await.unwrap().feed.fed_by.is_some()).await;
    follower
}

#[test]
fn a_follower_whose_address_is_translated_and_its_upstream_call_each_other_and_nobody_else() {
    let rig = Rig::new(2);
    let (upstream, other, hidden) = (start_upstream(&rig, 0), rig.start(1), free_address());
    let nat = Relay::start([upstream.node.address(), hidden], Path::default(), |_| {});
    run(async {
        let follower = follow(&rig, hidden, nat.addresses[0]).await;
        let (mut above, mut below) = (upstream.listen(TOPIC)?, follower.listen(TOPIC)?);
        upstream.send(follower.key(), TOPIC, "certificate").await?;
        assert_eq!(heard(&mut below).await?, (upstream.key(), true, "certificate".into()));
        follower.send(upstream.key(), TOPIC, "transaction").await?;
        assert_eq!(heard(&mut above).await?, (follower.key(), false, "transaction".into()));
        upstream.echo(Topic(8));
        let state = random(5_000_000);
        assert!(follower.ask(upstream.key(), Topic(8), state.clone()).await? == state);

        let (to, from) = (other.key(), follower.key());
        assert_eq!(follower.send(to, TOPIC, "").await, Err(Error::UnknownPeer(to)));
        assert_eq!(other.send(from, TOPIC, "").await, Err(Error::UnknownPeer(from)));

        upstream.node.ledger().unwrap().set_feed_policy(FeedPolicy::default()).await.unwrap();
        let to = upstream.key();
        until(async || follower.send(to, TOPIC, "").await.is_err_and(|it| !it.may_be_delivered()))
            .await;
        assert_eq!(upstream.send(from, TOPIC, "").await, Err(Error::UnknownPeer(from)));
        Ok(())
    });
}

#[test]
fn the_votes_of_a_topic_that_is_asked_for_go_down_a_chain_of_followers() {
    let rig = Rig::new(2);
    let (upstream, other) = (start_upstream(&rig, 0), rig.start(1));
    run(async {
        let middle = follow(&rig, free_address(), upstream.node.address()).await;
        let last = follow(&rig, free_address(), middle.node.address()).await;
        let mut votes = last.votes_from_upstreams(TOPIC)?;
        for voter in [&upstream, &other] {
            let vote = until(async || {
                voter.node.send_vote_to_all(Topic(1), "another topic").await.unwrap();
                voter.node.send_vote(upstream.key(), TOPIC, "for one validator").await.unwrap();
                voter.node.send_vote_to_all(TOPIC, "yes").await.unwrap();
                false
            });
            let read = until(async || {
                let PassedVote { from, via, bytes, .. } = votes.next().await.unwrap();
                assert_eq!((via, bytes), (Some(middle.key()), "yes".into()));
                from == voter.key()
            });
            tokio::select! { () = read => {}, () = vote => {} }
        }
        Ok(())
    });
}

/// Starts the second validator, and a spare of the first that follows it.
fn start_peer_and_spare(rig: &mut Rig, spare_key: &SecretKey) -> (Host, Host) {
    rig.file.validators[0].books_slots = true;
    let peer = start_upstream(rig, 1);
    let mut config = rig.with_ledger(&rig.keys[0]);
    (config.spare_key, config.feed) = (Some(spare_key.clone()), OPEN);
    config.upstreams = vec![peer.node.address().to_string().parse().unwrap()];
    config.bind = Some(rig.file.validators[0].address);
    (peer, Host::start(config))
}

pub async fn take_over(spare: &Transport) {
    let node = spare.ledger().unwrap();
    node.set_last_root(None).await.unwrap();
    node.ready().await.unwrap();
    node.take_over(&node.bid().await.unwrap()).await.unwrap();
}

#[test]
fn a_spare_gets_its_validators_messages_only_once_it_has_taken_over_and_keeps_its_followers() {
    let (mut rig, spare_key) = (Rig::new(2), generate_key());
    let (peer, spare) = start_peer_and_spare(&mut rig, &spare_key);
    let validator = rig.keys[0].public();
    run(async {
        let follower = follow(&rig, free_address(), spare.node.address()).await;
        let mut listener = spare.listen(TOPIC)?;
        assert_eq!(peer.send(validator, TOPIC, "").await, Err(Error::WrongKey(validator)));
        take_over(&spare.node).await;
        until(async || peer.send(validator, TOPIC, "vote").await.is_ok()).await;
        assert_eq!(heard(&mut listener).await?, (peer.key(), true, "vote".into()));
        follower.send(spare_key.public(), TOPIC, "transaction").await?;
        assert_eq!(heard(&mut listener).await?, (follower.key(), false, "transaction".into()));
        Ok(())
    });
}

/// Has `voter` vote until `votes` has one of its votes.
async fn await_votes(voter: &Host, votes: &mut PassedVotes) {
    let vote = until(async || voter.node.send_vote_to_all(TOPIC, "yes").await.is_err());
    tokio::select! { read = votes.next() => drop(read.unwrap()), () = vote => panic!("it cannot vote") }
}

#[test]
fn a_follower_that_has_become_a_validator_gets_each_vote_once() {
    let rig = Rig::new(1);
    let upstream = start_upstream(&rig, 0);
    run(async {
        let joiner = follow(&rig, free_address(), upstream.node.address()).await;
        let entry = Validator::new(joiner.key(), 1, joiner.node.address());
        let mut listener = upstream.listen(TOPIC)?;
        for host in [&upstream, &joiner] {
            add_epoch(host, &[rig.file.validators[0].clone(), entry.clone()]).await;
        }
        // It asks again once its upstream knows it as a validator of the coming epoch.
        until(async || {
            joiner.send(upstream.key(), TOPIC, "").await.is_ok()
                && listener.next().await.unwrap().is_validator
        })
        .await;
        let mut votes = joiner.votes_from_upstreams(TOPIC)?;
        await_votes(&upstream, &mut votes).await;
        for host in [&upstream, &joiner] {
            host.node.open_slot(Slot(100), upstream.key()).await.unwrap();
        }
        let mut straight = 0;
        while straight < 50 {
            upstream.node.send_vote_to_all(TOPIC, "again").await.unwrap();
            straight = if votes.next().await?.via.is_none() { straight + 1 } else { 0 };
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        Ok(())
    });
}

#[test]
fn the_topics_of_a_followers_own_client_leave_some_for_its_followers() {
    let rig = Rig::new(1);
    let upstream = start_upstream(&rig, 0);
    run(async {
        let middle = follow(&rig, free_address(), upstream.node.address()).await;
        let last = follow(&rig, free_address(), middle.node.address()).await;
        let _own = Vec::from_iter((100..140).map(|it| middle.votes_from_upstreams(Topic(it))));
        await_votes(&upstream, &mut last.votes_from_upstreams(TOPIC)?).await;
        Ok(())
    });
}

#[test]
fn a_reader_whose_upstream_has_no_place_for_its_topic_gets_an_error() {
    let rig = Rig::new(1);
    let upstream = start_upstream(&rig, 0);
    run(async {
        let middle = follow(&rig, free_address(), upstream.node.address()).await;
        let last = follow(&rig, free_address(), middle.node.address()).await;
        let _own = Vec::from_iter((100..164).map(|it| middle.votes_from_upstreams(Topic(it))));
        assert_eq!(last.votes_from_upstreams(TOPIC)?.next().await, Err(Error::UpstreamFull));
        Ok(())
    });
}

#[test]
fn a_follower_calls_a_validator_at_the_spare_that_has_taken_over() {
    let mut rig = Rig::new(2);
    let (_peer, spare) = start_peer_and_spare(&mut rig, &generate_key());
    let validator = rig.keys[0].public();
    run(async {
        let follower = follow(&rig, free_address(), spare.node.address()).await;
        let mut listener = spare.listen(TOPIC)?;
        assert_eq!(follower.send(validator, TOPIC, "").await, Err(Error::UnknownPeer(validator)));
        assert_eq!(spare.stats().strangers_refused, 0);
        take_over(&spare.node).await;
        until(async || follower.send(validator, TOPIC, "transaction").await.is_ok()).await;
        assert_eq!(heard(&mut listener).await?, (follower.key(), false, "transaction".into()));
        Ok(())
    });
}

#[test]
fn looks_for_a_successor_cut_off_nothing_at_a_follower_that_calls_it_and_reads_votes() {
    let mut rig = Rig::new(2);
    let (peer, spare) = start_peer_and_spare(&mut rig, &generate_key());
    let validator = rig.keys[0].public();
    run(async {
        let follower = follow(&rig, free_address(), spare.node.address()).await;
        take_over(&spare.node).await;
        let mut votes = follower.votes_from_upstreams(TOPIC)?;
        await_votes(&peer, &mut votes).await;
        let mut listener = spare.listen(TOPIC)?;
        spare.echo(Topic(8));
        until(async || follower.send(validator, Topic(8), "").await.is_ok()).await;
        let answer_late = async {
            let question = listener.next().await?.question.unwrap();
            // Each of these calls is late enough to begin a look.
            for _ in 0..4 {
                tokio::time::sleep(std::time::Duration::from_millis(2100)).await;
                follower.send(validator, Topic(8), "").await?;
            }
            question.answer("yes")
        };
        let (answer, _) = tokio::try_join!(follower.ask(validator, TOPIC, ""), answer_late)?;
        assert_eq!(answer, "yes");
        Ok(())
    });
}
