//! `kestrel init`.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use kestrel_node::{Config, Node, generate_key, write_key_file};
use kestrel_protocol::{Cluster, Validator, ValidatorFile};
use kestrel_scenario::scenario::Size;
use kestrel_shred::{ClusterId, SecretKey};

use crate::Outcome;
use crate::client::sign::note_new_key;
use crate::launch_note::LaunchNote;

/// Write keys, a validator file, and a config and a data folder for each node of a new cluster on this machine.
#[derive(clap::Args)]
pub struct Args {
    /// The folder to make. It must not exist, or be empty.
    dir: PathBuf,
    /// The number of validators. They all have the same stake.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// The number of members without stake to add. They receive every block, and never lead or relay.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1000))]
    unstaked: u16,
    /// The number of followers to add. The validator file does not list them, and each follows through
    /// up to three of the validators.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=1000))]
    followers: u16,
    /// The first port. Node N uses this port plus N, for UDP and for its API. The ports after those
    /// serve metrics.
    #[arg(long, default_value_t = 7500, value_parser = clap::value_parser!(u16).range(1..=60000))]
    port: u16,
    /// The length of a slot, in milliseconds.
    #[arg(long, default_value_t = 400)]
    slot_ms: u32,
    // `ValidatorFile::lanes` says when to use several. See journal/lanes.md.
    /// How many validators lead each slot at once, each with a chain of its own.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=256))]
    lanes: u64,
    /// How many slots in a row a leader keeps its lane. With 0, node N always has lane N.
    #[arg(long, default_value_t = 1, value_name = "SLOTS")]
    slots_per_leader: u64,
    // `ScheduleKind::Consensus` has the gain, and why it is off. See journal/consensus-slots.md.
    /// Let each node's consensus engine open the slots, in place of the clock.
    #[arg(long)]
    consensus_slots: bool,
    // `Config::signer` has the gain, and why it is off. See journal/keys.md.
    /// Give each validator a transport key, and leave its signing key to `kestrel sign`.
    #[arg(long)]
    remote_signers: bool,
    // `Validator::books_slots` has the gain, and why it is off. See journal/bookings.md.
    /// Have each validator sign only the slots that the others have booked for it. A spare needs this.
    #[arg(long)]
    book_slots: bool,
    // `NodeFile::ledger` has the gain, and why it is off. See journal/transport.md.
    /// Run each node as a transport only, with no data folder. It delivers blocks from memory, and carries votes.
    #[arg(long, conflicts_with = "followers")]
    no_ledger: bool,
    /// The size of the largest block that the cluster allows, such as 8MB, 512KiB or 250000.
    #[arg(long, visible_alias = "block-size", default_value = "8MB", value_name = "SIZE")]
    max_block_bytes: Size,
    /// The last slot of this validator set. Without one the set is fixed, and the nodes take no epochs.
    #[arg(long, value_name = "SLOT")]
    last_slot: Option<u64>,
}

const STAKE: u64 = 1000;
const UPSTREAMS: u16 = 3;

/// One node's secrets.
struct Keys {
    /// The key that the node holds.
    own: SecretKey,
    /// The signing key, if that is another.
    signing: Option<SecretKey>,
}

pub fn run(args: Args) -> Outcome {
    let dir = args.dir.display();
    let used = fs::read_dir(&args.dir).is_ok_and(|mut entries| entries.next().is_some());
    ensure!(!used, "{dir} is not empty, and keys are never overwritten");
    let keys = Vec::from_iter((0..args.count()).map(|node| Keys {
        own: generate_key(),
        signing: (args.remote_signers && node < args.nodes).then(generate_key),
    }));
    let validators = args.validator_file(&keys)?;
    args.write(&keys, &validators).with_context(|| format!("cannot write {dir}"))?;

    let last = args.count() - 1;
    let config = |node| format!("--config {}", args.folder(node).join("node.toml").display());
    let rest = if args.no_ledger { " and config" } else { ", config and data folder" };
    confirm!("Wrote {dir}/validators.toml, and a key, token{rest} for each node.");
    confirm!("\nStart the nodes:\n");
    for node in 0..=last {
        let log = args.folder(node).join("log");
        confirm!("    kestrel node {} 2>{} &", config(node), log.display());
    }
    if args.remote_signers {
        confirm!("\nStart their signers, each of which may be on another machine:\n");
        for node in 0..args.nodes {
            let [key, log] = ["signing.key", "signer.log"].map(|it| args.folder(node).join(it));
            let (key, log, cluster) = (key.display(), log.display(), validators.cluster);
            let lanes =
                if args.lanes > 1 { format!(" --lanes {}", args.lanes) } else { String::new() };
            confirm!(
                "    kestrel sign {key} --cluster {cluster}{lanes} {} 2>{log} &",
                config(node)
            );
        }
    }
    if args.consensus_slots {
        confirm!(
            "\nThen have your engine call OpenSlot at each node, as docs/consensus-slots.md shows."
        );
        return Ok(ExitCode::SUCCESS);
    }
    if !args.no_ledger {
        confirm!("\nTell each node that no block is final yet:\n");
        for node in 0..=last {
            confirm!("    kestrel set-root {} --none --wait 60", config(node));
        }
    }
    confirm!("\nThen publish a file at one, and see it arrive at another:\n");
    confirm!("    kestrel status {} --wait 60", config(0));
    if args.no_ledger {
        let publish = format!("kestrel publish {} {dir}/validators.toml", config(0));
        confirm!("    kestrel status {} --wait 60", config(last));
        confirm!("    kestrel get {} $({publish})", config(last));
        confirm!("\nA node that restarts needs `kestrel allow-signing` before it leads.");
        return Ok(ExitCode::SUCCESS);
    }
    confirm!("    kestrel publish {} {dir}/validators.toml", config(0));
    confirm!("    kestrel watch {} --from 0 --blocks 1 --quiet", config(last));
    confirm!(
        "\nA node that restarts needs `kestrel set-root` again, with the last final block or --none,\n\
         and `kestrel allow-signing` before it leads."
    );
    Ok(ExitCode::SUCCESS)
}

impl Args {
    fn members(&self) -> u16 {
        self.nodes + self.unstaked
    }

    fn count(&self) -> u16 {
        self.members() + self.followers
    }

    fn folder(&self, node: u16) -> PathBuf {
        self.dir.join(format!("node-{node}"))
    }

    fn address(&self, offset: u16) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.port + offset).into()
    }

    fn validator_file(&self, keys: &[Keys]) -> Result<ValidatorFile> {
        let validators =
            (0..self.members()).zip(keys).map(|(node, Keys { own, signing })| Validator {
                key: signing.as_ref().unwrap_or(own).public(),
                transport_key: signing.is_some().then(|| own.public()),
                stake: if node < self.nodes { STAKE } else { 0 },
                address: self.address(node),
                link_mbit: 0,
                books_slots: self.book_slots && node < self.nodes,
            });
        let genesis = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let mut file =
            ValidatorFile::new(ClusterId(generate_key().public().0), genesis, validators.collect());
        file.slot_ms = self.slot_ms;
        (file.lanes, file.slots_per_leader) = (self.lanes.try_into()?, self.slots_per_leader);
        file.last_slot = self.last_slot.map(kestrel_shred::Slot);
        if self.consensus_slots {
            file.schedule = kestrel_node::ScheduleKind::Consensus;
        }
        file.max_block_bytes = self.max_block_bytes.0.try_into()?;
        Cluster::new(file.clone())?;
        Ok(file)
    }

    fn write(&self, keys: &[Keys], validators: &ValidatorFile) -> Result<()> {
        fs::create_dir_all(&self.dir)?;
        let validator_file = self.dir.join("validators.toml");
        fs::write(&validator_file, toml::to_string(validators)?)?;
        let cluster = Cluster::new(validators.clone())?;
        for (node, keys) in (0..).zip(keys) {
            let (api, metrics) = (self.address(node), self.address(self.count() + node));
            let (folder, validator) =
                (self.folder(node), keys.signing.as_ref().unwrap_or(&keys.own));
            let ledger = match self.no_ledger {
                // Under consensus a keeper needs a file (B5), and a transport makes no directory unasked.
                true if self.book_slots && self.consensus_slots => {
                    "ledger = false\nterms_dir = \"terms\""
                }
                true => "ledger = false",
                false => r#"data_dir = "data""#,
            };
            write_node(
                &folder,
                keys,
                &format!("{ledger}\n{}", self.following(node)),
                api,
                metrics,
            )?;
            if !self.no_ledger {
                Node::format(&Config::new(cluster.clone(), keys.own.clone(), folder.join("data")))?;
            }
            LaunchNote::beside(&folder.join("node.key"), validator.public(), cluster.id())
                .write()?;
        }
        Ok(())
    }

    /// The lines of a node's config that say whom it follows, or whom it feeds.
    fn following(&self, node: u16) -> String {
        if node >= self.members() {
            let validators = (node..).take(UPSTREAMS.min(self.nodes).into());
            let upstreams =
                Vec::from_iter(validators.map(|it| self.address(it % self.nodes).to_string()));
            format!("bind = \"{}\"\nupstreams = {upstreams:?}\n", self.address(node))
        } else if node < self.nodes && self.followers > 0 {
            format!("\n[feed]\nanyone_up_to = {}\n", self.followers)
        } else {
            String::new()
        }
    }
}

fn write_node(
    folder: &Path,
    keys: &Keys,
    role: &str,
    api: SocketAddr,
    metrics: SocketAddr,
) -> Result<()> {
    fs::create_dir(folder)?;
    write_key_file(&folder.join("node.key"), &keys.own)?;
    let mut signer = String::new();
    if let Some(key) = &keys.signing {
        write_key_file(&folder.join("signing.key"), key)?;
        note_new_key(&folder.join("signing.key"), key.public())?;
        signer = format!("remote_signer = \"{}\"\n", key.public());
    }
    // A token is written like a key, because it has the same needs: 32 random bytes as text, in a
    // file that only its owner can read.
    write_key_file(&folder.join("api.token"), &generate_key())?;
    let config = format!(
        r#"# Paths are relative to this file. docs/operations.md lists every key.
key_file = "node.key"
{signer}validator_file = "../validators.toml"
{role}
[api]
listen = ["{api}"]
token_file = "api.token"

[metrics]
listen = "{metrics}"
"#
    );
    Ok(fs::write(folder.join("node.toml"), config)?)
}
