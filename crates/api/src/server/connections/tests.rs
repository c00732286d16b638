use std::cell::Cell;

use futures_util::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, repeat, sink};
use tokio::time::timeout;

use super::*;

async fn connect(connections: &Connections) -> Connection {
    let socket = || Box::new(tokio::io::join(repeat(0), sink())) as Box<dyn Socket>;
    connections.admit(async || Ok(socket())).await
}

/// A connection with `count` open calls.
async fn call(
    connections: &Connections,
    is_trusted: bool,
    count: usize,
) -> (Connection, Vec<Held>) {
    let connection = connect(connections).await;
    let calls = (0..count).map(|_| connections.begin_call(connection.guard.id, is_trusted, 1));
    let calls = calls.collect::<Result<_, _>>().unwrap();
    (connection, calls)
}

async fn is_open(connection: &mut Connection) -> bool {
    connection.write_all(b"x").await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_listener_that_is_out_of_descriptors_retries_ten_times_a_second() {
    let (connections, attempts) = (Connections::new("test", false), Cell::new(0));
    let accept = async || {
        attempts.set(attempts.get() + 1);
        Err(io::Error::other("too many open files"))
    };
    assert!(timeout(Duration::from_millis(950), connections.admit(accept)).await.is_err());
    assert_eq!(attempts.get(), 10);
}

#[tokio::test(start_paused = true)]
async fn idle_connections_push_out_only_each_other_and_each_gets_its_grace() {
    let (connections, start) = (Connections::new("test", false), Instant::now());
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
    let connections = Connections::new("test", false);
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
    let connections = Connections::new("test", false);
    let (mut hoarder, mut calls) = call(&connections, false, MAX_ANONYMOUS_CALLS).await;
    let id = hoarder.guard.id;
    assert_eq!(connections.begin_call(id, false, 1).err(), Some(Overloaded::AnonymousCalls));
    calls.pop();
    calls.push(connections.begin_call(id, false, 1).unwrap());

    let _trusted = call(&connections, true, 2 * MAX_ANONYMOUS_CALLS).await;
    assert!(is_open(&mut hoarder).await);
    let _health_check = call(&connections, false, 1).await;
    assert!(!is_open(&mut hoarder).await);
}

#[tokio::test(start_paused = true)]
async fn a_trusted_client_beyond_the_limit_is_refused_until_another_leaves() {
    let connections = Connections::new("test", false);
    let mut trusted = Vec::new();
    for _ in 0..MAX_TRUSTED {
        trusted.push(call(&connections, true, 1).await.0);
    }
    let extra = connect(&connections).await;
    let begin = || connections.begin_call(extra.guard.id, true, 1).err();
    assert_eq!(begin(), Some(Overloaded::TrustedConnections));
    trusted.pop();
    assert_eq!(begin(), None);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_holds_more_takes_more_places() {
    let connections = Connections::new("test", false);
    let hoarder = connect(&connections).await;
    let begin = || connections.begin_call(hoarder.guard.id, false, 5).ok();
    assert_eq!(Vec::from_iter(std::iter::from_fn(begin)).len(), MAX_ANONYMOUS_CALLS / 5);
}

#[tokio::test(start_paused = true)]
async fn the_client_that_leaves_the_most_unread_gives_way_once_too_much_waits() {
    let connections = Connections::new("test", false);
    let (mut hoarder, hoarded) = call(&connections, false, 1).await;
    let (mut reader, read) = call(&connections, false, 1).await;
    // However large one answer is, it is let through, and is forgotten once it has been written.
    drop(read[0].hold_unsent(2 * MAX_ANONYMOUS_UNSENT_BYTES));
    let _unsent = [hoarded[0].hold_unsent(MAX_ANONYMOUS_UNSENT_BYTES), read[0].hold_unsent(1)];
    assert!(is_open(&mut hoarder).await);
    let _more = read[0].hold_unsent(1);
    assert!(!is_open(&mut hoarder).await && is_open(&mut reader).await);
}

/// Reads as much as the connection gives in one second, up to 10 MB, and returns how much that was.
async fn read_for_a_second(mut connection: Connection) -> usize {
    let (mut bytes, mut read) = (vec![0; 10_000_000], 0);
    let reading = async {
        while read < bytes.len() {
            read += connection.read(&mut bytes[read..]).await.unwrap();
        }
    };
    let _ = timeout(Duration::from_secs(1), reading).await;
    read
}

#[tokio::test(start_paused = true)]
async fn strangers_share_one_pace_which_holds_up_neither_a_trusted_client_nor_a_new_one() {
    let connections = Connections::new("test", false);
    let mut floods = tokio::task::JoinSet::new();
    for _ in 0..MAX_ANONYMOUS / 2 {
        floods.spawn(read_for_a_second(call(&connections, false, 1).await.0));
    }
    sleep(Duration::from_millis(500)).await;
    let (mut newcomer, start) = (connect(&connections).await, Instant::now());
    newcomer.read_exact(&mut [0; 8000]).await.unwrap();
    let _call = connections.begin_call(newcomer.guard.id, true, 1).unwrap();
    assert_eq!(read_for_a_second(newcomer).await, 10_000_000);
    assert_eq!(start.elapsed(), Duration::ZERO);
    let flooded: usize = floods.join_all().await.into_iter().sum();
    assert!((5_000_000..8_000_000).contains(&flooded), "{flooded}");
}

#[tokio::test(start_paused = true)]
async fn neither_a_reader_that_stops_nor_a_turn_that_is_given_up_holds_up_the_line() {
    let connections = Connections::new("test", false);
    let mut stopped = connect(&connections).await;
    stopped.read_exact(&mut [0; 1 << 15]).await.unwrap();
    assert!(stopped.read(&mut [0; 1]).now_or_never().is_none());
    let hour = Duration::from_secs(3600);
    assert!(connections.take_turn(hour).now_or_never().is_none());
    assert!(timeout(Duration::from_millis(100), connections.take_turn(hour)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_new_connection_is_not_closed_for_the_time_that_it_waits_in_line() {
    let connections = Connections::new("test", false);
    let mut client = connect(&connections).await;
    let first_line = connections.table().first_line.clone();
    first_line.take_turn(4 * FIRST_CALL_GRACE).await;
    let flood = async {
        let mut flood = Vec::new();
        for _ in 0..2 * MAX_NEW {
            flood.push(connect(&connections).await);
        }
    };
    let first_call = async {
        client.read_exact(&mut [0; 4000]).await.unwrap();
        connections.begin_call(client.guard.id, true, 1).unwrap();
    };
    tokio::join!(flood, first_call);
}
