//! gossipsub as Ethereum's consensus clients set it: anonymous messages with ids by content, IDONTWANT, no flood publishing.
//! PEERS_D is the mesh degree (8 in the specification, 5 in Lighthouse), and PEERS_QUIC=true replaces TCP, Noise and yamux.
use futures::StreamExt;
use libp2p::{
    Multiaddr, SwarmBuilder,
    gossipsub::{self, MessageId},
    noise,
    swarm::{SwarmEvent, dial_opts::DialOpts},
    tcp, yamux,
};
use std::{collections::HashMap, time::Duration};

#[tokio::main(worker_threads = 2)]
async fn main() {
    let (me, n) = (common::me(), common::nodes());
    let (d, low, high, lazy, heartbeat) = match common::setting("D").unwrap_or(8) {
        5 => (5, 3, 10, 3, 1000),
        8 => (8, 6, 12, 6, 700),
        _ => panic!("D is 5 or 8"),
    };
    let address = |i| -> Multiaddr {
        let (ip, port) = (common::address(i).ip(), common::address(i).port());
        let quic = common::setting("QUIC").unwrap_or(false);
        if quic { format!("/ip4/{ip}/udp/{port}/quic-v1") } else { format!("/ip4/{ip}/tcp/{port}") }
            .parse()
            .unwrap()
    };
    let config = gossipsub::ConfigBuilder::default()
        .max_transmit_size(12 << 20)
        .mesh_n(d)
        .mesh_n_low(low)
        .mesh_n_high(high)
        .mesh_outbound_min(2)
        .gossip_lazy(lazy)
        .heartbeat_interval(Duration::from_millis(heartbeat))
        .heartbeat_initial_delay(Duration::from_millis(700))
        .history_length(12)
        .history_gossip(3)
        .flood_publish(common::setting("FLOOD").unwrap_or(false))
        .idontwant_message_size_threshold(1000)
        .idontwant_on_publish(true)
        .validation_mode(gossipsub::ValidationMode::Anonymous)
        .message_id_fn(|message| MessageId::new(&blake3::hash(&message.data).as_bytes()[..20]))
        .build()
        .unwrap();
    let behaviour: gossipsub::Behaviour =
        gossipsub::Behaviour::new(gossipsub::MessageAuthenticity::Anonymous, config).unwrap();
    let mut swarm = SwarmBuilder::with_new_identity()
        .with_tokio()
        .with_tcp(tcp::Config::default().nodelay(true), noise::Config::new, yamux::Config::default)
        .unwrap()
        .with_quic()
        .with_behaviour(|_| behaviour)
        .unwrap()
        .with_swarm_config(|config| config.with_idle_connection_timeout(Duration::from_secs(600)))
        .build();
    let topic = gossipsub::IdentTopic::new("blocks");
    swarm.behaviour_mut().subscribe(&topic).unwrap();
    swarm.listen_on(address(me)).unwrap();
    // Each pair is dialled by one side, and in a random order, so that the mesh is random.
    let mut to_dial: Vec<usize> =
        (0..n).filter(|&i| i != me && (i < me) == ((i + me) % 2 == 0)).collect();
    fastrand::shuffle(&mut to_dial);
    let (mut dialling, mut ready) = (HashMap::new(), false);
    let mut tick = tokio::time::interval(Duration::from_millis(20));
    let (mut blocks, check) = (common::blocks(), common::checker());
    loop {
        tokio::select! {
            _ = tick.tick(), if !to_dial.is_empty() => {
                let peer = to_dial.pop().unwrap();
                let dial = DialOpts::unknown_peer_id().address(address(peer)).build();
                dialling.insert(dial.connection_id(), peer);
                swarm.dial(dial).unwrap();
            }
            Some(block) = blocks.recv() => {
                if let Err(error) = swarm.behaviour_mut().publish(topic.clone(), block) { eprintln!("publish: {error}") }
            }
            event = swarm.select_next_some() => match event {
                SwarmEvent::Behaviour(gossipsub::Event::Message { message, .. }) => check(message.data),
                SwarmEvent::Behaviour(gossipsub::Event::Subscribed { .. }) if !ready => {
                    ready = swarm.behaviour().all_peers().filter(|(_, topics)| !topics.is_empty()).count() == n - 1;
                    if ready { common::ready() }
                }
                SwarmEvent::OutgoingConnectionError { connection_id, .. } | SwarmEvent::ConnectionClosed { connection_id, .. } => {
                    to_dial.extend(dialling.remove(&connection_id).filter(|_| !ready));
                }
                _ => {}
            }
        }
    }
}
