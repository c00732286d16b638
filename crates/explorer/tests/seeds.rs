//! A few dozen seeds. `kestrel explore` runs many more.

use std::num::NonZeroUsize;

use kestrel_explorer::{run, search};

#[test]
fn whole_nodes_keep_their_promises_under_random_calls_and_faults() {
    let (mut failures, mut finalized) = (Vec::new(), 0);
    search(0..48, NonZeroUsize::new(2).unwrap(), |story| {
        finalized += story.finalized;
        failures.extend((!story.failures.is_empty()).then(|| story.abridged()));
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(finalized > 1000, "only {finalized} blocks were finalized");
}

#[test]
fn one_seed_gives_one_story() {
    for seed in 0..6 {
        assert!(run(seed) == run(seed), "seed {seed}");
    }
}
