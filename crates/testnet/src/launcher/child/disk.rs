//! The real disk, which is full whenever the script says so.

use kestrel_node::store::OsDisk;
use kestrel_scenario::scenario::FaultKind;
use kestrel_scenario::script::Script;
use kestrel_testkit::FillingDisk;

use crate::launcher::clock::Clock;

pub(super) fn scripted(script: &Script, node: usize, clock: Clock) -> FillingDisk<OsDisk> {
    let full = (script.faults_of(node).map(|(_, fault)| fault))
        .filter(|fault| fault.kind == FaultKind::DiskFull {} && fault.external_margin.is_none())
        .map(|fault| fault.span);
    let full = Vec::from_iter(full);
    FillingDisk::new(OsDisk, move || full.iter().any(|span| span.contains(clock.now())))
}
