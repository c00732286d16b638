//! Putting a leader's packets on its link: the announcement of each wave's map, and its shreds.

pub(super) mod announcement;
pub(super) mod batch;
mod direct;
pub(super) mod first_wave;
pub(super) mod hold;
pub(super) mod laps;
mod routes;
mod row;
pub(super) mod served_first;
