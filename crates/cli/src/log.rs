//! A node's log: one line for each record, on standard error.

use std::backtrace::Backtrace;
use std::io::{self, IsTerminal};
use std::process::ExitCode;

use serde::de::{Error, Unexpected};
use serde::{Deserialize, Deserializer};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;
use tracing_subscriber::{Registry, reload};

use crate::Outcome;
use crate::log_queue::LogQueue;

/// The `[log]` table of a node's config.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    #[serde(deserialize_with = "level")]
    pub level: LevelFilter,
    format: Format,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Format {
    Text,
    Json,
}

fn level<'de, D: Deserializer<'de>>(from: D) -> Result<LevelFilter, D::Error> {
    let text = String::deserialize(from)?;
    // The library would take an empty text for `error`, and hide every warning.
    let level = text.parse().ok().filter(|_| !text.is_empty());
    let expected = &"off, error, warn, info, debug or trace";
    level.ok_or_else(|| D::Error::invalid_value(Unexpected::Str(&text), expected))
}

impl Default for Log {
    fn default() -> Self {
        Self { level: LevelFilter::INFO, format: Format::Text }
    }
}

/// Changes the level of the process's log.
pub struct LogLevel(reload::Handle<Targets, Registry>);

impl LogLevel {
    pub fn set(&self, level: LevelFilter) {
        self.0.reload(filter(level)).expect("the process's log is never dropped");
    }
}

/// The libraries log only warnings and errors, because their other lines would bury the node's own.
fn filter(level: LevelFilter) -> Targets {
    Targets::new().with_target("kestrel", level).with_default(level.min(LevelFilter::WARN))
}

impl Log {
    /// Makes this the process's log, runs `node`, and waits for its last lines to be written.
    pub fn around(&self, node: impl FnOnce(LogLevel) -> Outcome) -> Outcome {
        let (queue, level) = self.install();
        let outcome = node(level);
        if !queue.drain() && outcome.is_err() {
            // Printing the error would block for as long as standard error does.
            return Ok(ExitCode::from(2));
        }
        outcome
    }

    fn install(&self) -> (LogQueue, LogLevel) {
        let queue = LogQueue::start(io::stderr());
        let lines = tracing_subscriber::fmt::layer().with_writer(queue.lines.clone());
        let lines = match self.format {
            Format::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            Format::Json => lines.json().flatten_event(true).boxed(),
        };
        let (filter, handle) = reload::Layer::new(filter(self.level));
        tracing_subscriber::registry().with(filter).with(lines).init();
        // The default hook writes to standard error. If that blocked, a thread that had panicked
        // would never end, and the node would hang where it should exit.
        let (log, default_hook) = (queue.clone(), std::panic::take_hook());
        std::panic::set_hook(Box::new(move |panic| {
            if LevelFilter::current() == LevelFilter::OFF {
                return default_hook(panic);
            }
            tracing::error!(backtrace = %Backtrace::capture(), "{panic}");
            log.drain();
        }));
        (queue, LogLevel(handle))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    // Bug 2010.
    #[test]
    fn an_empty_level_is_refused_with_the_names_of_the_levels() {
        let level =
            |text: &str| toml::from_str::<Log>(&format!("level = {text:?}")).map(|it| it.level);
        assert!(level("").unwrap_err().to_string().contains("warn, info, debug"));
        assert_eq!(level("WARN"), Ok(LevelFilter::WARN));
    }
}
