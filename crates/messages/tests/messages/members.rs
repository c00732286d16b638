//! Messages follow the epochs: who is a member, under which key, and where.

use std::sync::Arc;

use kestrel_messages::Error;
use kestrel_node::{EpochSpec, ScheduleKind, SecretKey, Slot, Validator, generate_key};

use crate::followers::{follow, follow_as, start_upstream};
use crate::relay::Path;
use crate::rig::{Host, Rig, TOPIC, free_address, heard, random, run, until};

pub async fn add_epoch(host: &Host, validators: &[Validator]) {
    host.node
        .add_epoch(EpochSpec::new(Slot(100)..=Slot(99_999), validators.to_vec()))
        .await
        .unwrap();
}

/// Gives `hosts` the second epoch, and begins it there.
async fn begin_epoch(hosts: &[&Host], validators: &[Validator]) {
    for host in hosts {
        add_epoch(host, validators).await;
        host.node.open_slot(Slot(100), validators[0].key).await.unwrap();
    }
}

fn start_under(
    rig: &Rig,
    index: usize,
    transport_key: &SecretKey,
    bind: std::net::SocketAddr,
) -> Host {
    let mut config = rig.config(transport_key);
    config.signer = Some(Arc::new(rig.keys[index].clone()));
    config.bind = Some(bind);
    Host::start(config)
}

#[test]
fn a_newcomer_is_heard_once_its_epoch_is_added_and_a_removed_member_no_longer() {
    let (mut rig, key, address) = (Rig::new(2), generate_key(), free_address());
    // The second epoch has begun long ago, so a removed member's minute of grace is over.
    rig.file.schedule = ScheduleKind::Clock;
    rig.file.genesis_unix_ms -= 3_600_000;
    let [a, leaving] = rig.start_all();
    let mut config = rig.config(&key);
    config.bind = Some(address);
    let newcomer = Host::start(config);
    let next = [rig.file.validators[0].clone(), Validator::new(key.public(), 1, address)];
    run(async {
        let mut listener = a.listen(TOPIC)?;
        leaving.send(a.key(), TOPIC, "still here").await?;
        assert_eq!(heard(&mut listener).await?, (leaving.key(), true, "still here".into()));
        assert_eq!(newcomer.send(a.key(), TOPIC, "").await, Err(Error::UnknownPeer(a.key())));
        add_epoch(&newcomer, &next).await;
        assert_eq!(newcomer.send(a.key(), TOPIC, "").await, Err(Error::Refused(a.key())));
        add_epoch(&a, &next).await;
        newcomer.send(a.key(), TOPIC, "hello").await?;
        assert_eq!(heard(&mut listener).await?, (newcomer.key(), true, "hello".into()));

        until(async || leaving.send(a.key(), TOPIC, "").await == Err(Error::Refused(a.key())))
            .await;
        assert_eq!(a.send(leaving.key(), TOPIC, "").await, Err(Error::UnknownPeer(leaving.key())));
        Ok(())
    });
}

#[test]
fn a_replaced_transport_key_loses_its_connections_and_the_new_one_speaks_for_the_validator() {
    let (rig, new_key, address) = (Rig::new(2), generate_key(), free_address());
    let [a, old] = rig.start_all();
    let (to, mut next) = (old.key(), rig.file.validators.clone());
    (next[1].transport_key, next[1].address) = (Some(new_key.public()), address);
    run(async {
        let (mut listener, _old_listener) = (a.listen(TOPIC)?, old.listen(TOPIC)?);
        a.send(to, TOPIC, "").await?;
        let replace = async {
            let open = listener.next().await;
            begin_epoch(&[&a], &next).await;
            open
        };
        let (asked, _open) = tokio::join!(old.ask(a.key(), TOPIC, ""), replace);
        assert_eq!(asked, Err(Error::Interrupted(a.key())));
        assert_eq!(old.send(a.key(), TOPIC, "").await, Err(Error::Refused(a.key())));

        let thief = start_under(&rig, 1, &rig.keys[1], address);
        let _stolen = thief.listen(TOPIC)?;
        assert_eq!(a.send(to, TOPIC, "secret").await, Err(Error::WrongKey(to)));
        thief.node.shutdown().await;

        let new = start_under(&rig, 1, &new_key, address);
        begin_epoch(&[&new], &next).await;
        new.echo(TOPIC);
        assert_eq!(a.ask(to, TOPIC, "secret").await?, "secret");
        new.send(a.key(), TOPIC, "mine").await?;
        assert_eq!(heard(&mut listener).await?, (to, true, "mine".into()));
        Ok(())
    });
}

#[test]
fn a_validator_with_a_new_transport_key_and_one_that_once_followed_it_call_each_other() {
    let (rig, new_key) = (Rig::new(1), generate_key());
    let (old, mut entry) = (start_upstream(&rig, 0), rig.file.validators[0].clone());
    entry.transport_key = Some(new_key.public());
    run(async {
        let joiner = follow(&rig, free_address(), entry.address).await;
        let next = [entry.clone(), Validator::new(joiner.key(), 1, joiner.node.address())];
        begin_epoch(&[&joiner], &next).await;
        old.node.shutdown().await;
        let new = start_under(&rig, 0, &new_key, entry.address);
        begin_epoch(&[&new], &next).await;
        new.echo(TOPIC);
        let mut listener = joiner.listen(TOPIC)?;
        until(async || joiner.send(entry.key, TOPIC, "").await.is_ok()).await;
        new.send(joiner.key(), TOPIC, "mine").await?;
        assert_eq!(heard(&mut listener).await?, (entry.key, true, "mine".into()));
        Ok(())
    });
}

#[test]
fn listing_anothers_transport_key_gains_neither_its_messages_nor_its_name() {
    let rig = Rig::new(3);
    let [first, victim, copier] = [0, 1, 2].map(|index| rig.file.validators[index].clone());
    let copier = Validator { transport_key: Some(victim.key), address: victim.address, ..copier };
    let [a, b] = rig.start_all();
    run(async {
        begin_epoch(&[&a, &b], &[first, copier.clone(), victim.clone()]).await;
        let (mut listener, _other) = (a.listen(TOPIC)?, b.listen(TOPIC)?);
        b.send(a.key(), TOPIC, "").await?;
        assert_eq!(listener.next().await?.from, victim.key);
        assert_eq!(a.send(copier.key, TOPIC, "").await, Err(Error::Refused(copier.key)));
        Ok(())
    });
}

#[test]
fn a_validator_is_reached_at_the_port_of_a_new_epoch_and_at_an_address_that_it_announces() {
    let rig = Rig::new(2);
    let [a, b] = rig.start_all();
    let mut next = rig.file.validators.clone();
    next[1].address = free_address();
    run(async {
        a.echo(TOPIC);
        b.echo(TOPIC);
        tokio::try_join!(a.ask(b.key(), TOPIC, ""), b.ask(a.key(), TOPIC, ""))?;
        begin_epoch(&[&b, &a], &next).await;
        until(async || b.node.address() == next[1].address).await;
        tokio::try_join!(a.ask(b.key(), TOPIC, ""), b.ask(a.key(), TOPIC, ""))?;

        b.node.shutdown().await;
        let mut config = rig.config(&rig.keys[1]);
        config.public_address = Some(free_address());
        let moved = Host::start(config);
        moved.echo(TOPIC);
        begin_epoch(&[&moved], &next).await;
        until(async || a.ask(moved.key(), TOPIC, "").await.is_ok()).await;
        Ok(())
    });
}

#[test]
fn listing_a_followers_key_as_ones_own_gains_neither_its_messages_nor_its_name() {
    let (rig, own_key, address) = (Rig::new(1), generate_key(), free_address());
    let (upstream, victim_key) = (start_upstream(&rig, 0), generate_key());
    run(async {
        let victim = follow_as(&rig, &victim_key, free_address(), upstream.node.address()).await;
        // Its signer only makes it claim the name. No message is signed with that key.
        let mut config = rig.config(&own_key);
        config.signer = Some(Arc::new(victim_key.clone()));
        config.bind = Some(address);
        let copier = Host::start(config);
        let mut entry = Validator::new(victim.key(), 0, address);
        entry.transport_key = Some(own_key.public());
        for host in [&upstream, &copier] {
            add_epoch(host, &[rig.file.validators[0].clone(), entry.clone()]).await;
        }
        let _listeners = [upstream.listen(TOPIC)?, victim.listen(TOPIC)?, copier.listen(TOPIC)?];
        let to = upstream.key();
        assert_eq!(copier.send(to, TOPIC, "forged").await, Err(Error::Refused(to)));
        upstream.send(victim.key(), TOPIC, "private").await?;
        assert_eq!([&victim, &copier].map(|it| it.stats().topics[&Some(TOPIC)].received), [1, 0]);
        Ok(())
    });
}

#[test]
fn a_follower_is_reached_where_it_is_while_a_coming_epoch_lists_it_elsewhere() {
    let rig = Rig::new(1);
    let upstream = start_upstream(&rig, 0);
    run(async {
        let follower = follow(&rig, free_address(), upstream.node.address()).await;
        let entry = Validator::new(follower.key(), 1, free_address());
        add_epoch(&upstream, &[rig.file.validators[0].clone(), entry]).await;
        let mut listener = upstream.listen(TOPIC)?;
        until(async || {
            follower.send(upstream.key(), TOPIC, "").await.is_ok()
                && listener.next().await.unwrap().is_validator
        })
        .await;
        follower.echo(TOPIC);
        upstream.send(follower.key(), TOPIC, "reply").await
    });
}

#[test]
fn validators_that_have_left_take_no_part_of_a_readers_queue_of_votes() {
    let mut rig = Rig::new(1);
    let leaver = |port| Validator::new(generate_key().public(), 0, ([127, 0, 0, 2], port).into());
    rig.file.validators.extend((1..1000).map(leaver));
    rig.file.schedule = ScheduleKind::Clock;
    rig.file.genesis_unix_ms -= 3_600_000;
    let [a] = rig.start_all();
    run(async {
        add_epoch(&a, &rig.file.validators[..1]).await;
        let mut votes = a.node.votes(TOPIC).await.unwrap();
        for number in 0..100 {
            until(async || a.node.send_vote(a.key(), TOPIC, vec![number]).await.is_ok()).await;
        }
        until(async || a.node.stats().await.unwrap().votes.topics[&Some(TOPIC)].received == 100)
            .await;
        assert_eq!(votes.next().await.unwrap().bytes, vec![0]);
        Ok(())
    });
}

// Bug 3104.
#[test]
fn a_validator_whose_datagrams_come_from_another_address_is_called_also_after_a_crash() {
    let mut rig = Rig::new(2);
    let (relay, [a, b]) = rig.start_apart(Path { is_apart: true, ..Path::default() });
    run(async {
        let body = random(1 << 20);
        for (from, to) in [(&a, &b), (&b, &a), (&a, &b)] {
            to.echo(TOPIC);
            assert!(from.ask(to.key(), TOPIC, body.clone()).await? == body);
        }
        let mut config = rig.config(&rig.keys[1]);
        config.bind = Some(b.node.address());
        relay.cut(0, true);
        b.node.shutdown().await;
        let b = Host::start(config);
        b.echo(TOPIC);
        // The relay must drop the old process's farewell first.
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        relay.cut(0, false);
        assert_eq!(a.ask(b.key(), TOPIC, "back?").await?, "back?");
        Ok(())
    });
}
