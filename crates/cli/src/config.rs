//! A node's config file. Its paths are relative to the file, and an unknown key is an error.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kestrel_api::client::NodeStatus;
use kestrel_api::server::{Options, RemoteSigner, ServeError, Tls};
use kestrel_api::{Address, BadToken, Token};
use kestrel_node::{
    BlockId, Cluster, ClusterId, Config, EpochSpec, FeedPolicy, FileProblem, History, Lanes,
    PublicKey, Signer, Slot, StartCut, TrustedUpstream, Upstream, read_key_file,
    read_validator_file, resolve_address,
};
use kestrel_protocol::Size;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use zeroize::Zeroizing;

use crate::log::Log;

/// One operator's choices for one node. The settings that all nodes must agree on are in the
/// validator file.
///
/// Where a switch is off by default, its field in [`Config`] or in the API's `Options` says what it
/// gains, why it is off and when to turn it on.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    /// The transport key, which is also the signing key unless one of the next two is set.
    pub key_file: PathBuf,
    pub signing_key_file: Option<PathBuf>,
    /// The validator's public key, if a client of the API holds its secret.
    #[serde(default, deserialize_with = "remote_signer")]
    remote_signer: Option<RemoteSigner>,
    /// A key of this host's own, which makes the node a hot spare.
    pub spare_key_file: Option<PathBuf>,
    terms_dir: Option<PathBuf>,
    pub validator_file: PathBuf,
    /// `false` runs the transport alone. That spares a team with its own store a second copy of each block, and the wait
    /// for its sync. It must be said, so that a config which has lost its `data_dir` is refused. See journal/transport.md.
    ledger: Option<bool>,
    pub data_dir: Option<PathBuf>,
    #[serde(default, rename = "mount_file", deserialize_with = "refuse_mount_file")]
    _mount_file: (),
    #[serde(default, deserialize_with = "host_and_port")]
    bind: Option<SocketAddr>,
    #[serde(default, deserialize_with = "host_and_port")]
    public_address: Option<SocketAddr>,
    #[serde(default)]
    upstreams: Vec<Upstream>,
    #[serde(default)]
    trusted_upstreams: Vec<TrustedUpstream>,
    public_ip: Option<IpAddr>,
    #[serde(default)]
    link_mbit: u32,
    max_root_age_ms: Option<u64>,
    #[serde(default, deserialize_with = "Size::as_usize")]
    socket_buffer_bytes: Option<usize>,
    offloads: Option<bool>,
    #[serde(default, deserialize_with = "Size::as_usize")]
    max_datagram_bytes: Option<usize>,
    turn_us: Option<u64>,
    pub shards: Option<usize>,
    /// Shards have replaced these threads. The keys are still accepted, so that an older config loads.
    #[serde(rename = "max_worker_threads")]
    _max_worker_threads: Option<usize>,
    #[serde(rename = "max_send_threads")]
    _max_send_threads: Option<usize>,
    #[serde(rename = "flood_filter_threads")]
    _flood_filter_threads: Option<usize>,
    scrub_bytes_per_second: Option<Size>,
    #[serde(default, deserialize_with = "Size::as_usize")]
    cache_bytes: Option<usize>,
    #[serde(default, deserialize_with = "Size::as_usize")]
    memory_bytes: Option<usize>,
    #[serde(default)]
    feed: FeedPolicy,
    start: Option<StartTable>,
    history: Option<HistoryTable>,
    #[serde(default)]
    allow_forgetting: bool,
    #[serde(default)]
    await_start: bool,
    #[serde(default)]
    pub api: Api,
    metrics: Option<Metrics>,
    #[serde(default)]
    pub log: Log,
    /// All of the above, as it was written.
    #[serde(skip)]
    pub table: toml::Table,
}

fn remote_signer<'de, D: Deserializer<'de>>(key: D) -> Result<Option<RemoteSigner>, D::Error> {
    PublicKey::deserialize(key).map(|key| Some(RemoteSigner::new(key)))
}

fn host_and_port<'de, D: Deserializer<'de>, T: From<SocketAddr>>(text: D) -> Result<T, D::Error> {
    resolve_address(&String::deserialize(text)?).map(T::from).map_err(serde::de::Error::custom)
}

fn refuse_mount_file<'de, D: Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(serde::de::Error::custom(
        "mount_file has been removed: delete this line and the file that it names. The data folder \
         stays as it is, and a new one is now made by `kestrel format`",
    ))
}

/// The `[start]` table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StartTable {
    /// `ID` or `SLOT/ID`, with the whole id.
    block: Option<String>,
    /// The same for each lane, or `none`.
    cut: Option<Vec<String>>,
    epoch_file: Option<PathBuf>,
    fill_from_slot: Option<Slot>,
}

impl StartTable {
    fn read(&self, lanes: Lanes) -> Result<StartCut> {
        let cut = match (&self.block, &self.cut) {
            (Some(block), None) if lanes.is_one() => vec![Some(read_block(block, lanes)?)],
            (None, Some(cut)) if cut.len() == lanes.count() => {
                let tip = |it: &String| (it != "none").then(|| read_block(it, lanes)).transpose();
                cut.iter().map(tip).collect::<Result<_>>().context("cut")?
            }
            _ if lanes.is_one() => bail!("give `block`, and no `cut`"),
            _ => bail!(
                "the cluster has {lanes} lanes, so give no `block`, and a `cut` with a block or \"none\" for each lane"
            ),
        };
        let epoch = self.epoch_file.as_deref().map(read_toml).transpose()?;
        Ok(StartCut { cut, epoch, fill_from: self.fill_from_slot })
    }
}

fn read_block(name: &str, lanes: Lanes) -> Result<BlockId> {
    let (slot, id) = name.split_once('/').unzip();
    let id = id.unwrap_or(name).parse::<BlockId>().ok();
    let block =
        lanes.block(id.context("block must be ID or SLOT/ID, with all 64 digits of the id")?);
    ensure!(
        slot.is_none_or(|slot| slot.parse() == Ok(block.slot.0)),
        "block's id is of slot {}",
        block.slot
    );
    Ok(block.id)
}

/// The `[history]` table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HistoryTable {
    /// A folder, or `s3://BUCKET/PREFIX`.
    archive: String,
    local_limit_bytes: Size,
}

/// The `[api]` table.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Api {
    pub listen: Vec<Address>,
    pub token_file: Option<PathBuf>,
    pub tls_certificate_file: Option<PathBuf>,
    pub tls_key_file: Option<PathBuf>,
}

impl Default for Api {
    fn default() -> Self {
        let listen = vec![Address::default()];
        Self { listen, token_file: None, tls_certificate_file: None, tls_key_file: None }
    }
}

/// The `[metrics]` table.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Metrics {
    #[serde(deserialize_with = "host_and_port")]
    listen: SocketAddr,
}

impl NodeFile {
    /// Reads the config file, but none of the files that it names.
    pub fn read(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        let mut file: Self = parse_toml(&text, path)?;
        file.table = text.parse()?;
        let Api { listen, token_file, tls_certificate_file, tls_key_file } = &mut file.api;
        let sockets = listen.iter_mut().filter_map(|address| match address {
            Address::Unix(path) => Some(path),
            _ => None,
        });
        let required = [&mut file.key_file, &mut file.validator_file];
        let optional = [
            &mut file.data_dir,
            &mut file.signing_key_file,
            &mut file.spare_key_file,
            &mut file.terms_dir,
            token_file,
            tls_certificate_file,
            tls_key_file,
        ];
        let optional = optional.into_iter().flatten();
        let epoch_file = file.start.as_mut().and_then(|start| start.epoch_file.as_mut());
        for relative in sockets.chain(required).chain(optional).chain(epoch_file) {
            *relative = beside(path, relative)?;
        }
        if let Some(history) = file.history.as_mut().filter(|it| !it.archive.contains("://")) {
            let folder = beside(path, history.archive.as_ref())?;
            history.archive = folder.to_str().context("the archive's path is not UTF-8")?.into();
        }
        Ok(file)
    }

    /// The file of the key that signs blocks, unless a remote signer has it.
    pub fn own_signing_key_file(&self) -> Option<&Path> {
        let file = self.signing_key_file.as_ref().unwrap_or(&self.key_file);
        self.remote_signer.is_none().then_some(file)
    }

    /// Fails if `status` is another node's, which has the API's address. A file that cannot be read is not compared.
    pub fn check_own(&self, status: &NodeStatus) -> Result<()> {
        /// The whole file would have its host names looked up.
        #[derive(Deserialize)]
        struct Head {
            cluster: ClusterId,
        }
        if let Ok(Head { cluster }) = read_toml(&self.validator_file) {
            ensure!(cluster == status.cluster, "it is of another cluster, {}", status.cluster);
        }
        let held = || Some(read_key_file(self.own_signing_key_file()?).ok()?.public());
        let key = self.remote_signer.as_ref().map(Signer::public_key).or_else(held);
        ensure!(key.is_none_or(|it| it == status.key), "it has another key, {}", status.key);
        Ok(())
    }

    /// Reads the keys and the validator file.
    pub fn node(&self) -> Result<Config> {
        let cluster = read_validator_file(&self.validator_file).context("validator_file")?;
        let key = read_key_file(&self.key_file).context("key_file")?;
        let mut config = match (self.ledger.unwrap_or(true), &self.data_dir) {
            (true, Some(folder)) => Config::new(cluster, key, folder),
            (true, None) => {
                bail!("give data_dir, or say `ledger = false` to run the transport alone")
            }
            (false, None) => Config::without_ledger(cluster, key),
            (false, Some(_)) => {
                bail!("with `ledger = false` nothing is stored, so remove data_dir")
            }
        };
        config.signer = match (&self.signing_key_file, &self.remote_signer) {
            (None, None) => None,
            (Some(file), None) => Some(Arc::new(read_key_file(file).context("signing_key_file")?)),
            (None, Some(remote)) => Some(Arc::new(remote.clone())),
            (Some(_), Some(_)) => bail!("give signing_key_file or remote_signer, and not both"),
        };
        let spare_key = self.spare_key_file.as_deref().map(read_key_file);
        config.spare_key = spare_key.transpose().context("spare_key_file")?;
        config.terms_dir = self.terms_dir();
        (config.bind, config.public_ip) = (self.bind, self.public_ip);
        config.public_address = self.public_address;
        (config.upstreams, config.feed) = (self.upstreams.clone(), self.feed.clone());
        config.trusted_upstreams = self.trusted_upstreams.clone();
        config.link_mbit = self.link_mbit;
        config.allow_forgetting = self.allow_forgetting;
        config.await_start = self.await_start;
        config.max_root_age = self.max_root_age_ms.map(Duration::from_millis);
        config.socket_buffer_bytes = self.socket_buffer_bytes.unwrap_or(config.socket_buffer_bytes);
        config.offloads = self.offloads.unwrap_or(config.offloads);
        config.max_datagram_bytes = self.max_datagram_bytes.unwrap_or(config.max_datagram_bytes);
        if let Some(beat) = self.turn_us.map(Duration::from_micros) {
            (config.least_turn, config.turn) = (beat, beat);
        }
        let width =
            |it| kestrel_protocol::Width::new(it).context("`shards` must be 1, 2, 4, 8 or 16");
        config.shards = self.shards.map(width).transpose()?;
        config.memory_bytes = self.memory_bytes.unwrap_or(config.memory_bytes);
        config.cache_bytes = self.cache_bytes.unwrap_or(config.cache_bytes);
        config.scrub_bytes_per_second =
            self.scrub_bytes_per_second.map_or(config.scrub_bytes_per_second, |size| size.0);
        let start = self.start.as_ref().map(|start| start.read(config.cluster.lanes()));
        config.start_cut = start.transpose().context("[start]")?;
        if let Some(HistoryTable { archive, local_limit_bytes }) = &self.history {
            let archive = kestrel_archive::open(archive).context("[history] archive")?;
            config.history = Some(History { archive, local_limit_bytes: local_limit_bytes.0 });
        }
        Ok(config)
    }

    fn terms_dir(&self) -> Option<PathBuf> {
        let may_exist = |dir: &PathBuf| dir.try_exists().unwrap_or(true);
        let dir =
            self.spare_key_file.as_ref().unwrap_or(&self.key_file).with_added_extension("terms");
        // A transport makes no directory unasked.
        self.terms_dir.clone().or(Some(dir).filter(|it| self.data_dir.is_some() || may_exist(it)))
    }

    /// Reads the token and the TLS identity, and refuses an API that would expose the node.
    pub fn api(&self) -> Result<Options> {
        let tls = match (&self.api.tls_certificate_file, &self.api.tls_key_file) {
            (Some(certificate), Some(key)) => Some(Tls::from_pem(
                &read(certificate).context("tls_certificate_file")?,
                &read_secret(key).context("tls_key_file")?,
            )),
            (None, None) => None,
            _ => bail!("[api] needs both tls_certificate_file and tls_key_file, or neither"),
        };
        let token = self.api.token_file.as_deref().map(read_token);
        let options = Options {
            listen: self.api.listen.clone(),
            token: token.transpose().context("token_file")?,
            tls,
            signer: self.remote_signer.clone(),
            metrics: self.metrics.as_ref().map(|metrics| metrics.listen),
        };
        match options.check() {
            exposed @ Err(ServeError::Exposed(_)) => {
                exposed.context("[api] needs token_file, tls_certificate_file and tls_key_file")?
            }
            other => other.context("[api]")?,
        }
        Ok(options)
    }
}

/// Where a path in the config file at `config` leads.
fn beside(config: &Path, path: &Path) -> Result<PathBuf> {
    let text = path.to_string_lossy();
    ensure!(
        !text.is_empty(),
        "{}: a path is empty; fill it in, or remove its key",
        config.display()
    );
    ensure!(
        !(text.starts_with(['~', '$']) || text.contains("/$")),
        "{}: no shell reads this file, so the `~` or `$` in \"{text}\" would be taken as a name; \
         write the whole path",
        config.display()
    );
    Ok(config.parent().unwrap_or(config).join(path))
}

/// Reads a file, and names it in any error.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| path.display().to_string())
}

fn read_secret(path: &Path) -> Result<Zeroizing<Vec<u8>>> {
    read(path).map(Zeroizing::new)
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(&read_text(path)?, path)
}

fn parse_toml<T: DeserializeOwned>(text: &str, path: &Path) -> Result<T> {
    let parsed = toml::from_str(text).map_err(|error| FileProblem::of_toml(text, error));
    parsed.with_context(|| path.display().to_string())
}

pub fn read_text(path: &Path) -> Result<String> {
    let text = String::from_utf8(read(path)?).or(Err(FileProblem::NotUtf8));
    text.with_context(|| path.display().to_string())
}

pub fn read_token(path: &Path) -> Result<Token> {
    let bytes = read_secret(path)?;
    let token = str::from_utf8(&bytes).or(Err(BadToken)).and_then(str::parse);
    token.with_context(|| path.display().to_string())
}

/// `cluster` with the epochs in these files, which may be given in any order.
pub fn with_epochs(cluster: Cluster, files: &[PathBuf]) -> Result<Cluster> {
    let epochs = files.iter().map(|path| Ok((read_toml::<EpochSpec>(path)?, path)));
    let mut epochs = epochs.collect::<Result<Vec<_>>>()?;
    epochs.sort_by_key(|(spec, _)| spec.first_slot);
    epochs.into_iter().try_fold(cluster, |cluster, (spec, path)| {
        cluster.with_epoch(spec).with_context(|| path.display().to_string())
    })
}
