//! Finding the settings that meet the target with the fewest bytes on the wire.
//!
//! Only the coding rule costs bytes, and for a given rate the largest set is the safest. Fanout
//! and caps cost bursts and fairness instead, so they change only if that buys a leaner code.

use kestrel_protocol::{Cluster, Settings};
use kestrel_shred::{CodingRule, MAX_SHREDS};

use crate::conditions::Conditions;
use crate::risk::{MissChance, Outage};

/// The data shreds of the rules that are tried: from the leanest in coarse steps, then in fine.
const LEANEST: usize = 240;
const COARSE: usize = 16;
const FINE: usize = 4;

/// The data shreds that are given up, since real cliffs have a wider foot than the model's.
const MARGIN: usize = 4;

/// What is tried on top of the given settings, the mildest change first.
const CHANGES: [fn(&mut Settings); 5] = [
    |_| {},
    |it| (it.relay_rebuilt, it.second_copy, it.relay_maps) = (true, true, true),
    |it| it.duty_cap_percent /= 2.0,
    |it| it.link_cap_percent = it.link_cap_percent.max(80),
    |it| it.fanout = it.fanout.saturating_mul(2),
];

/// A change must buy this many data shreds in a set, about 5% of the traffic.
const WORTH_A_CHANGE: usize = 8;

/// The cluster under the cheapest settings that meet the target; or else, under the safest.
pub(crate) fn cheapest(given: &Cluster, conditions: &Conditions) -> Cluster {
    let coded = |settings: &Settings, data: usize| {
        let coding = CodingRule::new(data, MAX_SHREDS - data).expect("it leaves room for parity");
        let settings = Settings { coding, ..settings.clone() };
        given.with_settings(settings).expect("every change stays within range")
    };
    let holds = |settings: &Settings, data: usize| {
        let cluster = coded(settings, data);
        let mut outages = Outage::all(&cluster, conditions).into_iter();
        outages.all(|outage| outage.miss(conditions.withholding) <= conditions.target)
    };
    // More parity is not always safer, since it may overload the links. So there is no bisecting.
    let coarse = || (COARSE..=LEANEST).rev().step_by(COARSE);
    let (mut settings, mut best) = (given.settings().clone(), None);
    for (index, change) in CHANGES.iter().enumerate() {
        let mut changed = settings.clone();
        change(&mut changed);
        let start = match best {
            _ if index > 0 && changed == settings => None,
            None => coarse().find(|&data| holds(&changed, data)),
            Some(data) => {
                Some(data + WORTH_A_CHANGE).filter(|&it| it <= LEANEST && holds(&changed, it))
            }
        };
        if let Some(start) = start {
            let leaner = (start + FINE..=LEANEST).step_by(FINE);
            best = leaner.take_while(|&data| holds(&changed, data)).last().or(Some(start));
            settings = changed;
        }
    }
    if let Some(data) = best {
        return coded(
            &settings,
            if holds(&settings, data - MARGIN) { data - MARGIN } else { data },
        );
    }
    let all = [given.clone()].into_iter().chain(coarse().map(|data| coded(&settings, data)));
    let rated = all.map(|cluster| (MissChance::new(&cluster, conditions).worst(), cluster));
    rated.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are candidates").1
}
