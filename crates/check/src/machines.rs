//! What the machines of a real run did, over all the hosts that measured it.

use std::collections::BTreeMap;

use kestrel_scenario::record::MachineTime;

use crate::history::Run;
use crate::report::{Machines, Spread};

/// Each host's measurement, unless it was down when the last slot ended.
pub(crate) fn by_host<'a>(run: &Run<'a>) -> BTreeMap<usize, &'a MachineTime> {
    let measured = run.histories().filter_map(|(node, history)| Some((node, history.machine?)));
    measured.map(|(node, time)| (run.script.world.host_of(node), time)).collect()
}

pub(crate) fn summarise(hosts: &BTreeMap<usize, &MachineTime>) -> Machines {
    let mut machines = Machines {
        count: hosts.len(),
        busy: Spread::of(hosts.values().map(|time| time.busy())),
        ..Machines::default()
    };
    let add = |means: &mut BTreeMap<String, f64>, name: &String, share: f64| {
        *means.entry(name.clone()).or_default() += share / hosts.len() as f64;
    };
    for time in hosts.values() {
        time.states.iter().for_each(|(name, &share)| add(&mut machines.states, name, share));
        for (name, thread) in &time.threads {
            add(&mut machines.running, name, thread.running);
            add(&mut machines.queued, name, thread.queued);
        }
    }
    machines
}
