//! The first part of starting a node: opening its store, and making its protocol from what is there.

use std::sync::Arc;

use kestrel_protocol::{
    BadCluster, EpochSpec, FeedPolicy, Identity, Protocol, Time, TreeCompute, Uncached, WallOffset,
};
use kestrel_shred::{BlockRef, ClusterId, Lanes, PublicKey, Slot};
use kestrel_store::{Reader, Store};

use crate::client::epoch_check::EpochCheck;
use crate::client::numbering::blocks_of;
use crate::config::{Config, Start, StartCut};
use crate::error::{Error, StartError};
use crate::files::sync_file_system;
use crate::takeover::{HostKeys, Tenure};

/// A node that has no socket or threads yet.
pub(crate) struct Opened {
    pub(crate) store: Store,
    pub(crate) protocol: Protocol,
    pub(crate) tenure: Tenure,
}

/// Opens the node that `config` describes, as the validator `key`. `read_clock` gives the monotonic
/// time and the wall clock's offset, and is called after the slow work.
pub(crate) fn open(
    config: &Config,
    key: PublicKey,
    seed: u64,
    compute: Arc<dyn TreeCompute>,
    read_clock: impl FnOnce() -> (Time, WallOffset),
) -> Result<Opened, StartError> {
    config.check()?;
    let data_dir = &config.data_dir;
    if config.disk.is_none() {
        // The folder may just have been moved or restored, and opening it syncs only the latest blocks.
        sync_file_system(data_dir).map_err(|cause| kestrel_store::Error::Io {
            path: data_dir.clone(),
            cause: cause.into(),
        })?;
    }
    let (mut store, recovered) = Store::open_on(config.disk(), data_dir, config.cluster.id())?;
    check_folder(config, &store.reader())?;
    if let Some((file, offset)) = store.torn_end() {
        tracing::warn!(
            file = %file.display(),
            offset,
            "erasing the torn end of the log; after a crash that is normal, but if the disk is failing, \
             the last confirmed writes may be lost"
        );
    }
    store.set_cache_bytes(config.cache_bytes);

    kestrel_shred::warm_up();

    let (now, wall) = read_clock();
    let cluster = Arc::new(config.cluster.clone().with_wall_offset(wall));
    let host = HostKeys::new(config, key, seed);
    let identity = Identity { keys: host.first(), seed };
    let stored = recovered.instructions.clone();
    let mut protocol = Protocol::new(cluster, identity, recovered, compute, now)?;
    if !store.is_new() {
        protocol.note_earlier_process();
    }
    if host.spare_key().is_some() {
        protocol.be_spare_of(host.validator.clone());
    }
    let tenure = Tenure::open(config, host, &stored);
    if tenure.term().is_none() {
        protocol.ignore_stored_term();
    }
    protocol.change_keys(now, tenure.keys());

    store.keep_reserve(protocol.cluster().largest_block_bytes());
    if config.allow_forgetting {
        store.expect_forgetting();
        protocol.allow_forgetting();
    }
    if config.await_start {
        protocol.await_start();
    }
    protocol.declare_link(config.link_mbit);
    if let Some(age) = config.max_root_age {
        protocol.set_max_root_age(age);
    }
    set_feed_policy(&mut protocol, config.feed.clone());
    take_start(&mut protocol, config, &store.reader(), now, stored.fill_from)?;
    Ok(Opened { store, protocol, tenure })
}

/// Gives `protocol` the config's start, or the news that there is none.
fn take_start(
    protocol: &mut Protocol,
    config: &Config,
    reader: &Reader,
    now: Time,
    stored_fill_from: Option<Slot>,
) -> Result<(), StartError> {
    let (cut, epoch, fill_from) = match (config.start_cut.clone(), config.start.clone()) {
        (Some(StartCut { cut, epoch, fill_from }), _) => (blocks_of(&cut), epoch, fill_from),
        (None, Some(Start { block, epoch, fill_from })) => (vec![Some(block)], epoch, fill_from),
        (None, None) => (vec![None; config.cluster.lanes().count()], None, None),
    };
    // The configuration is applied at every start, and must not undo a call that asked for more.
    let fill_from = fill_from.map(|slot| slot.min(stored_fill_from.unwrap_or(slot)));
    join_late(protocol, reader, now, &cut, epoch, fill_from).map_err(StartError::Start)
}

/// Fails if [`open`] would refuse the config's folder or its start. It changes nothing, and the node may be running.
pub(crate) fn check(config: &Config) -> Result<(), StartError> {
    config.check()?;
    let mut reader = Reader::open_on(config.disk(), config.folder()?)?;
    reader.check_unshared()?;
    check_cluster(config, reader.cluster())?;
    check_folder(config, &reader)?;
    let identity = Identity { keys: config.key.clone().into(), seed: 0 };
    let cluster = Arc::new(config.cluster.clone());
    let now = Time(std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64);
    let mut protocol =
        Protocol::new(cluster, identity, reader.recovered()?, Arc::new(Uncached), now)?;
    take_start(&mut protocol, config, &reader, now, None)
}

pub(crate) fn check_cluster(config: &Config, found: ClusterId) -> Result<(), StartError> {
    let expected = config.cluster.id();
    if found != expected {
        return Err(kestrel_store::Error::OtherCluster { found, expected }.into());
    }
    Ok(())
}

pub(crate) fn check_lanes(config: &Config, folder: Lanes) -> Result<(), StartError> {
    let file = config.cluster.schedule().lanes();
    if file == folder { Ok(()) } else { Err(StartError::OtherLanes { file, folder }) }
}

fn check_folder(config: &Config, reader: &Reader) -> Result<(), StartError> {
    check_lanes(config, reader.lanes())?;
    if let (Some(before), None) = (reader.needs_archive_before(), &config.history) {
        return Err(StartError::NoArchive(reader.lanes().slot_of(before)));
    }
    if config.history.is_some() && !reader.kept_from().is_empty() {
        return Err(kestrel_store::Error::ForgettingWithArchive.into());
    }
    Ok(())
}

pub(crate) fn set_feed_policy(protocol: &mut Protocol, policy: FeedPolicy) {
    protocol.set_feed_policy(policy);
    if let Some((needed_mbit, link_mbit)) = protocol.feeds_exceed_link() {
        tracing::warn!(
            needed_mbit,
            link_mbit,
            "the feeds of full blocks cannot fit this node's link, so its followers may fall behind"
        );
    }
}

fn join_late(
    protocol: &mut Protocol,
    reader: &Reader,
    now: Time,
    cut: &[Option<BlockRef>],
    epoch: Option<EpochSpec>,
    fill_from: Option<Slot>,
) -> Result<(), Error> {
    // The start comes first, or the epoch could make the node ready without it.
    protocol.recall_start_cut(now, cut)?;
    if let Some(epoch) = epoch {
        warn_of_bad_entries(&epoch);
        match protocol.add_epoch(now, epoch.clone()) {
            Err(BadCluster::EpochUnchecked(first)) => {
                let mut check = EpochCheck::new(protocol.cluster(), &epoch, first)?;
                while !check.step(reader)? {}
                protocol.add_old_epoch(now, epoch, &check.compared)?
            }
            answer => answer?,
        }
        // Only the epoch may show that the start's slot has not begun.
        protocol.recall_start_cut(now, cut)?;
    }
    if let Some(slot) = fill_from {
        protocol.fill_from(now, slot);
    }
    Ok(())
}

pub(crate) fn warn_of_bad_entries(spec: &EpochSpec) {
    if let bad @ [first, ..] = &spec.bad_entries()[..] {
        let (epoch, count) = (spec.first_slot.0, bad.len());
        tracing::warn!(epoch, count, %first, "a validator set has bad entries");
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};
    use std::time::Duration;

    use kestrel_protocol::{
        Authenticator, Cluster, Counter, Message, Nonce, Probe, ScheduleKind, Validator,
        ValidatorFile, ValidatorIndex,
    };
    use kestrel_shred::{BlockRef, ClusterId, SecretKey, Slot};

    use super::*;
    use crate::rig::SteppedNode;

    // Bug 106.
    #[test]
    fn only_the_first_process_on_a_disk_answers_a_probe_by_the_wall_clock() {
        let [own, peer] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let entry =
            |key: &SecretKey, port| Validator::new(key.public(), 1, ([127, 0, 0, 1], port).into());
        let file = ValidatorFile::new(
            ClusterId([7; 32]),
            1_000_000,
            vec![entry(&own, 1), entry(&peer, 2)],
        );
        let cluster = Cluster::new(file).unwrap();
        let (started, now) = (Time::from_unix_ms(2_000_000), Time::from_unix_ms(2_005_000));
        let probe = Message::Probe(Nonce::at(now), Probe::default()).encode();
        let probe = Authenticator::new(&cluster, peer).seal(ValidatorIndex(0), probe).to_bytes();
        let folder = tempfile::tempdir().unwrap();
        let mut config = Config::new(cluster, own.clone(), folder.path().join("data"));
        config.disk = Some(Arc::new(kestrel_store::OsDisk));
        crate::Node::format(&config).unwrap();
        let refused = [1, 2].map(|seed| {
            let clock = || (started, WallOffset(0));
            let mut opened = open(&config, own.public(), seed, Arc::new(Uncached), clock).unwrap();
            opened.protocol.receive_datagrams(now, &[&probe]);
            opened.protocol.counters()[Counter::PacketReplayed]
        });
        assert_eq!(refused, [0, 1]);
    }

    const GENESIS_MS: u64 = 1_000_000;

    fn sole_validator(schedule: ScheduleKind, folder: &Path) -> Config {
        let key = SecretKey::from_seed([1; 32]);
        let entry = Validator::new(key.public(), 1, ([127, 0, 0, 1], 1).into());
        let file = ValidatorFile::new(ClusterId([7; 32]), GENESIS_MS, vec![entry]);
        let cluster = Cluster::new(ValidatorFile { schedule, ..file }).unwrap();
        let config = Config::new(cluster, key, folder.join("data"));
        crate::Node::format(&config).unwrap();
        config
    }

    /// Whether a node that starts 5 s after genesis says within 10 s that it is ready, if only in passing.
    /// If it `is_told`, its client says that no block is final.
    fn says_ready(config: Config, is_told: bool) -> bool {
        let (now, wall) = (Time::from_unix_ms(GENESIS_MS + 5000), WallOffset(0));
        let (handle, mut node) =
            SteppedNode::start(config, 0, Arc::new(Uncached), now, wall).unwrap();
        let (mut ready, mut context) = (pin!(handle.ready()), Context::from_waker(Waker::noop()));
        let mut call = pin!(handle.set_last_root(None));
        if is_told {
            _ = call.as_mut().poll(&mut context);
        }
        (0..100).any(|turn| {
            let answer = ready.as_mut().poll(&mut context);
            node.turn(now + Duration::from_millis(100 * turn), wall, &[]);
            answer == Poll::Ready(Ok(()))
        })
    }

    // Bug 29, on a disk that was wiped.
    #[test]
    fn a_node_that_has_lost_its_disk_does_not_launch_again() {
        let folder = tempfile::tempdir().unwrap();
        let config = || sole_validator(ScheduleKind::Clock, folder.path());
        assert!(says_ready(config(), true));
        std::fs::remove_dir_all(folder.path().join("data")).unwrap();
        assert!(!says_ready(config(), false), "it was ready without its chain");
    }

    // Bug 190.
    #[test]
    fn a_node_is_not_ready_between_taking_its_configs_epoch_and_its_start() {
        let folder = tempfile::tempdir().unwrap();
        let mut config = sole_validator(ScheduleKind::Consensus, folder.path());
        let validators = config.cluster.epoch(Slot(0)).spec().validators.clone();
        let file = ValidatorFile::following_consensus(config.cluster.id(), validators.clone());
        config.cluster = Cluster::new(ValidatorFile { last_slot: Some(Slot(4)), ..file }).unwrap();
        let epoch = Some(EpochSpec::new(Slot(5)..=Slot(99), validators));
        config.start = Some(Start { block: BlockRef::made_up(Slot(9), 1), epoch, fill_from: None });
        assert!(!says_ready(config, true), "it was ready without its start");
    }
}
