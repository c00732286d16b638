//! The subcommands that call a running node, and the code that they share for finding the node and
//! naming a block.

mod add_epoch;
mod allow_signing;
mod expect_slot;
mod export;
mod fill;
mod first_wave;
mod forget;
mod forks;
mod get;
mod messages;
mod peers;
mod proofs;
mod publish;
mod set_root;
pub mod sign;
mod status;
mod take_over;
mod top;
mod votes;
mod watch;

use std::ffi::OsStr;
use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;
use std::{env, fmt};

use anyhow::{Context, Result};
use kestrel_api::{Address, Client, Status, Target};
use kestrel_shred::{BlockId, BlockRef, Lane, Lanes, Slot};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout_at};

use crate::Outcome;
use crate::config::{NodeFile, read, read_token};

#[derive(clap::Subcommand)]
pub enum Command {
    Status(status::Args),
    Peers(peers::Args),
    Top(top::Args),
    AllowSigning(allow_signing::Args),
    ExpectSlot(expect_slot::Args),
    Publish(publish::Args),
    Watch(watch::Args),
    Get(get::Args),
    Export(export::Args),
    Forks(forks::Args),
    SetRoot(set_root::Args),
    Fill(fill::Args),
    Forget(forget::Args),
    AddEpoch(add_epoch::Args),
    Proofs(proofs::Args),
    SendVote(votes::SendArgs),
    Votes(votes::ReadArgs),
    Send(messages::SendArgs),
    Ask(messages::AskArgs),
    Listen(messages::ListenArgs),
    Sign(sign::Args),
    TakeOver(take_over::Args),
}

pub async fn run(command: Command) -> Outcome {
    match command {
        Command::Status(args) => status::run(args).await,
        Command::Peers(args) => peers::run(args).await,
        Command::Top(args) => top::run(args).await,
        Command::AllowSigning(args) => allow_signing::run(args).await,
        Command::ExpectSlot(args) => expect_slot::run(args).await,
        Command::Publish(args) => publish::run(args).await,
        Command::Watch(args) => watch::run(args).await,
        Command::Get(args) => get::run(args).await,
        Command::Export(args) => export::run(args).await,
        Command::Forks(args) => forks::run(args).await,
        Command::SetRoot(args) => set_root::run(args).await,
        Command::Fill(args) => fill::run(args).await,
        Command::Forget(args) => forget::run(args).await,
        Command::AddEpoch(args) => add_epoch::run(args).await,
        Command::Proofs(args) => proofs::run(args).await,
        Command::SendVote(args) => votes::send(args).await,
        Command::Votes(args) => votes::read(args).await,
        Command::Send(args) => messages::send(args).await,
        Command::Ask(args) => messages::ask(args).await,
        Command::Listen(args) => messages::listen(args).await,
        Command::Sign(args) => sign::run(args).await,
        Command::TakeOver(args) => take_over::run(args).await,
    }
}

/// Which node to call.
#[derive(clap::Args)]
#[command(next_help_heading = "Which node")]
struct Connection {
    /// Take the address and the token from this node's config, and none from the environment
    /// [env: KESTREL_CONFIG].
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// HOST:PORT or unix:PATH. It overrides a config [env: KESTREL_API] [default: 127.0.0.1:7500].
    #[arg(long, value_name = "ADDRESS")]
    api: Option<String>,
    /// The file with the node's token. Over TCP, calls that change the node need it
    /// [env: KESTREL_TOKEN_FILE].
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Use TLS, and trust this PEM certificate [env: KESTREL_CA_FILE].
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

impl Connection {
    /// The flag, or else its variable. Beside `--config`, a variable may be meant for another node.
    fn setting(&self, flag: &Option<impl AsRef<OsStr>>, variable: &str) -> Option<PathBuf> {
        let inherited = || env::var_os(variable).filter(|_| self.config.is_none());
        flag.as_ref().map(PathBuf::from).or_else(|| inherited().map(PathBuf::from))
    }

    async fn open(&self) -> Result<Client> {
        let config = self.setting(&self.config, "KESTREL_CONFIG");
        let address = self.setting(&self.api, "KESTREL_API");
        let config =
            config.filter(|_| address.is_none()).map(|it| NodeFile::read(&it)).transpose()?;
        let mut target = match (address, &config) {
            (Some(address), _) => Target::new(address.display()),
            (None, Some(config)) => target(config)?,
            (None, None) => Target::new(Address::default()),
        };
        if let Some(file) = self.setting(&self.token_file, "KESTREL_TOKEN_FILE") {
            target.token = Some(read_token(&file)?);
        }
        if let Some(file) = self.setting(&self.ca_file, "KESTREL_CA_FILE") {
            target.authority = Some(read(&file)?);
        }
        let client = Client::connect(&target).await.context(NotConnected)?;
        // If the node gives no status, the command's own call will say why.
        if let Some(config) = config
            && let Ok(status) = client.status().await
        {
            let advice = || {
                format!(
                    "the node at {} is not this config's; to call it anyway, use --api",
                    target.address
                )
            };
            config.check_own(&status).with_context(advice)?;
        }
        Ok(client)
    }
}

/// Which node to call, and about which lane. A command that acts on all lanes must not take this.
#[derive(clap::Args)]
struct LaneConnection {
    #[command(flatten)]
    connection: Connection,
    /// The lane, if the cluster has several. A block that is named by its slot needs one.
    #[arg(long, value_name = "LANE", help_heading = "Which node")]
    lane: Option<u8>,
}

impl LaneConnection {
    async fn open(&self) -> Result<Client> {
        Ok(narrowed(self.connection.open().await?, self.lane))
    }
}

fn narrowed(client: Client, lane: Option<u8>) -> Client {
    lane.map(|lane| client.lane(Lane(lane))).unwrap_or(client)
}

/// When a command's `--wait` ends, if it has one.
#[derive(Clone, Copy)]
struct Deadline(Option<Instant>);

impl Deadline {
    /// What a call is given however little of the wait is left.
    const LEAST_PATIENCE: Duration = Duration::from_secs(5);

    fn after(seconds: Option<u32>) -> Self {
        Self(seconds.map(|seconds| Instant::now() + Duration::from_secs(seconds.into())))
    }

    fn has_time_left(self) -> bool {
        self.0.is_some_and(|end| Instant::now() < end)
    }

    /// Makes a call, and gives it up if the node is paused or stuck beyond the wait.
    async fn call<T, E: From<Status>>(
        self,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let Some(end) = self.0 else { return call.await };
        let answer = timeout_at(end.max(Instant::now() + Self::LEAST_PATIENCE), call).await;
        let why = "the node does not answer, although it may yet act on the call";
        answer.map_err(|elapsed| no_answer(why, elapsed))?
    }
}

/// A [`Status`] whose source shows that it is no node's answer.
fn no_answer(why: &str, elapsed: Elapsed) -> Status {
    let mut status = Status::deadline_exceeded(why);
    status.set_source(std::sync::Arc::new(elapsed));
    status
}

/// Marks a [`Status`] that is no node's answer, because the address is malformed or leads to none.
#[derive(Debug)]
pub struct NotConnected;

impl fmt::Display for NotConnected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("cannot connect")
    }
}

/// The source of a [`Status`] for a name whose id is of this other slot. Only the node's lanes show that.
#[derive(Debug)]
pub struct OtherSlot(Slot);

impl fmt::Display for OtherSlot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the id is of another slot, {}", self.0)
    }
}

impl std::error::Error for OtherSlot {}

/// How to reach the node that `file` configures, from its own machine.
pub fn target(file: &NodeFile) -> Result<Target> {
    let api = &file.api;
    let socket = api.listen.iter().find(|address| matches!(address, Address::Unix(_)));
    let mut address = socket.or(api.listen.first()).context("[api] listens nowhere")?.clone();
    if let Address::Tcp(address) = &mut address
        && address.ip().is_unspecified()
    {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    Ok(Target {
        address: address.to_string(),
        // Someone who may not read the token can still make the calls that need none.
        token: api.token_file.as_deref().and_then(|file| read_token(file).ok()),
        authority: api.tls_certificate_file.as_deref().map(read).transpose()?,
    })
}

/// A block as the user names it.
#[derive(Clone)]
enum BlockName {
    /// `latest`, which is the node's tip.
    Latest,
    /// A whole `ID`.
    Id(BlockId),
    /// `SLOT`, or `SLOT/ID` with enough of the id to tell the slot's versions apart.
    InSlot { slot: Slot, id: String },
}

impl FromStr for BlockName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "latest" {
            return Ok(Self::Latest);
        }
        if let Ok(id) = text.parse::<BlockId>() {
            return Ok(Self::Id(id));
        }
        let (slot, id) = text.split_once('/').unwrap_or((text, ""));
        let is_id = id.len() <= 64 && id.bytes().all(|byte| byte.is_ascii_hexdigit());
        let slot =
            slot.parse().ok().filter(|_| is_id).ok_or("expected SLOT, ID, SLOT/ID or latest")?;

        Ok(Self::InSlot { slot: Slot(slot), id: id.to_ascii_lowercase() })
    }
}

impl BlockName {
    /// Finds the block that this name refers to. Unless the whole id was given, the node must hold
    /// the block.
    async fn find(&self, client: &Client) -> Result<BlockRef, Status> {
        let (slot, id) = match self {
            Self::InSlot { slot, id } => (slot, id),
            Self::Id(id) => return Ok(client.status().await?.lane_count().block(*id)),
            Self::Latest => {
                let status = client.status().await?;
                return status.tip.ok_or_else(|| Status::not_found("the node holds no block yet"));
            }
        };
        if let Ok(id) = id.parse() {
            let block = client.status().await?.lane_count().block(id);
            let why = || Status::from_error(OtherSlot(block.slot).into());
            return Some(block).filter(|block| block.slot == *slot).ok_or_else(why);
        }
        let fits = |block: &BlockRef| block.slot == *slot && block.id.to_string().starts_with(id);
        let forks = client.forks().await?.blocks.into_iter().map(|(info, _)| info.block);
        if let [only] = Vec::from_iter(forks.filter(fits))[..] {
            return Ok(only);
        }
        let block = Some(client.block(*slot, None).await?.info.block).filter(fits);
        block.ok_or_else(|| Status::not_found(format!("the node holds no block {slot}/{id}")))
    }
}

/// Reads a file, or standard input for `-`.
fn read_input(file: &Path) -> Result<Vec<u8>> {
    if file != "-" {
        return read(file);
    }
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Formats a block with its whole id, in the form that every subcommand accepts.
fn in_full(block: BlockRef) -> String {
    format!("{}/{}", block.slot, block.id)
}

fn or_genesis(block: Option<BlockRef>) -> String {
    block.map_or("genesis".into(), |block| block.to_string())
}

/// Words to follow a slot or a block, which name its lane if there are several.
pub fn in_lane(lanes: Lanes, lane: Option<Lane>) -> String {
    lane.filter(|_| !lanes.is_one()).map_or(String::new(), |lane| format!(" in lane {lane}"))
}
