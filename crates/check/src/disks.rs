//! Finds the hosts whose own disk is too slow for the run. Late blocks there say nothing against the nodes.

use kestrel_scenario::record::RecordEvent;

use crate::findings::Findings;
use crate::history::Run;
use crate::report::Concern;

/// If blocks were late, returns what is wrong with the first such disk, and notes each.
pub(crate) fn explain_lateness(run: &Run, findings: &mut Findings) -> Option<String> {
    findings.counts.get(&Concern::Timeliness).or(findings.counts.get(&Concern::Shortfall))?;
    let mut first = None;
    for part in &run.record.parts {
        let needed = run.script.stored_bytes_per_second(part.host);
        for entry in &part.entries {
            if let RecordEvent::DiskRate { bytes_per_second } = entry.event
                && bytes_per_second < needed
            {
                let [has, needed] = [bytes_per_second, needed].map(|it| it as f64 / 1e6);
                let host = part.host;
                let why = format!(
                    "the disk of host {host} writes {has:.0} MB/s, and its nodes need {needed:.0}"
                );
                findings.add(Concern::Note, None, None, &why);
                first.get_or_insert(why);
            }
        }
    }
    first
}
