//! Junk and handshakes beyond the bounds are turned away, and the peers get through.

use std::net::UdpSocket;

use futures_util::future::{join_all, try_join_all};
use kestrel_messages::Error;
use kestrel_node::protocol::Counter;
use kestrel_node::{Validator, generate_key};

use crate::rig::{Host, Rig, TOPIC, free_address, random, run, until};

#[test]
fn junk_with_quics_bit_counts_toward_a_flood_like_any_other() {
    let [a, b] = Rig::new(2).start_all();
    let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
    run(async {
        b.echo(TOPIC);
        for first in 0x40..=0x7f {
            // The second passes for the start of a handshake.
            for head in [&[first][..], &[first | 0x80, 0, 0, 0, 1]] {
                stranger.send_to(&[head, &random(1200)].concat(), b.node.address()).unwrap();
            }
        }
        until(async || b.node.stats().await.unwrap().protocol[Counter::PacketUnknownVersion] == 64)
            .await;
        assert_eq!(a.ask(b.key(), TOPIC, "still there?").await?, "still there?");
        assert_eq!(b.stats().connections, 1);
        Ok(())
    });
}

#[test]
fn a_crowd_of_members_all_get_through_while_strangers_wait_to_be_refused() {
    let mut rig = Rig::new(25);
    let [leader, members @ ..] = rig.start_all::<25>();
    // The strangers have a validator file that lists them too.
    let keys = [(); 12].map(|()| generate_key());
    rig.file
        .validators
        .extend(keys.iter().map(|it| Validator::new(it.public(), 1, free_address())));
    let strangers = keys.map(|key| Host::start(rig.config(&key)));
    run(async {
        let (_listener, to) = (leader.listen(TOPIC)?, leader.key());
        let refused = join_all(strangers.iter().map(|it| it.send(to, TOPIC, "")));
        let (refused, sent) =
            tokio::join!(refused, try_join_all(members.iter().map(|it| it.send(to, TOPIC, ""))));
        sent?;
        assert!(refused.contains(&Err(Error::Refused(to))) && refused.iter().all(Result::is_err));
        let stats = leader.stats();
        assert!(stats.handshakes_put_off > 0);
        assert_eq!(stats.topics[&Some(TOPIC)].received, 24);
        Ok(())
    });
}
