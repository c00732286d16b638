//! `kestrel explore`: runs whole nodes under random calls and faults, against a model of the API.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::Context;
use indicatif::ProgressBar;
use kestrel_explorer::Counts;

use crate::Outcome;

/// How many of the seeds that fail in one way the summary lists.
const LISTED_SEEDS: usize = 6;

/// Run whole nodes in virtual time under random calls and faults, and check every answer
#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run
    #[arg(long, value_name = "N", default_value_t = 1)]
    seeds: u64,
    /// The first seed
    #[arg(long, value_name = "FIRST", default_value_t = 0)]
    seed: u64,
    /// Print every line of every run, and not only the story of each new kind of failure
    #[arg(long)]
    full: bool,
    /// The number of threads, which does not change the result [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn run(Args { seeds, seed, full, threads }: Args) -> Outcome {
    let end = seed.checked_add(seeds).context("--seed is too large")?;
    let threads = threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let bar = ProgressBar::new(seeds);
    let (mut failed, mut counts) = (0, Counts::default());
    let mut kinds = BTreeMap::<_, Vec<u64>>::new();
    kestrel_explorer::search(seed..end, threads, |story| {
        if full {
            bar.suspend(|| confirm!("{}", story.in_full()));
        } else if story.failures.first().is_some_and(|first| !kinds.contains_key(first.kind)) {
            bar.suspend(|| confirm!("{}", story.abridged()));
        }
        story.failures.iter().for_each(|it| kinds.entry(it.kind).or_default().push(story.seed));
        failed += usize::from(!story.failures.is_empty());
        counts += story.counts;
        bar.inc(1);
    });
    let ran = bar.position();
    bar.finish_and_clear();
    for (kind, seeds) in &mut kinds {
        seeds.sort();
        confirm!("{:>6}  {kind}: {:?}", seeds.len(), &seeds[..seeds.len().min(LISTED_SEEDS)]);
    }
    let Counts { finalized, answers, blocks_read, events, delivered, starts, moves, .. } = counts;
    confirm!(
        "{finalized} blocks were finalized, {moves} were archived, and nodes started {starts} times"
    );
    confirm!("{answers} calls were answered, {blocks_read} of them with a block");
    if let Counts { forgettings: calls @ 1.., forgotten_reads, .. } = counts {
        confirm!(
            "nodes forgot history {calls} times, and were asked for {forgotten_reads} such slots"
        );
    }
    confirm!("nodes reported {events} events, and subscribers were given {delivered}");
    confirm!("{failed} of {ran} seeds failed, from seed {seed} on");
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
