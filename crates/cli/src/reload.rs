//! What a node does on SIGHUP: it reads its files again, and takes the settings that can change while it runs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use kestrel_api::server::{Credentials, Options};
use kestrel_node::{Config, FeedPolicy, Transport, TrustedUpstream, Upstream};
use tokio::signal::unix::Signal;
use tokio::sync::oneshot;
use toml::Value;
use tracing::level_filters::LevelFilter;

use crate::config::{NodeFile, read_text};
use crate::log::LogLevel;

/// The keys that a reload takes. Any other needs a restart.
const RELOADED: [&str; 8] = [
    "upstreams",
    "trusted_upstreams",
    "feed.keys",
    "feed.anyone_up_to",
    "api.token_file",
    "api.tls_certificate_file",
    "api.tls_key_file",
    "log.level",
];

/// What a node's files said when they were read.
pub struct Settings {
    pub api: Options,
    feed: FeedPolicy,
    upstreams: Vec<Upstream>,
    trusted_upstreams: Vec<TrustedUpstream>,
    level: LevelFilter,
    /// The values of the keys that need a restart. For a key that names a file, it is what the file holds.
    fixed: BTreeMap<String, Value>,
}

impl Settings {
    /// Reads the files that `file` names.
    pub fn read(file: &NodeFile) -> Result<(Config, Self)> {
        let (config, api, mut fixed) = (file.node()?, file.api()?, BTreeMap::new());
        config.check()?;
        for (name, value) in file.table.clone() {
            match value {
                Value::Table(table) => {
                    fixed.extend(table.into_iter().map(|(key, it)| (format!("{name}.{key}"), it)))
                }
                value => fixed.extend([(name, value)]),
            }
        }
        fixed.retain(|key, _| !RELOADED.contains(&key.as_str()));
        let spare_key = config.spare_key.as_ref().map(|it| it.public().to_string());
        let contents = [
            ("validator_file", read_text(&file.validator_file)?.into()),
            ("key_file", config.key.public().to_string().into()),
            ("signing_key_file", config.validator_key().to_string().into()),
            ("spare_key_file", spare_key.unwrap_or_default().into()),
        ];
        for (key, content) in contents {
            fixed.entry(key.into()).and_modify(|path| *path = content);
        }
        let (feed, level) = (config.feed.clone(), file.log.level);
        let (upstreams, trusted_upstreams) =
            (config.upstreams.clone(), config.trusted_upstreams.clone());
        Ok((config, Self { api, feed, upstreams, trusted_upstreams, level, fixed }))
    }
}

/// Everything that a reload changes.
pub struct Reloader<'a> {
    pub config: &'a Path,
    pub started_with: &'a Settings,
    pub node: &'a Transport,
    pub credentials: Credentials,
    pub log: LogLevel,
}

impl Reloader<'_> {
    /// Reloads at each of the `hangups`, until the node stops.
    pub async fn run(self, mut hangups: Signal) {
        let reloads = async {
            while hangups.recv().await.is_some() {
                let outcome = self.reload().await.inspect_err(|error| {
                    tracing::error!("the config is refused, and the old settings stay: {error:#}");
                });
                crate::systemd::report_reload(outcome.is_ok());
            }
        };
        tokio::select! {
            () = reloads => {}
            () = self.node.stopped() => {}
        }
    }

    async fn reload(&self) -> Result<()> {
        let new = self.read().await?;
        let follows = new.feed != FeedPolicy::default()
            || new.upstreams.len() + new.trusted_upstreams.len() > 0;
        let ledger = if follows { Some(self.node.ledger()?) } else { self.node.ledger().ok() };
        self.credentials.replace(new.api.token, new.api.tls)?;

        // Nothing fails from here on, unless the node has stopped.
        self.log.set(new.level);
        if let Some(node) = ledger {
            node.set_feed_policy(new.feed).await?;
            node.set_upstreams(new.upstreams, new.trusted_upstreams).await?;
        }
        let (old, new) = (&self.started_with.fixed, &new.fixed);
        for key in BTreeSet::from_iter(old.keys().chain(new.keys())) {
            if old.get(key) != new.get(key) {
                tracing::warn!("`{key}` has changed, and that needs a restart");
            }
        }
        tracing::info!("reloaded the config");
        Ok(())
    }

    /// A disk or a name's lookup may block. That must hold up neither the API, which shares this thread, nor a stop.
    async fn read(&self) -> Result<Settings> {
        let (path, (report, read)) = (self.config.to_owned(), oneshot::channel());
        let work = move || anyhow::Ok(Settings::read(&NodeFile::read(&path)?)?.1);
        std::thread::Builder::new().spawn(move || drop(report.send(work())))?;
        read.await?
    }
}
