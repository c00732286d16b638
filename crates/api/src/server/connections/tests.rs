use std::cell::Cell;

use tokio::io::{AsyncWriteExt, sink};
use tokio::time::timeout;

use super::*;

async fn connect(connections: &Connections) -> Connection {
    let socket = || Box::new(tokio::io::join(tokio::io::empty(), sink())) as Box<dyn Socket>;
    connections.admit(async || Ok(socket())).await
}

/// A connection with `count` open calls.
async fn call(
    connections: &Connections,
    is_trusted: bool,
    count: usize,
) -> (Connection, Vec<OpenCall>) {
    let connection = connect(connections).await;
    let calls = (0..count).map(|_| connections.begin_call(connection.guard.id, is_trusted));
    let calls = calls.collect::<Result<_, _>>().unwrap();
    (connection, calls)
}

async fn is_open(connection: &mut Connection) -> bool {
    connection.write_all(b"x").await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_is_out_of_descriptors_retries_ten_times_a_second() {
    let (connections, attempts) = (Connections::new("test"), Cell::new(0));
    let accept = async || {
        attempts.set(attempts.get() + 1);
        Err(io::Error::other("too many open files"))
    };
    assert!(timeout(Duration::from_millis(950), connections.admit(accept)).await.is_err());
    assert_eq!(attempts.get(), 10);
}

#[tokio::test(start_paused = true)]
async fn idle_connections_push_out_only_each_other_and_each_gets_its_grace() {
    let (connections, start) = (Connections::new("test"), Instant::now());
    let (mut trusted, _) = call(&connections, true, 1).await;
    let (mut anonymous, _) = call(&connections, false, 1).await;
    let mut idle = Vec::new();
    for _ in 0..3 * MAX_NEW {
        idle.push(connect(&connections).await);
    }
    assert_eq!(start.elapsed(), 2 * FIRST_CALL_GRACE);
    for (index, connection) in idle.iter_mut().enumerate() {
        assert_eq!(is_open(connection).await, index >= 2 * MAX_NEW);
    }
    assert!(is_open(&mut trusted).await && is_open(&mut anonymous).await);
}

#[tokio::test(start_paused = true)]
async fn anonymous_callers_push_out_only_each_other() {
    let connections = Connections::new("test");
    let (mut trusted, _) = call(&connections, true, 1).await;
    let mut callers = Vec::new();
    for _ in 0..2 * MAX_ANONYMOUS {
        callers.push(call(&connections, false, 1).await.0);
    }
    for (index, connection) in callers.iter_mut().enumerate() {
        assert_eq!(is_open(connection).await, index >= MAX_ANONYMOUS);
    }
    assert!(is_open(&mut trusted).await);
}

#[tokio::test(start_paused = true)]
async fn the_client_that_hoards_anonymous_calls_is_refused_and_then_gives_way() {
    let connections = Connections::new("test");
    let (mut hoarder, mut calls) = call(&connections, false, MAX_ANONYMOUS_CALLS).await;
    let id = hoarder.guard.id;
    assert_eq!(connections.begin_call(id, false).err(), Some(Overloaded::AnonymousCalls));
    calls.pop();
    calls.push(connections.begin_call(id, false).unwrap());

    let _trusted = call(&connections, true, 2 * MAX_ANONYMOUS_CALLS).await;
    assert!(is_open(&mut hoarder).await);
    let _health_check = call(&connections, false, 1).await;
    assert!(!is_open(&mut hoarder).await);
}

#[tokio::test(start_paused = true)]
async fn a_trusted_client_beyond_the_limit_is_refused_until_another_leaves() {
    let connections = Connections::new("test");
    let mut trusted = Vec::new();
    for _ in 0..MAX_TRUSTED {
        trusted.push(call(&connections, true, 1).await.0);
    }
    let extra = connect(&connections).await;
    let begin = || connections.begin_call(extra.guard.id, true).err();
    assert_eq!(begin(), Some(Overloaded::TrustedConnections));
    trusted.pop();
    assert_eq!(begin(), None);
}
