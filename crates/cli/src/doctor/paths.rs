//! Judges the MTU: by this machine's routes, and by what long probes of the peers have shown.

use kestrel_protocol::{PathReport, SizeReport};

use super::Finding;

/// Joins the finding on the `routes` with the `report` of the probes. A route shows only the first hop, so it can
/// fail the check but never pass it.
pub fn judge(routes: Finding, (report, sizes): &(PathReport, SizeReport)) -> Finding {
    match (routes, report.fault(), report.wide) {
        (_, Some((cause, fix)), _) => Finding::Failure(cause, fix),
        (failure @ Finding::Failure(..), ..) => failure,
        (_, None, 0) => Finding::Unknown(
            "no path has been probed with long datagrams; try again when peers answer, or \
             while the node runs"
                .into(),
        ),
        (_, None, wide) => Finding::Good(format!(
            "{sizes}; probes pass both ways on {wide} of {wide} paths checked"
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge_probes(wide: usize, narrow: u8) -> Finding {
        let narrow = (1..=narrow).map(|host| ([192, 0, 2, host], 9000).into()).collect();
        judge(Finding::Good(String::new()), &(PathReport::new(wide, narrow), SizeReport::default()))
    }

    #[test]
    fn wide_routes_pass_only_if_probes_have_come_back_too() {
        assert!(matches!(judge_probes(0, 0), Finding::Unknown(_)));
        assert!(matches!(judge_probes(1, 0), Finding::Good(_)));
    }

    #[test]
    fn a_failure_says_whose_link_is_narrow_as_far_as_that_is_known() {
        for (wide, narrow, words) in
            [(0, 2, "own link"), (0, 1, "perhaps at this end"), (1, 2, "only 2 of 3 paths")]
        {
            let Finding::Failure(cause, fix) = judge_probes(wide, narrow) else { panic!() };
            assert!(cause.contains(words), "{cause}");
            assert!(fix.contains("tracepath 192.0.2.1") && fix.contains("1260"), "{fix}");
        }
    }
}
