//! The calls that concern the width of the paths to peers.

use kestrel_link::paths::report::PathReport;

use crate::protocol::Protocol;

impl Protocol {
    /// Has the node check, from now on, that the paths to its peers carry full-size datagrams. A driver with a
    /// real network should call this. The node echoes its peers' probes either way.
    pub fn watch_paths(&mut self) {
        self.paths.start(&self.env, &mut self.out);
    }

    /// What the latest round of those checks has found.
    pub fn paths(&self) -> &PathReport {
        self.paths.report()
    }
}
