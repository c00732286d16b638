//! Steadying the capacity that a client is told (O2).
//!
//! One measurement can be far out, and each grows until the next, so most errors are on the high side. A leader must
//! follow them at once, but a client sizes its blocks for seconds ahead. So while the links are limited, the client
//! hears of a fall at once, and of a rise once it has lasted.

use std::collections::VecDeque;
use std::time::Duration;

use kestrel_link::time::Time;

use crate::policy::DOUBLING_TIME;

/// The client is told no more than two thirds of the figures of this long have reached.
const WINDOW: Duration = DOUBLING_TIME;

/// One figure for each sweep of the window.
#[derive(Default)]
pub(crate) struct Advice(VecDeque<(Time, u64)>);

impl Advice {
    /// Notes the present `figure`, which is `None` if no measurement limits the links.
    pub(crate) fn note(&mut self, now: Time, figure: Option<u64>) {
        self.0.retain(|&(at, _)| figure.is_some() && now < at + WINDOW);
        self.0.extend(figure.map(|figure| (now, figure)));
    }

    /// What to tell in place of the present `figure`.
    pub(crate) fn steadied(&self, now: Time, figure: u64) -> u64 {
        let recent = self.0.iter().filter(|&&(at, _)| now < at + WINDOW);
        let mut figures = Vec::from_iter(recent.map(|&(_, figure)| figure).chain([figure]));
        figures.sort_unstable();
        figure.min(figures[(figures.len() - 1) / 3])
    }
}
