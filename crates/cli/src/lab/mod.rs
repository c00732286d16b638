//! The subcommands that test and measure nodes. They are behind the default feature `lab`, so that
//! an operator can build the command without the attackers, the simulator and the chart library.

mod bench;
mod cluster;
mod experiment;
mod explore;
mod report;
mod sim;
mod sweep;

use crate::Outcome;

#[derive(clap::Subcommand)]
pub enum Command {
    Cluster(cluster::Args),
    Sim(sim::Args),
    Sweep(sweep::Args),
    Explore(explore::Args),
    Bench(bench::Args),
    Report(report::Args),
    #[command(hide = true, name = kestrel_testnet::bench::NODE_COMMAND)]
    BenchNode(bench::NodeArgs),
    #[command(hide = true, name = kestrel_testnet::launcher::NODE_COMMAND)]
    ClusterNode(cluster::NodeArgs),
    #[command(hide = true, name = kestrel_testnet::launcher::JANITOR_COMMAND)]
    ClusterJanitor(cluster::JanitorArgs),
}

pub fn run(command: Command) -> Outcome {
    if let Command::ClusterNode(args) = &command {
        let file = args.validator_file.as_deref();
        crate::allocator::tune_for_a_node(
            file.and_then(crate::allocator::has_fast_blocks) == Some(true),
        );
    }
    match command {
        Command::Cluster(args) => cluster::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Sweep(args) => sweep::run(args),
        Command::Explore(args) => explore::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Report(args) => report::run(args),
        Command::BenchNode(args) => bench::run_node(args),
        Command::ClusterNode(args) => cluster::run_node(args),
        Command::ClusterJanitor(args) => cluster::run_janitor(args),
    }
}
