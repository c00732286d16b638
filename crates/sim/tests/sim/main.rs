//! The real protocol in the simulator, judged by the checker.

mod attackers;
mod bookings;
mod congestion;
mod delays;
mod fast_paths;
mod followers;
mod lanes;
mod late_blocks;
mod loads;
mod overload;
mod overloaded_lanes;
mod partners;
mod promises;
mod starved;
mod uneven_machines;
mod withholding_feeders;
