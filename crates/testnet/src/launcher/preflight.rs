//! Checks, before any node starts, that this machine has the resources for its share of a run.

use std::path::Path;
use std::{fmt, io};

use kestrel_scenario::script::Script;
use procfs::Current;
use rustix::process::{Resource, getrlimit, setrlimit};

/// The disk space and memory that a node needs however small its blocks are.
const NODE_DISK_BYTES: u64 = 4_000_000;
const NODE_MEMORY_BYTES: u64 = 10_000_000;
/// A node's memory use, as a multiple of the largest block. This includes recovery shreds and
/// delayed packets.
const BLOCKS_IN_MEMORY: u64 = 8;
/// The launcher's descriptors for each node: a pipe, a process handle, two connections and a spare.
const FILES_PER_NODE: u64 = 5;
const FILES_BESIDES: u64 = 64;

/// An amount of each resource that a run uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Resources {
    disk_bytes: u64,
    memory_bytes: u64,
    open_files: u64,
}

/// The resources that a run needs and the machine lacks, each with advice on what to do.
#[derive(Debug, thiserror::Error)]
pub struct Shortage(Vec<String>);

impl fmt::Display for Shortage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "this machine is too small for the run:")?;
        self.0.iter().try_for_each(|lack| write!(f, "\n  {lack}"))
    }
}

impl Resources {
    /// What `host`'s share of the script needs.
    pub fn needed(script: &Script, host: usize) -> Self {
        let nodes = script.world.nodes_on(host).count() as u64;
        let largest = script.slots.iter().map(|slot| slot.len as u64).max().unwrap_or(0);
        let lost_disks = (script.faults.iter())
            .filter(|fault| fault.kind.loses_data() && fault.external_margin.is_none())
            .flat_map(|fault| &fault.nodes)
            .filter(|&&node| script.world.host_of(node) == host);
        let disks = nodes + lost_disks.count() as u64;
        Self {
            disk_bytes: disks * (NODE_DISK_BYTES + script.stored_bytes()),
            memory_bytes: nodes * (NODE_MEMORY_BYTES + BLOCKS_IN_MEMORY * largest),
            open_files: nodes * FILES_PER_NODE + FILES_BESIDES,
        }
    }

    /// The free resources, for a run whose files go in `folder`. This first raises the process's
    /// limit on open files to the hard limit.
    pub fn free(folder: &Path) -> io::Result<Self> {
        let mut files = getrlimit(Resource::Nofile);
        files.current = files.maximum;
        setrlimit(Resource::Nofile, files)?;
        let disk = rustix::fs::statvfs(folder)?;
        let memory = procfs::Meminfo::current().map_err(io::Error::other)?;
        Ok(Self {
            disk_bytes: disk.f_bavail * disk.f_frsize,
            memory_bytes: memory.mem_available.unwrap_or(memory.mem_free),
            open_files: files.current.unwrap_or(u64::MAX),
        })
    }

    /// Checks that these free resources are enough for `needed`.
    pub fn cover(self, needed: Self) -> Result<(), Shortage> {
        let gb = |bytes: u64| format!("{:.1} GB", bytes as f64 / 1e9);
        let mut lacks = Vec::new();
        if needed.disk_bytes > self.disk_bytes {
            let (needed, free) = (gb(needed.disk_bytes), gb(self.disk_bytes));
            lacks.push(format!(
                "it needs {needed} of disk, and {free} is free; \
                 give --data a folder on a larger disk, or use fewer --slots or --nodes"
            ));
        }
        if needed.memory_bytes > self.memory_bytes {
            let (needed, free) = (gb(needed.memory_bytes), gb(self.memory_bytes));
            lacks.push(format!(
                "it needs {needed} of memory, and {free} is free; \
                 use fewer --nodes or a smaller --block-size"
            ));
        }
        if needed.open_files > self.open_files {
            let (needed, limit) = (needed.open_files, self.open_files);
            lacks.push(format!(
                "it needs {needed} file descriptors, and the hard limit is {limit}; \
                 raise `ulimit -Hn`, or use fewer --nodes"
            ));
        }
        if lacks.is_empty() { Ok(()) } else { Err(Shortage(lacks)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_scenario::scenario::Scenario;

    #[test]
    fn every_lack_is_named_and_no_other() {
        let script = Script::new(Scenario::parse("slots = 2").unwrap(), 1).unwrap();
        let needed = Resources::needed(&script, 0);
        assert!(needed.disk_bytes > 20 * 2 * 1_000_000);
        assert!(needed.cover(needed).is_ok());

        let free = Resources { disk_bytes: 0, open_files: 10, ..needed };
        let text = free.cover(needed).unwrap_err().to_string();
        assert!(text.contains("of disk") && text.contains("hard limit is 10"), "{text}");
        assert!(!text.contains("memory"), "{text}");
    }
}
