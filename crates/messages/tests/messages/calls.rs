//! Sending and asking between validators, and each way in which that fails.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::try_join_all;
use kestrel_messages::{Error, MAX_MESSAGE_BYTES};
use kestrel_node::protocol::{Counter, WIRE_VERSION};
use kestrel_node::{Slot, Topic, block_on, generate_key};

use crate::relay::{Path, Relay};
use crate::rig::{Host, Rig, TOPIC, heard, random, run};

const LENGTHS: [usize; 6] = [0, 1, 65_536, 65_537, 3_000_000, MAX_MESSAGE_BYTES];

#[test]
fn messages_of_every_length_arrive_whole_and_in_order_with_no_runtime() {
    let [a, b] = Rig::new(2).start_all();
    let mut listener = b.listen(TOPIC).unwrap();
    let sent = LENGTHS.map(random);
    sent.iter().for_each(|bytes| block_on(a.send(b.key(), TOPIC, bytes.clone())).unwrap());
    for bytes in sent {
        assert!(block_on(heard(&mut listener)).unwrap() == (a.key(), true, bytes));
    }
    let (sent, received) = (&a.stats().topics[&Some(TOPIC)], &b.stats().topics[&Some(TOPIC)]);
    let total = LENGTHS.iter().sum::<usize>() as u64;
    assert_eq!([sent.sent, sent.sent_bytes, sent.sending], [6, total, 0]);
    assert_eq!([received.received, received.received_bytes, received.unread], [6, total, 0]);
}

#[test]
fn each_of_many_questions_gets_its_own_answer_from_a_peer_or_the_node_itself() {
    let [a, b] = Rig::new(2).start_all();
    run(async {
        a.echo(TOPIC);
        b.echo(TOPIC);
        let questions = Vec::from_iter(LENGTHS.into_iter().chain(0..500).map(random));
        for to in [b.key(), a.key()] {
            let answers = try_join_all(questions.iter().map(|it| a.ask(to, TOPIC, it.clone())));
            assert!(answers.await? == questions);
        }
        Ok(())
    });
}

#[test]
fn each_mistake_has_its_own_error() {
    let [a, b] = Rig::new(2).start_all();
    let (to, stranger, len) = (b.key(), generate_key().public(), MAX_MESSAGE_BYTES + 1);
    run(async {
        assert_eq!(a.send(to, TOPIC, vec![0; len]).await, Err(Error::TooLong(len)));
        assert_eq!(a.send(stranger, TOPIC, "").await, Err(Error::UnknownPeer(stranger)));
        for bytes in LENGTHS.map(random) {
            assert_eq!(a.send(to, TOPIC, bytes).await, Err(Error::NobodyListening(to, TOPIC)));
        }
        let mut listener = b.listen(TOPIC)?;
        let answer_too_much =
            async { listener.next().await?.question.unwrap().answer(vec![0; len]) };
        let outcomes = tokio::join!(a.ask(to, TOPIC, ""), answer_too_much);
        assert_eq!(outcomes, (Err(Error::Unanswered(to)), Err(Error::TooLong(len))));
        drop(listener);
        assert_eq!(a.ask(to, TOPIC, "").await, Err(Error::NobodyListening(to, TOPIC)));
        assert_eq!(a.stats().topics[&Some(TOPIC)].failed["nobody_listening"], 7);

        let listeners = Vec::from_iter((0..64).map(|topic| b.listen(Topic(100 + topic)).unwrap()));
        assert_eq!(b.listen(TOPIC).err(), Some(Error::TooManyTopics));
        assert_eq!(b.stats().topics.len(), 65);
        b.node.shutdown().await;
        assert_eq!(b.send(a.key(), TOPIC, "").await, Err(Error::Stopped));
        assert_eq!({ listeners }[0].next().await.err(), Some(Error::Stopped));
        Ok(())
    });
}

#[test]
fn a_dead_peer_fails_its_calls_and_holds_up_no_other_leader() {
    let mut rig = Rig::new(3);
    let [_, live, dead] = [0, 1, 2].map(|index| rig.keys[index].public());
    (rig.file.leaders, rig.file.slots_per_leader) = (vec![dead, live], 1);
    let [a, b] = rig.start_all();
    run(async {
        let mut listener = b.listen(TOPIC)?;
        a.node.open_slot(Slot(0), dead).await.unwrap();
        let mut sending = std::pin::pin!(a.send_to_leaders(4, TOPIC, "transaction"));
        tokio::select! {
            message = listener.next() => assert_eq!(message?.bytes, "transaction"),
            _ = &mut sending => panic!("the live leader had to wait for the dead one"),
        }
        assert_eq!(sending.await?, [(dead, Err(Error::Unreachable(dead))), (live, Ok(()))]);
        assert_eq!(a.send_to_leaders(0, TOPIC, "").await, Err(Error::LeaderSlots(0)));
        Ok(())
    });
}

#[test]
fn a_peer_that_stops_interrupts_its_questions_and_is_reached_again_once_it_is_back() {
    let rig = Rig::new(2);
    let [a, b] = rig.start_all();
    run(async {
        let mut listener = b.listen(TOPIC)?;
        let stop = async {
            let open = listener.next().await;
            b.node.shutdown().await;
            open
        };
        let (asked, _open) = tokio::join!(a.ask(b.key(), TOPIC, ""), stop);
        assert_eq!(asked, Err(Error::Interrupted(b.key())));
        let b = rig.start(1);
        b.echo(TOPIC);
        assert_eq!(a.ask(b.key(), TOPIC, "again").await?, "again");
        Ok(())
    });
}

#[test]
fn a_later_listener_takes_over_what_was_unread() {
    let [a, b] = Rig::new(2).start_all();
    run(async {
        let mut first = b.listen(TOPIC)?;
        a.send(b.key(), TOPIC, "unread").await?;
        let mut second = b.listen(TOPIC)?;
        assert_eq!(first.next().await.err(), Some(Error::Replaced));
        drop(first);
        a.send(b.key(), TOPIC, "next").await?;
        assert_eq!([second.next().await?.bytes, second.next().await?.bytes], ["unread", "next"]);
        Ok(())
    });
}

#[test]
fn a_lossy_path_loses_nothing_sees_no_text_and_can_tell_quic_from_kestrel() {
    const TEXT: &[u8] = b"pay 100 to the bearer ";
    let mut rig = Rig::new(2);
    let bound = [0, 1].map(|index| rig.file.validators[index].address);
    let seen = Arc::new(Mutex::new(Vec::new()));
    let capture = seen.clone();
    let path = Path { loss: 0.15, delay: Duration::from_millis(5), ..Path::default() };
    let relay = Relay::start(bound, path, move |it| capture.lock().unwrap().push(it.to_vec()));
    (0..2).for_each(|index| rig.file.validators[index].address = relay.addresses[index]);
    let [a, b] = [0, 1].map(|index| {
        let mut config = rig.config(&rig.keys[index]);
        config.bind = Some(bound[index]);
        Host::start(config)
    });
    run(async {
        b.echo(TOPIC);
        let questions = Vec::from_iter((0..50).chain([100_000]).map(|it| TEXT.repeat(it)));
        assert!(
            try_join_all(questions.iter().map(|it| a.ask(b.key(), TOPIC, it.clone()))).await?
                == questions
        );
        assert_eq!(b.stats().topics[&Some(TOPIC)].received, 51);
        for host in [&a, &b] {
            assert_eq!(host.node.stats().await.unwrap().protocol[Counter::PacketUnknownVersion], 0);
        }
        Ok(())
    });
    let seen = seen.lock().unwrap();
    assert!(seen.len() > 3000 && seen.iter().all(|it| it[0] == WIRE_VERSION || it[0] & 0x40 != 0));
    assert!(!seen.iter().any(|datagram| datagram.windows(TEXT.len()).any(|it| it == TEXT)));
}
