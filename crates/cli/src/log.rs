//! A node's log: one line for each record, on standard error.

use std::io::{self, IsTerminal};

use serde::{Deserialize, Deserializer};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// The `[log]` table of a node's config.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    #[serde(deserialize_with = "level")]
    level: LevelFilter,
    format: Format,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Format {
    Text,
    Json,
}

fn level<'de, D: Deserializer<'de>>(from: D) -> Result<LevelFilter, D::Error> {
    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
}

impl Default for Log {
    fn default() -> Self {
        Self { level: LevelFilter::INFO, format: Format::Text }
    }
}

impl Log {
    /// Makes this the process's log.
    pub fn install(&self) {
        let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr);
        let lines = match self.format {
            Format::Text => lines.with_ansi(io::stderr().is_terminal()).boxed(),
            Format::Json => lines.json().flatten_event(true).boxed(),
        };
        // Below warnings, the libraries would bury the node's own lines.
        let libraries = self.level.min(LevelFilter::WARN);
        let filter = Targets::new().with_target("kestrel", self.level).with_default(libraries);
        tracing_subscriber::registry().with(lines).with(filter).init();
    }
}
