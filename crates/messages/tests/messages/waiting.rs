//! A slow listener makes its senders wait, bounds what they can make it hold, and holds up nobody else.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use kestrel_messages::{Error, Messenger};
use kestrel_node::{Bytes, PublicKey, Topic};
use tokio::task::JoinHandle;

use crate::followers::{follow, start_upstream};
use crate::relay::Path;
use crate::rig::{Host, Rig, TOPIC, free_address, random, run, until};

const OTHER: Topic = Topic(8);

/// Sends `count` messages of `len` bytes at once, each of which begins with its number.
fn flood(from: &Messenger, to: PublicKey, count: u32, len: usize) -> JoinHandle<Result<(), Error>> {
    let from = from.clone();
    let numbered = move |it: u32| Bytes::from([&it.to_le_bytes()[..], &vec![0; len - 4]].concat());
    tokio::spawn(async move {
        try_join_all((0..count).map(|it| from.send(to, TOPIC, numbered(it)))).await.map(drop)
    })
}

fn unread(host: &Host) -> u64 {
    host.stats().topics[&Some(TOPIC)].unread
}

#[test]
fn a_stalled_topic_holds_only_its_share_blocks_no_other_and_loses_nothing() {
    for (count, len, share) in [(3000, 1024, 512), (40, 1 << 20, 32)] {
        let [a, b, c] = Rig::new(3).start_all();
        run(async {
            let mut stalled = b.listen(TOPIC)?;
            b.echo(OTHER);
            let sending = flood(&a, b.key(), count, len);
            until(async || unread(&b) >= share).await;
            for bytes in [10, 5_000_000].map(random) {
                assert!(a.ask(b.key(), OTHER, bytes.clone()).await? == bytes);
            }
            assert!(unread(&b) == share && !sending.is_finished());
            c.send(b.key(), TOPIC, vec![0xff; len]).await?;

            let mut numbers = BTreeSet::new();
            for _ in 0..=count {
                let bytes = stalled.next().await?.bytes;
                assert!(bytes.len() == len && numbers.insert(bytes.slice(..4)));
            }
            sending.await.unwrap()
        });
    }
}

#[test]
fn calls_that_are_given_up_while_they_wait_leave_the_connection_and_its_other_calls_alone() {
    let [a, b] = Rig::new(2).start_all();
    run(async {
        let (mut stalled, mut other) = (b.listen(TOPIC)?, b.listen(OTHER)?);
        let meanwhile = async {
            let question = other.next().await?.question.unwrap();
            let sending = flood(&a, b.key(), 40, 1 << 20);
            until(async || unread(&b) == 32).await;
            sending.abort();
            until(async || a.stats().topics[&Some(TOPIC)].sending == 0).await;
            for _ in 0..32 {
                stalled.next().await?;
            }
            a.send(b.key(), TOPIC, "last").await?;
            assert_eq!(stalled.next().await?.bytes, "last");
            question.answer("still open")
        };
        assert_eq!(tokio::try_join!(a.ask(b.key(), OTHER, ""), meanwhile)?.0, "still open");
        Ok(())
    });
}

#[test]
fn followers_that_have_filled_a_topic_keep_no_validator_out_or_waiting() {
    let rig = Rig::new(2);
    let (upstream, validator) = (start_upstream(&rig, 0), rig.start(1));
    run(async {
        let (mut listener, mut followers) = (upstream.listen(TOPIC)?, Vec::new());
        for _ in 0..5 {
            let follower = follow(&rig, free_address(), upstream.node.address()).await;
            followers.push((flood(&follower, upstream.key(), 3, 8 << 20), follower));
        }
        until(async || unread(&upstream) >= 8).await;
        validator.send(upstream.key(), TOPIC, random(8 << 20)).await?;
        assert_eq!(unread(&upstream), 9);
        assert_eq!(listener.next().await?.from, validator.key());
        Ok(())
    });
}

#[test]
fn a_peer_has_only_so_many_questions_open_and_the_rest_wait() {
    let [a, b] = Rig::new(2).start_all();
    run(async {
        let mut listener = b.listen(TOPIC)?;
        b.echo(OTHER);
        let answer = async {
            until(async || unread(&b) >= 16).await;
            a.ask(b.key(), OTHER, "").await?;
            assert_eq!(unread(&b), 16);
            for _ in 0..100 {
                listener.next().await?.question.unwrap().answer("")?;
            }
            Ok(())
        };
        tokio::try_join!(try_join_all((0..100).map(|_| a.ask(b.key(), TOPIC, ""))), answer)
            .map(drop)
    });
}

#[test]
fn many_stalled_topics_leave_streams_for_a_healthy_one() {
    let [a, b] = Rig::new(2).start_all();
    run(async {
        let (topics, bytes) = ((100..120).map(Topic), random(4096));
        let _stalled = Vec::from_iter(topics.clone().map(|it| b.listen(it)));
        b.echo(TOPIC);
        for topic in topics.flat_map(|it| [it; 300]) {
            let (a, to, bytes) = (Messenger::clone(&a), b.key(), bytes.clone());
            tokio::spawn(async move { a.send(to, topic, bytes).await });
        }
        until(async || b.stats().topics.values().filter(|it| it.unread == 128).count() >= 7).await;
        for _ in 0..300 {
            a.send(b.key(), TOPIC, "hello").await?;
        }
        Ok(())
    });
}

/// Short messages, of more than a connection's window in all, must arrive before any of the long ones that `from` is sending.
async fn overtake_long_messages(from: &Host, short_from: &Host, to: &Host) -> Result<(), Error> {
    let (_listener, bytes) = (to.listen(TOPIC)?, random(20_000));
    to.echo(OTHER);
    short_from.send(to.key(), OTHER, "").await?;
    // One of them ends well before the others.
    let _long = [flood(from, to.key(), 2, 4 << 20), flood(from, to.key(), 1, 3 << 20)];
    tokio::time::sleep(Duration::from_millis(500)).await;
    for _ in 0..30 {
        short_from.send(to.key(), OTHER, bytes.clone()).await?;
    }
    assert_eq!(unread(to), 0);
    Ok(())
}

#[test]
fn a_receiver_on_a_slow_link_reads_short_messages_between_the_parts_of_long_ones() {
    let mut rig = Rig::new(3);
    rig.file.validators[2].link_mbit = 5;
    let [a, b, c] = rig.start_all();
    run(overtake_long_messages(&a, &b, &c));
}

#[test]
fn long_messages_leave_the_credit_of_their_connection_to_short_ones() {
    let mut rig = Rig::new(2);
    rig.file.validators[0].link_mbit = 5;
    let [a, b] = rig.start_all();
    run(overtake_long_messages(&a, &a, &b));
}

#[test]
fn a_long_message_outlasts_a_cut_that_is_shorter_than_the_silence_of_a_dead_peer() {
    let mut rig = Rig::new(2);
    rig.file.validators[0].link_mbit = 20;
    let (relay, [a, b]) =
        rig.start_apart(Path { delay: Duration::from_millis(25), ..Path::default() });
    run(async {
        let _listener = b.listen(TOPIC)?;
        a.send(b.key(), TOPIC, "").await?;
        let sending = flood(&a, b.key(), 1, 4 << 20);
        for (pause, is_cut) in [(500, true), (7000, false)] {
            tokio::time::sleep(Duration::from_millis(pause)).await;
            (0..2).for_each(|to| relay.cut(to, is_cut));
        }
        sending.await.unwrap()
    });
}
