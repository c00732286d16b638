//! Measures Agave's published crates. It reads a [`Work`] as a line of JSON, and answers likewise.
//!
//!     peer-agave stages FOLDER               each job by itself
//!     peer-agave relay FOLDER default|lean   the relay pipeline, in a child process

mod cast;
mod generator;
mod leader;
mod node;
mod stages;

use std::io::{BufRead, Write, stdin, stdout};
use std::path::Path;

use anyhow::{Context, Result, bail};
use peer_work::Work;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let work = || hear::<Work>(stdin().lock());
    match Vec::from_iter(args.iter().map(String::as_str))[..] {
        ["stages", folder] => say(stdout(), stages::measure(&work()?, Path::new(folder))?),
        ["relay", folder, pools] => say(stdout(), generator::measure(&work()?, folder, pools)?),
        ["node", folder, pools] => node::run(Path::new(folder), pools.parse()?),
        _ => bail!("usage: peer-agave stages FOLDER | peer-agave relay FOLDER default|lean"),
    }
}

fn say(mut to: impl Write, message: impl Serialize) -> Result<()> {
    Ok(writeln!(to, "{}", serde_json::to_string(&message)?)?)
}

fn hear<T: DeserializeOwned>(from: impl BufRead) -> Result<T> {
    Ok(serde_json::from_str(&from.lines().next().context("the other process has gone")??)?)
}
