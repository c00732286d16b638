use std::sync::Arc;

use kestrel_shred::{ClusterId, SecretKey};

use super::*;
use crate::cluster::epoch::Validator;
use crate::cluster::{Cluster, ValidatorFile};
use crate::io::compute::Uncached;
use crate::policy::PULSE;
use crate::{Identity, Link};

/// The node of index 0, among members with these `stakes`.
fn link(stakes: impl Iterator<Item = u64>) -> Link {
    let key = |nth: u8| SecretKey::from_seed([nth; 32]);
    let member =
        |(nth, stake)| Validator::new(key(nth).public(), stake, ([127, 0, 0, nth], 9).into());
    let file = ValidatorFile::new(ClusterId([7; 32]), 0, (1..).zip(stakes).map(member).collect());
    let (cluster, me) = (Cluster::new(file).unwrap(), Identity::with_one_key(key(1), 0));
    Link::new(cluster.into(), me, Arc::new(Uncached), Time::from_unix_ms(1000))
}

/// Ten liars with a third of the stake, twenty honest members, and a hundred keys without stake.
fn with_liars() -> (Link, impl Fn(u32) -> bool) {
    (link((0..130).map(|it| u64::from(it < 30))), |index| index >= 20)
}

/// Runs a period for each of these `delays`. A period after it is asked, each witness answers what `told` gives for its
/// index and for this node's delay when it asked. Returns whether the node stood out in each period.
fn run(
    link: &mut Link,
    delays: impl Iterator<Item = u64>,
    told: impl Fn(u32, u64) -> u64,
) -> Vec<bool> {
    let period = |delay| {
        link.env.now = link.env.now + PULSE;
        link.out.note_delay(&link.env, ms(delay));
        let lags = &mut link.out.lags;
        let open = lags.questions.iter().filter(|it| it.answer.is_none());
        for (from, nonce) in Vec::from_iter(open.map(|it| (it.witness, it.nonce))) {
            assert!(lags.note_told(from, nonce, ms(told(from.0, delay))));
        }
        lags.stands_out(link.env.now)
    };
    delays.map(period).collect()
}

fn growing() -> impl Iterator<Item = u64> {
    (0..40).map(|it| 40 * it)
}

/// The indices of the laggards, once every other member has answered a probe with what `told` gives for its index.
fn laggards(link: &mut Link, told: impl Fn(u32) -> u64) -> Vec<u32> {
    let epoch = link.env.cluster.epoch_at(link.env.now);
    for member in epoch.members() {
        let nonce = link.out.nonce(&link.env);
        link.out.lags.note_answer(member.index, nonce);
        link.out.lags.note_told(member.index, nonce, ms(told(member.index.0)));
    }
    let ranks = link.out.lags.laggards(&link.env, epoch).into_iter();
    let mut indices = Vec::from_iter(ranks.map(|rank| epoch.members()[rank].index.0));
    indices.sort_unstable();
    indices
}

#[test]
fn a_node_without_a_standing_queue_sends_nothing() {
    let mut link = link([1; 10].into_iter());
    run(&mut link, [0, 25, 0, 25, 0].into_iter(), |_, _| 0);
    link.out.add_lag(&link.env, ValidatorIndex(1), Nonce(1));
    assert!(link.poll_transmit().is_none());
}

#[test]
fn a_longer_route_is_no_lag() {
    let mut link = link([1; 10].into_iter());
    assert!(!run(&mut link, [0].into_iter().chain([150; 30]), |_, _| 0).contains(&true));
    assert!(link.out.lags.peak(link.env.now).is_zero());
}

// Bug 3820.
#[test]
fn a_node_whose_witnesses_are_not_heard_stands_out_only_if_its_delay_goes_on_growing() {
    let stands_out = |delays: [u64; 5]| {
        let mut link = link([1; 10].into_iter());
        for delay in delays {
            link.env.now = link.env.now + PULSE;
            link.out.note_delay(&link.env, ms(delay));
        }
        link.out.lags.stands_out(link.env.now)
    };
    assert!(stands_out([0, 40, 80, 120, 120]) && !stands_out([0, 15, 145, 145, 145]));
}

#[test]
fn a_node_that_alone_lags_stands_out_until_its_queue_has_drained() {
    let mut link = link([1; 10].into_iter());
    assert!(!run(&mut link, growing(), |_, _| 0)[4..].contains(&false));
    assert_eq!(run(&mut link, [0].into_iter(), |_, _| 0), [false]);
    assert!(link.out.lags.has_stood_out(link.env.now));
    assert!(!link.out.lags.has_stood_out(link.env.now + PEAK_LIFETIME));
}

#[test]
fn no_node_stands_out_while_the_queues_of_all_grow() {
    let mut link = link([1; 10].into_iter());
    assert!(!run(&mut link, growing(), |_, own| own * 3 / 4).contains(&true));
}

#[test]
fn liars_neither_hide_a_slow_node_from_itself_nor_single_out_an_ordinary_one() {
    let (mut slow, lies) = with_liars();
    let stood_out = run(&mut slow, growing(), |it, _| if lies(it) { 60_000 } else { 0 });
    assert!(!stood_out[15..].contains(&false));
    let (mut ordinary, lies) = with_liars();
    let stood_out = run(&mut ordinary, growing(), |it, own| if lies(it) { 0 } else { own });
    assert!(!stood_out[15..].contains(&true));
}

#[test]
fn liars_who_claim_the_longest_lag_lose_only_their_own_duty_and_hide_nobody() {
    let (mut link, lies) = with_liars();
    let told = |it| if lies(it) { 60_000 } else { 200 * u64::from(it <= 3) };
    assert_eq!(laggards(&mut link, told), Vec::from_iter((1..=3).chain(20..30)));
}

#[test]
fn a_node_tells_no_leader_of_a_delay_that_the_honest_witnesses_share() {
    let (mut link, lies) = with_liars();
    run(&mut link, growing(), |it, own| if lies(it) { 0 } else { own });
    std::iter::from_fn(|| link.poll_transmit()).for_each(drop);
    link.out.add_lag(&link.env, ValidatorIndex(1), Nonce(1));
    assert!(link.poll_transmit().is_none());
    assert!(!link.out.lags.are_queues_about(&link.env, link.env.cluster.epoch_at(link.env.now)));
}

// Bug 3820.
#[test]
fn a_route_that_has_grown_in_two_steps_is_soon_no_lag() {
    let mut link = link([1; 10].into_iter());
    let stood_out = run(&mut link, [0, 15, 15].into_iter().chain([145; 40]), |_, _| 0);
    assert!(!stood_out[25..].contains(&true));
}

#[test]
fn a_lag_counts_only_with_the_latest_answer() {
    let (mut lags, peer) = (Lags::default(), ValidatorIndex(1));
    [2, 1].into_iter().for_each(|it| lags.note_answer(peer, Nonce(it)));
    assert!(!lags.note_told(peer, Nonce(1), ms(100)) && lags.note_told(peer, Nonce(2), ms(200)));
    assert_eq!(lags.last_told_by(peer), ms(200));
    lags.note_answer(peer, Nonce(3));
    assert_eq!(lags.last_told_by(peer), Duration::ZERO);
}
