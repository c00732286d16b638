//! What a node tells its operator about its peers, and about its own standing.

use std::ops::Range;

use kestrel_protocol::{
    Contact, Counter, MemberRow, PeerTable, RelayStanding, ScheduleKind, ValidatorFile,
};
use kestrel_shred::Slot;

use crate::followers::{follower, open_net};
use crate::net::misdeeds::{unaided, withhold};
use crate::net::{Net, address, bytes, file, key, ms};

fn table(net: &Net, node: usize) -> PeerTable {
    net.nodes[node].protocol.peer_table(net.now)
}

/// The row that `node` has for `peer`.
fn row(net: &Net, node: usize, peer: usize) -> MemberRow {
    table(net, node).members.into_iter().find(|row| row.key == key(peer).public()).unwrap()
}

fn standing(net: &Net, node: usize) -> RelayStanding {
    table(net, node).standing.unwrap()
}

fn publish(net: &mut Net, slots: Range<u64>, len: usize) {
    slots.for_each(|slot| _ = net.publish(slot, None, &bytes(len, slot)));
}

#[test]
fn a_node_that_has_just_started_knows_only_what_the_epoch_lists() {
    let net = Net::new(file([5, 7, 0]));
    let unknown = |node, stake| MemberRow {
        key: key(node).public(),
        address: address(node),
        stake,
        zone: None,
        contact: Contact::default(),
        owed: 0,
        delivered: 0,
        is_suspect: false,
        is_demoted: None,
    };
    let members = vec![unknown(1, 7), unknown(2, 0)];
    let standing = Some(RelayStanding { stake: 5, ..RelayStanding::default() });
    assert_eq!(table(&net, 0), PeerTable { members, standing, ..PeerTable::default() });
    assert_eq!(table(&net, 2).standing, None);
}

#[test]
fn the_table_shows_zones_and_round_trips_and_a_member_that_has_died() {
    let mut net = unaided([1; 20]);
    net.distance = |a, b| if (a < 10) == (b < 10) { 3 } else { 60 };
    publish(&mut net, 0..5, 100_000);
    net.nodes[19].linked = false;
    publish(&mut net, 5..10, 100_000);
    net.run(300);

    let [near, far, dead] = [2, 12, 19].map(|peer| row(&net, 0, peer));
    assert!((ms(6)..ms(16)).contains(&near.contact.round_trip.unwrap()), "{near:?}");
    assert!((ms(120)..ms(130)).contains(&far.contact.round_trip.unwrap()), "{far:?}");
    assert_eq!((far.contact.is_up, dead.contact.is_up), (Some(true), Some(false)));
    assert!(far.contact.last_heard.unwrap() < ms(200), "{far:?}");
    // It died as slot 4 began, 2.3 s ago, and had been probed every few round trips.
    assert!((ms(2200)..ms(2600)).contains(&dead.contact.last_heard.unwrap()), "{dead:?}");

    assert_eq!(table(&net, 1).zones_slot, Some(Slot(9)));
    let [leader, near, far] = [0, 2, 12].map(|peer| row(&net, 1, peer).zone);
    assert_eq!((leader, near), (None, standing(&net, 1).zone));
    assert!(near.is_some() && far.is_some() && near != far);
}

#[test]
fn a_withholder_shows_in_its_peers_tables_and_in_its_own_until_that_is_history() {
    let mut net = unaided([1; 40]);
    withhold(&mut net, 1..2);
    publish(&mut net, 0..14, 500_000);

    let [withholder, honest] = [1, 2].map(|peer| row(&net, 3, peer));
    // Some of what it owed as a head arrives all the same, from relays that have rebuilt it.
    assert!(2 * withholder.delivered < withholder.owed, "{withholder:?}");
    assert!(honest.owed > 0 && 10 * honest.delivered > 9 * honest.owed, "{honest:?}");
    assert_eq!((withholder.is_suspect, honest.is_suspect), (true, false));
    // Only the leader has seen the reports.
    assert_eq!((withholder.is_demoted, table(&net, 3).demotions_as_of), (None, None));
    assert_eq!([1, 2].map(|peer| row(&net, 0, peer).is_demoted), [Some(true), Some(false)]);

    let [withholder, honest] = [1, 2].map(|node| standing(&net, node));
    assert!(withholder.passed_over >= 3, "{withholder:?}");
    assert_eq!(net.nodes[1].count(Counter::WavesPassedOver), u64::from(withholder.passed_over));
    assert!(honest.waves >= 10 && honest.with_duty == honest.waves, "{honest:?}");

    net.run(121_000);
    let withholder = row(&net, 3, 1);
    assert_eq!((withholder.owed, withholder.is_suspect, standing(&net, 1).waves), (0, false, 0));
    // A leader goes on planning its slots for 30 s after the last block.
    assert!((ms(85_000)..ms(95_000)).contains(&table(&net, 0).demotions_as_of.unwrap().1));
}

#[test]
fn a_withholder_that_leads_learns_that_it_is_demoted_and_no_honest_leader_is_passed_over() {
    let mut file = file([1; 30]);
    file.protocol.fanout = 6;
    file.leaders = (0..5).map(|node| key(node).public()).collect();
    let mut net = Net::new(file);
    withhold(&mut net, 4..5);
    publish(&mut net, 0..16, 500_000);
    assert_eq!(standing(&net, 4).is_demoted, Some(true));
    for honest in (0..4).map(|node| standing(&net, node)) {
        assert_eq!((honest.is_demoted, honest.passed_over), (Some(false), 0));
        assert!(honest.with_duty < honest.waves, "{honest:?}");
    }
}

#[test]
fn a_follower_and_its_upstreams_list_each_other_and_show_a_feed_that_has_moved() {
    let mut net = open_net();
    net.distance = |a, b| if a.min(b) == 0 { 5 } else { 20 };
    let node = follower(&mut net, &[0, 1]);
    let upstreams = |net: &Net| {
        let rows = table(net, node).upstreams.into_iter();
        Vec::from_iter(rows.map(|row| (row.key, row.contact.is_up, row.has_feed)))
    };
    assert_eq!(upstreams(&net), [(None, None, false); 2]);

    net.run(3000);
    let [first, second] = [0, 1].map(|upstream| Some(key(upstream).public()));
    assert_eq!(upstreams(&net), [(first, Some(true), true), (second, Some(true), false)]);
    let [fed, standby] = [0, 1].map(|upstream| table(&net, upstream).followers.remove(0));
    assert_eq!((fed.key, fed.address), (Some(key(node).public()), Some(address(node))));
    assert!(fed.has_feed && !standby.has_feed && fed.contact.last_heard.unwrap() < ms(150));

    net.nodes[0].linked = false;
    net.run(2000);
    assert_eq!(upstreams(&net), [(first, Some(false), false), (second, Some(true), true)]);
    let last_heard = table(&net, node).upstreams[0].contact.last_heard.unwrap();
    assert!((ms(1950)..ms(2150)).contains(&last_heard), "{last_heard:?}");
    assert_eq!((table(&net, node).standing, table(&net, node).delivery_percent), (None, None));
}

#[test]
fn a_node_that_is_cut_off_says_so_under_either_schedule() {
    let by_consensus = ValidatorFile { schedule: ScheduleKind::Consensus, ..file([1; 4]) };
    for mut net in [Net::of(4), Net::new(by_consensus)] {
        net.run(5000);
        assert_eq!(table(&net, 1).unanswered_polls, 0);
        net.nodes[1].linked = false;
        net.run(5000);
        assert_eq!(table(&net, 1).unanswered_polls, 8);
    }
}
