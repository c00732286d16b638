//! Runs a few whole nodes in one thread and in virtual time, under random calls and faults, and
//! checks every answer and event against a model of the API.
//!
//! Each node runs the real calls, replay, protocol, store and archiver. Only its socket, threads,
//! clock, disk and archive are stand-ins. One seed gives one run. `docs/testing.md` lists what is
//! drawn and what is checked.
//!
//! Each module imports only from those above it in this table.
//!
//! | module | what it holds |
//! | --- | --- |
//! | `plan` | the cluster that a seed draws: its schedule, members, epochs and disks |
//! | `story` | the record of a run, and its failures |
//! | `model` | what the documents promise, as checks of answers and events |
//! | `rig` | virtual time, the network, and the machines that the nodes run on |
//! | `world` | the rig and the model together, which tasks share |
//! | `clients` | consensus, each node's engine, and a dishonest validator |
//! | `faults` | the drawing of faults |
//! | `calm` | what must hold once the faults have ended |
//! | `run` | one run, from its seed to its story |
//! | `search` | running many seeds on many threads |

mod calm;
mod clients;
mod faults;
mod model;
mod plan;
mod rig;
mod run;
mod search;
mod story;
mod world;

pub use plan::{
    SEEDS_WITH_FORGETTING, SEEDS_WITH_LAG, SEEDS_WITH_LANES, SEEDS_WITH_SHARDS,
    SEEDS_WITH_SLOT_TIMES, SEEDS_WITH_SMALL_DISKS,
};
pub use run::run;
pub use search::search;
pub use story::{Counts, Failure, Story};
