//! Lines of progress, for commands that can take hours.

use std::fmt::Display;
use std::time::{Duration, Instant};

/// The least time between two lines.
const GAP: Duration = Duration::from_secs(2);

/// A function that says now and then, and at the end, how many of how many `things` are done.
pub fn lines<N: Display + PartialEq>(verb: &str, things: &str) -> impl FnMut(N, N) {
    let mut next_line = Instant::now();
    move |done, all| {
        if done == all || Instant::now() >= next_line {
            say!("{verb} {done} of {all} {things}");
            next_line = Instant::now() + GAP;
        }
    }
}
