//! The runs as Markdown: each figure's range, and the range of its ratio within a run.

use peer_work::{Relay, Stages};

use crate::Run;

type Pick<T, U> = fn(&T) -> U;

const JOBS: [(&str, Pick<Stages, f64>); 5] = [
    ("shredding", |stages| stages.shred),
    ("verifying", |stages| stages.verify),
    ("rebuilding", |stages| stages.rebuild),
    ("trees", |stages| stages.trees),
    ("storing", |stages| stages.store),
];

/// Agave's process, then Kestrel's.
const PROCESSES: [(&str, Pick<Run, [Relay; 2]>); 4] = [
    ("median stake, default pools", |run| [run.agave.median, run.kestrel.median]),
    ("median stake, lean pools", |run| [run.agave_lean[0], run.kestrel.median]),
    ("most stake, default pools", |run| [run.agave.top, run.kestrel.top]),
    ("most stake, lean pools", |run| [run.agave_lean[1], run.kestrel.top]),
];

pub fn print(runs: &[Run]) {
    let row = |name: &str, pair: &dyn Fn(&Run) -> [f64; 2]| {
        let [agave, kestrel] = [0, 1].map(|side| range(runs, |run| pair(run)[side]));
        let ratio = range(runs, |run| pair(run)[0] / pair(run)[1]);
        println!("| {name} | {agave} | {kestrel} | {ratio} |");
    };
    println!("| CPU ms a block | Agave | Kestrel | Agave ÷ Kestrel |\n| --- | --- | --- | --- |");
    for (name, job) in JOBS {
        row(name, &|run| [job(&run.agave.stages), job(&run.kestrel.stages)]);
    }
    for (name, pair) in PROCESSES {
        let name = format!("process, {name}");
        // A process that drops its work looks cheap.
        if runs.iter().flat_map(pair).any(|relay| relay.failed_blocks > 0) {
            println!("| {name} | | | none: blocks failed |");
        } else {
            row(&name, &|run| pair(run).map(|relay| relay.cpu_ms));
        }
    }

    println!(
        "\n| Agave / Kestrel, at most | packets in | packets out | never sent | failed blocks |"
    );
    println!("| --- | --- | --- | --- | --- |");
    for (name, pair) in PROCESSES {
        let most = |count: Pick<Relay, usize>| {
            let most = |side: usize| runs.iter().map(|run| count(&pair(run)[side])).max();
            format!("{} / {}", most(0).unwrap_or_default(), most(1).unwrap_or_default())
        };
        let (received, sent) = (most(|it| it.packets_in), most(|it| it.packets_out));
        let (unsent, failed) = (most(|it| it.unrelayed), most(|it| it.failed_blocks));
        println!("| {name} | {received} | {sent} | {unsent} | {failed} |");
    }
    println!("\nLoad average before each of {} runs: {}.", runs.len(), range(runs, |run| run.load));
}

fn range(runs: &[Run], figure: impl Fn(&Run) -> f64) -> String {
    let least = runs.iter().map(&figure).fold(f64::INFINITY, f64::min);
    let most = runs.iter().map(&figure).fold(0.0, f64::max);
    let decimals = usize::from(least < 100.0) + usize::from(least < 1.0);
    format!("{least:.decimals$} to {most:.decimals$}")
}
