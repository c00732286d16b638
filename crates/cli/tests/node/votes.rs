//! Votes between running processes, through the API and the command.

use std::process::Stdio;

use kestrel_api::{Client, Code, Target};
use kestrel_node::{MAX_VOTE_BYTES, Topic, Vote, generate_key};

use crate::devnet::{Devnet, eventually, patiently};

#[tokio::test]
async fn a_vote_reaches_the_readers_of_its_topic_and_a_bad_one_is_refused() {
    let (net, clients) = Devnet::init(2, 0).launch().await;
    let (from, to) =
        (clients[0].status().await.unwrap().key, clients[1].status().await.unwrap().key);
    let (mut votes, mut answers) =
        tokio::try_join!(clients[1].votes(Topic(1)), clients[1].votes(Topic(2))).unwrap();
    let longest = vec![7; MAX_VOTE_BYTES];
    // A vote is not promised to arrive, so it is sent until it has.
    let send = eventually(async || {
        clients[0].send_vote_to_all(Topic(1), longest.clone()).await.unwrap();
        clients[0].send_vote(to, Topic(2), "answer").await.unwrap();
        None
    });
    let read = patiently(async { tokio::try_join!(votes.next(), answers.next()).unwrap() });
    let (vote, answer) = tokio::select! { read = read => read, never = send => never };
    assert_eq!(vote, Vote { from, bytes: longest.into(), missed: 0 });
    assert_eq!(answer, Vote { from, bytes: "answer".into(), missed: 0 });

    let too_long = clients[0].send_vote_to_all(Topic(1), vec![0; MAX_VOTE_BYTES + 1]).await;
    assert_eq!(too_long.unwrap_err().code(), Code::InvalidArgument);
    let to_stranger = clients[0].send_vote(generate_key().public(), Topic(1), "yes").await;
    assert_eq!(to_stranger.unwrap_err().code(), Code::FailedPrecondition);
    let stranger = Client::connect(&Target { token: None, ..net.target(0) }).await.unwrap();
    let without_token = stranger.send_vote_to_all(Topic(1), "yes").await;
    assert_eq!(without_token.unwrap_err().code(), Code::Unauthenticated);
}

#[tokio::test]
async fn the_command_sends_and_prints_votes() {
    let (net, clients) = Devnet::init(2, 0).launch().await;
    let mut command = net.command("votes --topic 5 --count 1 --config node-1/node.toml");
    let mut reader = command.stdout(Stdio::piped()).spawn().unwrap();
    net.write("vote", "yes\n");
    eventually(async || {
        net.at(0, "send-vote vote --topic 5").ok();
        reader.try_wait().unwrap()
    })
    .await;
    let printed = String::from_utf8(reader.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(printed, format!("{} yes\\n\n", clients[0].status().await.unwrap().key));

    net.write("vote", [0; MAX_VOTE_BYTES + 1]);
    net.at(0, "send-vote vote").says(1, "may be at most 16384");
}
