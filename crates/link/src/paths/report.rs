//! What the checks of several paths add up to, and how an operator is told.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use crate::paths::sizes::{LEAST_SIZE, USUAL_SIZE};

/// How many of the peers behind narrow paths a text names.
const NAMED: usize = 5;

/// The sizes of a node's paths. A size is the most bytes in a datagram, without its IP and UDP headers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SizeReport {
    /// The most that the node sends or wants: the least of what its interface carries, what its config allows, and
    /// what most of its paths have been found to carry.
    pub largest: usize,
    /// How many of its paths have each size. They are those to its upstreams, or else to the other members.
    pub paths: BTreeMap<usize, usize>,
}

impl SizeReport {
    /// The report on paths of these `sizes`.
    pub fn new(largest: usize, sizes: impl Iterator<Item = usize>) -> Self {
        let mut paths = BTreeMap::new();
        sizes.for_each(|size| *paths.entry(size).or_default() += 1);
        Self { largest, paths }
    }

    /// How many paths have less than the usual size, so that a whole shred takes two datagrams.
    pub fn small(&self) -> usize {
        self.paths.range(..USUAL_SIZE).map(|(_, count)| count).sum()
    }

    /// How many have more.
    pub fn jumbo(&self) -> usize {
        self.paths.range(USUAL_SIZE + 1..).map(|(_, count)| count).sum()
    }
}

impl fmt::Display for SizeReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "datagrams of up to {} bytes", self.largest)?;
        self.paths.iter().rev().try_for_each(|(size, count)| {
            write!(f, "; {size} on {count} path{}", if *count == 1 { "" } else { "s" })
        })
    }
}

/// Which of the paths that were checked together carry datagrams of their sizes. Silent peers are left out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PathReport {
    /// How many paths carry them both ways.
    pub wide: usize,
    /// The peers whose paths carry short datagrams, and lose even those of the least size. No block passes those.
    pub narrow: Vec<SocketAddr>,
    /// Whether the fault is in this node's own link: several paths are narrow, and none is wide.
    pub is_own_link: bool,
    /// Whether this machine's GSO batches are lost on most paths that carry lone datagrams. A node then sends none.
    pub spoils_batches: bool,
}

impl PathReport {
    /// The report on peers that were chosen without regard to their paths.
    pub fn new(wide: usize, narrow: Vec<SocketAddr>) -> Self {
        Self { wide, is_own_link: wide == 0 && narrow.len() > 1, narrow, spoils_batches: false }
    }

    /// How many paths it covers.
    pub fn checked(&self) -> usize {
        self.wide + self.narrow.len()
    }

    /// What to tell of [spoilt batches](Self::spoils_batches).
    pub fn batch_fault(&self) -> Option<(String, String)> {
        let cause = "this machine's GSO batches are lost, and lone datagrams pass, so the node sends without GSO, \
                     which takes more CPU";
        let fix = "update the kernel or the network card's driver, try `ethtool -K DEVICE tx-udp-segmentation off`, \
                   or set `offloads = false`";
        self.spoils_batches.then(|| (cause.into(), fix.into()))
    }

    /// What is wrong and how to fix it, for people to read; `None` if no path is narrow.
    pub fn fault(&self) -> Option<(String, String)> {
        let first = self.narrow.first()?.ip().to_canonical();
        let named = Vec::from_iter(self.narrow.iter().take(NAMED).map(SocketAddr::to_string));
        let (named, narrow, checked) = (named.join(", "), self.narrow.len(), self.checked());
        let lost = format!("datagrams of {LEAST_SIZE} bytes are lost, and short ones pass");
        let cause = match self {
            Self { is_own_link: true, .. } => format!(
                "the MTU of this node's own link is too small: {lost}, on all {checked} paths checked"
            ),
            Self { wide: 0, .. } => {
                format!("the MTU on the way to {named} is too small, perhaps at this end: {lost}")
            }
            Self { .. } => format!(
                "the MTU on the way to {named} is too small: {lost}, on only {narrow} of {checked} \
                 paths checked"
            ),
        };
        let mtu = LEAST_SIZE + if first.is_ipv4() { 28 } else { 48 };
        let fix = format!(
            "find the hop, often a tunnel, with `tracepath {first}`, and raise its MTU to {mtu} or \
             route around it"
        );
        Some((cause, fix))
    }
}
