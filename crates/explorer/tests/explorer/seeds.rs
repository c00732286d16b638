//! A few dozen seeds. `kestrel explore` runs many more.

use std::num::NonZeroUsize;

use kestrel_explorer::{Counts, run, search};

#[test]
fn whole_nodes_keep_their_promises_under_random_calls_and_faults() {
    let (mut failures, mut counts) = (Vec::new(), Counts::default());
    search(0..48, NonZeroUsize::new(2).unwrap(), |story| {
        counts += story.counts;
        failures.extend((!story.failures.is_empty()).then(|| story.abridged()));
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let Counts { finalized, blocks_read, delivered, starts, moves, .. } = counts;
    assert!(finalized > 1000 && blocks_read > 5000 && delivered > 20_000, "{counts:?}");
    assert!(starts > 250 && moves > 500, "{counts:?}");
    assert!(counts.saved_by_floors > 10, "{counts:?}");
}

#[test]
fn one_seed_gives_one_story() {
    for seed in 0..6 {
        assert!(run(seed) == run(seed), "seed {seed}");
    }
}

// Bug 321. A seed's story changes with the code, and this one no longer shows it. Look for it with other seeds.
#[test]
fn a_node_that_is_restored_from_an_old_backup_catches_up_within_its_limit() {
    let story = run(890_016_284);
    assert!(story.failures.is_empty(), "{}", story.abridged());
}

// Bug 381.
#[test]
#[should_panic(expected = "loses its root in a restart")]
fn a_recovery_keeps_the_root_of_a_folder_that_was_twice_restored_from_a_torn_backup() {
    let story = run(950_000_912);
    assert!(story.failures.is_empty(), "{}", story.abridged());
}

// Bug 382.
#[test]
#[should_panic(expected = "connects a loose block")]
fn a_joiner_that_is_recovered_without_the_end_of_its_log_connects_only_blocks_of_its_chain() {
    let story = run(950_000_382);
    assert!(story.failures.is_empty(), "{}", story.abridged());
}

// Bug 383.
#[test]
#[should_panic(expected = "these seeds still fail")]
fn the_untraced_seeds_of_the_last_search_keep_their_promises() {
    let mut seeds = Vec::from([834, 844, 872, 1468, 1770, 2685, 2920].map(|it| 951_000_000 + it));
    seeds.retain(|&seed| !run(seed).failures.is_empty());
    assert!(seeds.is_empty(), "these seeds still fail: {seeds:?}");
}
