//! Messages between running processes, through the API and the command.

use futures_util::future::try_join_all;
use kestrel_api::client::{retry_after, was_not_delivered};
use kestrel_api::proto::SendMessageRequest;
use kestrel_api::proto::turbine_client::TurbineClient;
use kestrel_api::{Client, Code, Status, Target};
use kestrel_node::{Topic, generate_key};
use rustix::process::Signal;
use tokio::task::JoinSet;

use crate::devnet::{Devnet, eventually, patiently, random_bytes};
use crate::followers::{fed, key};
use crate::operating::http_get;

const TOPIC: Topic = Topic(3);
const LONGEST: usize = 16 << 20;

/// The code of a failure, and whether it says that nothing was delivered.
fn failure<T: std::fmt::Debug>(outcome: Result<T, Status>) -> (Code, bool) {
    let status = outcome.unwrap_err();
    (status.code(), was_not_delivered(&status))
}

#[tokio::test]
async fn messages_and_answers_cross_the_api_and_each_failure_has_its_code() {
    let (net, clients) = Devnet::init(2, 0).launch().await;
    let ([a, b], from, to) = ([&clients[0], &clients[1]], key(&net, 0), key(&net, 1));
    assert_eq!(failure(a.send_message(to, TOPIC, "").await), (Code::NotFound, true));
    let (mut listener, longest) = (b.listen(TOPIC).await.unwrap(), random_bytes(LONGEST));
    a.send_message(to, TOPIC, longest.clone()).await.unwrap();
    let message = listener.next().await.unwrap();
    assert_eq!((message.from, message.is_validator, message.question), (from, true, None));
    assert!(message.bytes == longest);

    let answer = async {
        let question = listener.next().await?.question.unwrap();
        b.answer(question, longest.clone()).await?;
        assert_eq!(b.answer(question, "twice").await.unwrap_err().code(), Code::NotFound);
        Ok(())
    };
    assert!(tokio::try_join!(a.ask(to, TOPIC, "state?"), answer).unwrap().0 == longest);
    // More calls than a connection may have open wait for their turn.
    let sends = try_join_all((0..1000).map(|_| a.send_message(to, TOPIC, "transaction")));
    let read = async {
        for _ in 0..1000 {
            assert_eq!(listener.next().await?.bytes, "transaction");
        }
        Ok(())
    };
    patiently(async { tokio::try_join!(sends, read) }).await.unwrap();
    let leave = async move { listener.next().await.map(drop).unwrap() };
    assert_eq!(failure(tokio::join!(a.ask(to, TOPIC, ""), leave).0), (Code::Aborted, false));

    let too_long = a.send_message(to, TOPIC, vec![0; LONGEST + 1]).await;
    assert_eq!(failure(too_long), (Code::InvalidArgument, true));
    let to_stranger = a.send_message(generate_key().public(), TOPIC, "").await;
    assert_eq!(failure(to_stranger), (Code::FailedPrecondition, true));
    let stranger = Client::connect(&Target { token: None, ..net.target(0) }).await.unwrap();
    assert_eq!(stranger.listen(TOPIC).await.unwrap_err().code(), Code::Unauthenticated);
    assert_eq!(stranger.ask(to, TOPIC, "").await.unwrap_err().code(), Code::Unauthenticated);

    let metrics = http_get(net.port + 2, "/metrics");
    for line in [
        "messages_sent_total{topic=\"3\"} 1002",
        "messages_failed_total{reason=\"nobody_listening\",topic=\"3\"} 1",
    ] {
        assert!(metrics.contains(&format!("\nkestrel_{line}\n")), "{metrics}");
    }
}

#[tokio::test]
async fn a_long_message_reaches_a_peer_that_was_killed_and_is_back_and_fails_while_it_is_down() {
    let (mut net, clients) = Devnet::init(2, 0).launch().await;
    let (to, long) = (key(&net, 1), random_bytes(1_000_000));
    let _listener = clients[1].listen(TOPIC).await.unwrap();
    clients[0].send_message(to, TOPIC, "").await.unwrap();
    net.signal(1, Signal::KILL);
    net.start(1);
    let mut listener = net.up(1).await.listen(TOPIC).await.unwrap();
    clients[0].send_message(to, TOPIC, long.clone()).await.unwrap();
    assert!(listener.next().await.unwrap().bytes == long);
    net.signal(1, Signal::KILL);
    assert_eq!(failure(clients[0].send_message(to, TOPIC, long).await), (Code::Unavailable, true));
}

#[tokio::test]
async fn a_follower_hears_votes_and_a_refused_vote_gives_its_wait() {
    let (net, clients) = Devnet::with_followers(1, 0, 1).launch().await;
    fed(&clients[1], key(&net, 0), 1).await;
    let mut votes = clients[1].votes_from_upstreams(TOPIC).await.unwrap();
    let send = eventually(async || {
        clients[0].send_vote(key(&net, 0), TOPIC, "for the upstream alone").await.unwrap();
        clients[0].send_vote_to_all(TOPIC, "yes").await.err()
    });
    let vote =
        tokio::select! { vote = votes.next() => vote.unwrap(), why = send => panic!("{why}") };
    assert_eq!((vote.from, vote.via, vote.bytes), (key(&net, 0), Some(key(&net, 0)), "yes".into()));
    let longest = vec![7; kestrel_node::MAX_VOTE_BYTES];
    clients[0].send_vote(key(&net, 0), TOPIC, "for the upstream alone").await.unwrap();
    clients[0].send_vote_to_all(TOPIC, longest.clone()).await.unwrap();
    while let bytes = votes.next().await.unwrap().bytes
        && bytes != longest
    {
        assert_eq!(bytes, "yes");
    }

    let burst = (0..5000).map(|_| clients[0].send_vote_to_all(Topic(4), vec![0; 1392]));
    let refusal = try_join_all(burst).await.unwrap_err();
    assert!(retry_after(&refusal).is_some_and(|wait| (1..=10).contains(&wait.as_millis())));
    let metrics = http_get(net.port + 2, "/metrics");
    assert!(metrics.contains("\nkestrel_topic_votes_refused_total{topic=\"3\"} 0\n"), "{metrics}");
    assert!(!metrics.contains("\nkestrel_topic_votes_refused_total{topic=\"4\"} 0\n"), "{metrics}");
}

/// How many calls the first node has under way.
fn sending(net: &Devnet) -> u64 {
    let metrics = http_get(net.port + 1, "/metrics");
    let lines = metrics.lines().filter(|it| it.starts_with("kestrel_messages_sending{"));
    lines.map(|it| it.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

#[tokio::test]
async fn a_hung_listener_that_is_replaced_loses_its_questions() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let (client, to) = (&clients[0], key(&net, 0));
    let mut hung = client.listen(TOPIC).await.unwrap();
    let replace = async {
        hung.next().await.unwrap();
        // These fill the stream's window, so that the node no longer polls it.
        for _ in 0..8 {
            client.send_message(to, TOPIC, vec![0; 3 << 20]).await.unwrap();
        }
        client.listen(TOPIC).await.unwrap()
    };
    let (asked, _successor) =
        patiently(async { tokio::join!(client.ask(to, TOPIC, ""), replace) }).await;
    assert_eq!(failure(asked), (Code::Aborted, false));
}

#[tokio::test]
async fn stalled_topics_hold_up_no_other_call_of_the_client_and_none_is_refused() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let (client, to) = (&clients[0], key(&net, 0));
    let (mut listeners, mut stalled) = (Vec::new(), JoinSet::new());
    let _healthy = client.listen(TOPIC).await.unwrap();
    // The streams leave the questions only a part of the connection's calls.
    for topic in (100..130).map(Topic) {
        for _ in 0..2 {
            listeners
                .push((client.listen(topic).await.unwrap(), client.votes(topic).await.unwrap()));
        }
    }
    for topic in (100..130).flat_map(|it| [Topic(it); 60]) {
        let client = client.clone();
        stalled.spawn(async move { client.ask(to, topic, "").await });
    }
    eventually(async || (sending(&net) >= 700).then_some(())).await;
    patiently(client.send_message(to, TOPIC, "hello")).await.unwrap();
    assert!(stalled.try_join_next().is_none());
}

#[tokio::test]
async fn a_request_that_is_too_long_to_be_read_is_marked_as_not_delivered() {
    let (net, clients) = Devnet::init(1, 0).launch().await;
    let (to, data) = (key(&net, 0).0.to_vec().into(), vec![0; 34 << 20].into());
    let mut request = tonic::Request::new(SendMessageRequest { to, topic: TOPIC.0, data });
    net.target(0).token.inspect(|it| it.attach_to(request.metadata_mut()));
    let sent = TurbineClient::new(clients[0].channel()).send_message(request).await;
    assert_eq!(failure(sent), (Code::OutOfRange, true));
}

#[tokio::test]
async fn a_dead_leader_delays_no_call_of_the_client_to_a_live_one() {
    let (mut net, clients) = Devnet::init(2, 0).launch().await;
    net.signal(1, Signal::KILL);
    let (mut listener, mut calls) = (clients[0].listen(TOPIC).await.unwrap(), JoinSet::new());
    for _ in 0..300 {
        let client = clients[0].clone();
        calls.spawn(async move { client.send_to_leaders(64, TOPIC, "transaction").await });
    }
    for _ in 0..300 {
        patiently(listener.next()).await.unwrap();
    }
    assert!(calls.try_join_next().is_none(), "the dead leader has failed first");
}
