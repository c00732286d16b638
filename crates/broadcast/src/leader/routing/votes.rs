//! Weighing the members' reports of relays and heads that fail to deliver.
//!
//! A member that two fifths of the stake suspects is *demoted*: it has no duty in the first wave or in
//! half of the later waves. Every member sees the heads at work. It sees the relays of other zones only
//! in the safe gear, which has one zone, and so that is where withholding relays are found out.

use kestrel_link::cluster::epoch::Epoch;
use kestrel_link::peers::Observation;

use crate::policy::{MOST_DUTY_DEMOTED, STAKE_TO_DEMOTE};

/// By rank: whether each member is demoted.
pub(super) fn demoted(epoch: &Epoch, observations: &[Observation]) -> Vec<bool> {
    let (mut against, mut voters) = (vec![0.0; observations.len()], 0.0);
    for (rank, observation) in observations.iter().enumerate().filter(|(_, it)| it.is_up) {
        let stake = epoch.members()[rank].stake as f64;
        voters += stake;
        let suspects = observation.report.into_iter().flat_map(|report| report.suspects.iter());
        suspects.take_while(|&it| it < observations.len()).for_each(|it| against[it] += stake);
    }
    let is_accused =
        |&rank: &usize| observations[rank].is_up && against[rank] > STAKE_TO_DEMOTE * voters;
    let mut accused = Vec::from_iter((0..observations.len()).filter(is_accused));
    accused.sort_by(|&a, &b| against[b].total_cmp(&against[a]));

    // Caps flatten the large stakes, so this is roughly how much duty each member would get.
    let mean_stake = epoch.total_stake() as f64 / epoch.staked().len() as f64;
    let duty = |rank: usize| (epoch.members()[rank].stake as f64).min(mean_stake);
    let mut removable = MOST_DUTY_DEMOTED
        * (0..observations.len()).filter(|&rank| observations[rank].is_up).map(duty).sum::<f64>();
    let mut demoted = vec![false; observations.len()];
    for rank in accused {
        demoted[rank] = duty(rank) <= removable;
        removable -= if demoted[rank] { duty(rank) } else { 0.0 };
    }
    debug_assert!(removable >= 0.0, "demotion has taken away too much of the duty");
    demoted
}
