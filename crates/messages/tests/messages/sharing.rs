//! Slow, silent or reordering peers cost the others little.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kestrel_messages::{Error, Messenger};
use kestrel_node::{ScheduleKind, Topic};

use crate::relay::Path;
use crate::rig::{Rig, TOPIC, random, run, until};

// Bug 3103.
#[test]
fn datagrams_that_are_overtaken_are_not_sent_again() {
    const LEN: usize = 3_000_000;
    let (mut rig, carried) = (Rig::new(2), Arc::new(AtomicUsize::new(0)));
    rig.file.validators[0].link_mbit = 50;
    let [delay, detour] = [150, 5].map(Duration::from_millis);
    let counter = carried.clone();
    let count = move |it: &[u8]| _ = counter.fetch_add(usize::from(it.len() == 1232), Relaxed);
    let (_relay, [a, b]) = rig.start_watched(Path { delay, detour, ..Path::default() }, count);
    run(async {
        b.echo(TOPIC);
        a.send(b.key(), TOPIC, random(LEN)).await?;
        let carried = 1232 * carried.load(Relaxed);
        assert!((LEN / 2..LEN * 115 / 100).contains(&carried), "{carried}");
        Ok(())
    });
}

// Bug 3041.
#[test]
fn slow_senders_that_hold_all_of_a_topics_room_make_way_for_a_prompt_one() {
    let mut rig = Rig::new(10);
    rig.file.validators[2..].iter_mut().for_each(|it| it.link_mbit = 1);
    let [receiver, prompt, slow @ ..] = rig.start_all::<10>();
    run(async {
        let (to, bytes, mut listener) = (receiver.key(), random(16 << 20), receiver.listen(TOPIC)?);
        receiver.echo(Topic(8));
        for host in &slow {
            for _ in 0..2 {
                let (host, bytes) = (Messenger::clone(host), bytes.clone());
                tokio::spawn(async move { host.send(to, TOPIC, bytes).await });
            }
            until(async || host.stats().topics.get(&Some(TOPIC)).is_some_and(|it| it.sending == 2))
                .await;
            host.send(to, Topic(8), "the heads have come before this").await?;
        }
        prompt.send(to, TOPIC, bytes).await?;
        assert_eq!(listener.next().await?.from, prompt.key());
        Ok(())
    });
}

// Bug 3253.
#[test]
fn only_a_few_calls_to_the_leaders_wait_for_one_that_is_silent() {
    let mut rig = Rig::new(3);
    rig.file.schedule = ScheduleKind::Clock;
    rig.file.leaders = vec![rig.keys[1].public(), rig.keys[2].public()];
    rig.file.last_slot = None;
    let [sender, live] = rig.start_all();
    let dead = rig.keys[2].public();
    run(async {
        live.echo(TOPIC);
        let call = |_| sender.send_to_leaders(64, TOPIC, "transaction");
        let mut calls = FuturesUnordered::from_iter((0..1000).map(call));
        for _ in 0..1000 - 64 {
            let outcomes = calls.next().await.unwrap()?;
            assert!(outcomes.contains(&(live.key(), Ok(()))));
            assert!(outcomes.contains(&(dead, Err(Error::Unreachable(dead)))));
        }
        // The others still wait, and get through once the leader is back.
        let back = rig.start(2);
        back.echo(TOPIC);
        while let Some(outcomes) = calls.next().await {
            assert!(outcomes?.iter().all(|it| it.1.is_ok()));
        }
        Ok(())
    });
}
