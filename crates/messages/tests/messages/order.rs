//! A message comes at most once and in its order, and an error says truly whether it may have come.

use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use kestrel_messages::Error;
use kestrel_node::{Topic, Validator};
use tokio::time::{sleep, timeout};

use crate::followers::{follow, start_upstream};
use crate::members::add_epoch;
use crate::relay::Path;
use crate::rig::{Host, Rig, TOPIC, free_address, random, run, until};

const OTHER: Topic = Topic(8);

#[test]
fn a_follower_that_becomes_a_validator_does_not_overtake_its_own_messages() {
    let rig = Rig::new(1);
    let upstream = start_upstream(&rig, 0);
    run(async {
        let follower = follow(&rig, free_address(), upstream.node.address()).await;
        let (mut listener, mut other) = (upstream.listen(TOPIC)?, upstream.listen(OTHER)?);
        for number in 0..20 {
            follower.send(upstream.key(), TOPIC, vec![number]).await?;
        }
        let entry = Validator::new(follower.key(), 1, follower.node.address());
        for host in [&upstream, &follower] {
            add_epoch(host, &[rig.file.validators[0].clone(), entry.clone()]).await;
        }
        until(async || {
            follower.send(upstream.key(), OTHER, "").await.is_ok()
                && other.next().await.unwrap().is_validator
        })
        .await;
        for number in 20..40 {
            follower.send(upstream.key(), TOPIC, vec![number]).await?;
        }
        for number in 0..40 {
            assert_eq!(listener.next().await?.bytes[0], number);
        }
        Ok(())
    });
}

#[test]
fn a_cancelled_message_never_comes_after_a_later_one() {
    let mut rig = Rig::new(2);
    rig.file.validators.iter_mut().for_each(|it| it.link_mbit = 20);
    let [a, b] = rig.start_all();
    run(async {
        let mut listener = b.listen(TOPIC)?;
        a.send(b.key(), TOPIC, "first").await?;
        let _ = timeout(Duration::from_millis(300), a.send(b.key(), TOPIC, random(4 << 20))).await;
        a.send(b.key(), TOPIC, "newer").await?;
        until(async || a.stats().topics[&Some(TOPIC)].sending == 0).await;
        a.send(b.key(), TOPIC, "last").await?;
        while listener.next().await?.bytes != "newer" {}
        assert!(listener.next().await?.bytes == "last");
        Ok(())
    });
}

#[test]
fn a_call_behind_a_cancelled_one_ends_when_their_peer_is_taken_for_dead() {
    let mut rig = Rig::new(2);
    let (relay, [a, b]) = rig.start_apart(Path::default());
    run(async {
        b.echo(TOPIC);
        a.send(b.key(), TOPIC, "first").await?;
        let sending = || a.stats().topics[&Some(TOPIC)].sending;
        until(async || sending() == 0).await;
        relay.cut(0, true);
        tokio::select! {
            sent = a.send(b.key(), TOPIC, "cancelled") => panic!("{sent:?}"),
            () = until(async || b.stats().topics[&Some(TOPIC)].received == 2) => {}
        }
        // A call that began to wait anew would get through.
        let mend = async {
            until(async || sending() == 2).await;
            until(async || sending() < 2).await;
            relay.cut(0, false);
        };
        let (sent, ()) = tokio::join!(a.send(b.key(), TOPIC, "later"), mend);
        assert_eq!(sent, Err(Error::Unreachable(b.key())));
        Ok(())
    });
}

#[test]
fn an_empty_message_that_fills_the_window_is_not_said_to_be_undelivered() {
    const WINDOW: usize = 256 << 10;
    const HEAD: usize = 9;
    let mut rig = Rig::new(2);
    let (relay, [a, b]) = rig.start_apart(Path::default());
    run(async {
        let (_filled, _listener) = (b.listen(OTHER)?, b.listen(TOPIC)?);
        a.send(b.key(), OTHER, "x").await?;
        relay.cut(0, true);
        let last = WINDOW - (HEAD + 1) - 3 * (HEAD + 65_536) - 2 * HEAD;
        let others = [65_536, 65_536, 65_536, last].map(|len| a.send(b.key(), OTHER, random(len)));
        let (_, sent) = tokio::join!(biased; join_all(others), a.send(b.key(), TOPIC, ""));
        assert_eq!(sent, Err(Error::Interrupted(b.key())));
        Ok(())
    });
}

#[test]
fn a_short_message_reaches_a_peer_that_has_crashed_and_is_back() {
    let mut rig = Rig::new(2);
    let (relay, [a, mut b]) = rig.start_apart(Path::default());
    run(async {
        // A keep-alive or a probe that leaves at the same moment makes the outcome doubtful, and rightly so.
        for _ in 0..5 {
            b.echo(TOPIC);
            a.send(b.key(), TOPIC, "first").await?;
            sleep(Duration::from_millis(100)).await;
            let mut config = rig.config(&rig.keys[1]);
            config.bind = Some(b.node.address());
            relay.cut(0, true);
            b.node.shutdown().await;
            b = Host::start(config);
            sleep(Duration::from_millis(100)).await;
            relay.cut(0, false);
            b.echo(TOPIC);
            match a.send(b.key(), TOPIC, "second").await {
                Ok(()) => return Ok(()),
                Err(error) => assert_eq!(error, Error::Interrupted(b.key())),
            }
        }
        panic!("every message failed");
    });
}

// Bug 3019.
#[test]
fn messages_of_many_datagrams_reach_a_peer_that_has_crashed_and_is_back() {
    let mut rig = Rig::new(2);
    let (relay, [a, b]) =
        rig.start_apart(Path { delay: Duration::from_millis(5), ..Path::default() });
    run(async {
        b.echo(TOPIC);
        a.send(b.key(), TOPIC, "first").await?;
        let mut config = rig.config(&rig.keys[1]);
        config.bind = Some(b.node.address());
        relay.cut(0, true);
        b.node.shutdown().await;
        let b = Host::start(config);
        let mut listener = b.listen(TOPIC)?;
        // The relay must drop the old process's farewell first.
        sleep(Duration::from_millis(100)).await;
        relay.cut(0, false);
        try_join_all((0..5).map(|it| a.send(b.key(), TOPIC, vec![it; 20_000]))).await?;
        a.send(b.key(), TOPIC, "last").await?;
        for _ in 0..5 {
            assert_eq!(listener.next().await?.bytes.len(), 20_000);
        }
        assert_eq!(listener.next().await?.bytes, "last");
        Ok(())
    });
}

// Bug 3701.
#[test]
fn a_message_of_a_crashed_sender_never_comes_after_one_of_its_successor() {
    let mut rig = Rig::new(2);
    rig.file.validators[1].link_mbit = 5;
    let (relay, [a, b]) = rig.start_apart(Path::default());
    run(async {
        let mut listener = b.listen(TOPIC)?;
        a.send(b.key(), TOPIC, "first").await?;
        let mut unfinished = Box::pin(a.send(b.key(), TOPIC, random(2 << 20)));
        let _ = timeout(Duration::from_millis(500), &mut unfinished).await;
        (0..2).for_each(|to| relay.cut(to, true));
        a.node.shutdown().await;
        // The successor goes round the relay, so that nothing resets the old connection.
        rig.file.validators[1].address = b.node.address();
        let mut config = rig.config(&rig.keys[0]);
        config.bind = Some(free_address());
        let a = Host::start(config);
        a.send(b.key(), TOPIC, "newer").await?;
        until(async || b.stats().connections == 1).await;
        a.send(b.key(), TOPIC, "last").await?;
        while listener.next().await?.bytes != "newer" {}
        assert!(listener.next().await?.bytes == "last");
        Ok(())
    });
}

#[test]
fn a_message_whose_confirmation_is_lost_in_a_crash_is_not_sent_again() {
    let mut rig = Rig::new(2);
    let (relay, [a, b]) = rig.start_apart(Path::default());
    run(async {
        let mut listener = b.listen(TOPIC)?;
        a.send(b.key(), TOPIC, "first").await?;
        relay.cut(0, true);
        let restart = async {
            while listener.next().await.unwrap().bytes != "once" {}
            let mut config = rig.config(&rig.keys[1]);
            config.bind = Some(b.node.address());
            b.node.shutdown().await;
            let b = Host::start(config);
            b.echo(TOPIC);
            relay.cut(0, false);
            b
        };
        let (sent, _b) = tokio::join!(a.send(b.key(), TOPIC, "once"), restart);
        assert_eq!(sent, Err(Error::Interrupted(b.key())));
        Ok(())
    });
}

#[test]
fn no_leader_is_addressed_before_consensus_has_opened_a_slot() {
    let mut rig = Rig::new(1);
    rig.file.leaders = vec![rig.keys[0].public()];
    let [a] = rig.start_all();
    run(async {
        a.echo(TOPIC);
        assert_eq!(a.send_to_leaders(1, TOPIC, "").await, Err(Error::NoLeader));
        Ok(())
    });
}
