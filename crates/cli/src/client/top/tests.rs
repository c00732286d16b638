use std::time::Duration;

use kestrel_api::client::{Event, TimedEvent};
use kestrel_api::proto;
use kestrel_protocol::{BlockInfo, Contact, MemberRow, PeerTable, Time};
use kestrel_shred::{BlockRef, Lane, PublicKey, Slot};
use ratatui::Terminal;
use ratatui::backend::TestBackend;

use super::model::{KEPT, Model, News, Snapshot};
use super::screen;

/// A node with 40 peers, of which the poorest is down.
fn snapshot(second: u64, received_bytes: u64) -> Snapshot {
    let status = proto::NodeStatus {
        key: vec![0xaa; 32].into(),
        cluster: vec![0; 32].into(),
        unix_nanos: second * 1_000_000_000,
        slot_ms: 400,
        ready: true,
        counters: [("socket_received_bytes".into(), received_bytes)].into(),
        ..Default::default()
    };
    let members = (1..=40).map(|number| MemberRow {
        key: PublicKey([number; 32]),
        address: ([127, 0, 0, number], 9000).into(),
        stake: 1,
        zone: None,
        contact: Contact { is_up: Some(number < 40), ..Contact::default() },
        owed: 0,
        delivered: 0,
        is_suspect: false,
        is_demoted: None,
    });
    let peers = PeerTable { members: members.collect(), ..PeerTable::default() };
    Snapshot { status: status.try_into().unwrap(), peers }
}

fn event(at_ms: u64, event: Event) -> News {
    News::Event(
        TimedEvent {
            lane: None,
            at: Time(0) + Duration::from_millis(at_ms),
            replayed: false,
            event,
        }
        .into(),
    )
}

fn repaired(slot: u64) -> Event {
    let (block, signer) = (BlockRef::made_up(Slot(slot), 1), PublicKey([1; 32]));
    let info = BlockInfo { block, parent: None, len: 2_000_000, signer };
    Event::Complete { info, repaired: true, later_wave: false }
}

/// The words on a screen of this size, with one space between them.
fn words(model: &Model, width: u16, height: u16) -> String {
    let mut terminal = Terminal::new(TestBackend::new(width, height)).unwrap();
    terminal.draw(|frame| screen::draw(frame, model)).unwrap();
    Vec::from_iter(terminal.backend().to_string().split_whitespace()).join(" ")
}

#[track_caller]
fn assert_shows(model: &Model, wanted: &str) {
    let words = words(model, 80, 24);
    assert!(words.contains(wanted), "no {wanted:?} in {words}");
}

#[test]
fn a_small_screen_shows_slots_waits_traffic_and_the_peer_that_is_down() {
    let mut model = Model::new(snapshot(1, 0));
    model.note(event(2000, Event::Missing(Slot(1))));
    model.note(event(2100, Event::Missing(Slot(2))));
    model.note(event(2300, repaired(2)));
    model.note(News::Snapshot(snapshot(3, 5_000_000).into()));
    for wanted in [
        "aaaaaaaa ready",
        "1 missing",
        "2 repaired 2.00MB 1500ms",
        "in, Mbit/s: 20.0",
        "loss, %: ?",
        "28282828 2.50% ? 0 - no ? down",
    ] {
        assert_shows(&model, wanted);
    }
    // No size is too small to draw on.
    (1..12).for_each(|size| _ = words(&model, size, size));
}

#[test]
fn a_restart_of_the_node_shows_as_no_answer_and_then_as_an_unknown_rate() {
    let mut model = Model::new(snapshot(1, 5_000_000));
    model.note(News::Unreachable("refused".into()));
    assert_shows(&model, "NO ANSWER");
    model.note(News::Snapshot(snapshot(9, 1000).into()));
    assert_shows(&model, "aaaaaaaa ready");
    assert_shows(&model, "in, Mbit/s: ?");
}

#[test]
fn the_history_is_bounded() {
    let mut model = Model::new(snapshot(0, 0));
    for step in 1..2 * KEPT as u64 {
        model.note(event(step, repaired(step)));
        model.note(News::Snapshot(snapshot(step, 0).into()));
    }
    assert_eq!((model.slots.len(), model.samples.len()), (KEPT, KEPT));
}

#[test]
fn with_lanes_a_slot_shows_the_bytes_of_all_and_the_outcome_of_the_worst() {
    let mut first = snapshot(1, 0);
    let lane = |root| {
        let root = Some(BlockRef::made_up(Slot(root), 1));
        kestrel_api::client::LaneStatus { root, start: None, tip: root }
    };
    first.status.lanes = [7, 3, 7].map(lane).into();
    let mut model = Model::new(first);
    for (lane, event) in [(0, repaired(8)), (1, Event::Missing(Slot(8))), (2, repaired(8))] {
        let timed = TimedEvent { lane: Some(Lane(lane)), at: Time(1), replayed: false, event };
        model.note(News::Event(timed.into()));
    }
    assert_shows(&model, "8 missing 4.00MB ? 1");
    assert_shows(&model, "lane 1 has the oldest root, 3");
}
