//! The checks of this machine: socket buffers, MTU, clock and disk.

use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use kestrel_node::Config;
use kestrel_node::net::{Socket, route_mtu};
use kestrel_protocol::{Cluster, LEAST_SIZE, MAX_BLOCK_BYTES, Time};

use super::Finding;

/// The size of receive buffer that a node needs, as a multiple of the largest block. The buffer
/// should hold a block that arrives all at once, with its parity and the kernel's overhead for each
/// packet.
const BUFFER_PER_BLOCK_BYTE: usize = 4;

/// The largest clock offset that passes. It is half of the error that the deadline for a missing
/// slot allows.
const SKEW_MS: u64 = 200;

const SYNCHRONIZE: &str = "timedatectl set-ntp true, or run chrony";

/// How many blocks are written in order to time the disk.
const TRIAL_BLOCKS: u32 = 4;

pub fn buffers(config: &Config) -> Finding {
    let asked = config.socket_buffer_bytes;
    let granted = match Socket::bind((Ipv4Addr::LOCALHOST, 0).into(), asked, config.offloads) {
        Ok(socket) => socket.receive_buffer_bytes(),
        Err(error) => return Finding::Unknown(format!("cannot open a UDP socket: {error}")),
    };
    let needed = config.cluster.largest_block_bytes() * BUFFER_PER_BLOCK_BYTE;
    let seen = format!("the receive buffer is {granted} bytes, and a full block takes {needed}");
    let size = asked.max(needed);
    let sysctl = format!("sysctl -w net.core.rmem_max={size} net.core.wmem_max={size}");
    if granted >= needed {
        Finding::Good(seen)
    } else if asked < needed {
        Finding::Warning(seen, format!("set socket_buffer_bytes = {size}, and run {sysctl}"))
    } else {
        Finding::Warning(seen, format!("{sysctl}, and keep it in /etc/sysctl.d"))
    }
}

pub fn mtu(cluster: &Cluster, now: Time) -> Finding {
    let members = cluster.epoch_at(now).members().iter();
    let routes = members.filter_map(|peer| Some((route_mtu(peer.address).ok()?, peer.address)));
    match routes.min_by_key(|&(mtu, peer)| mtu.saturating_sub(packet_bytes(peer))) {
        Some((mtu, peer)) => judge_mtu(mtu, peer),
        None => Finding::Unknown("the system does not report the MTU of any peer's route".into()),
    }
}

fn judge_mtu(mtu: usize, peer: SocketAddr) -> Finding {
    let needed = packet_bytes(peer);
    let seen = format!("the narrowest route, to {peer}, takes {mtu} bytes; packets need {needed}");
    if mtu >= needed {
        return Finding::Good(seen);
    }
    // The kernel may have learned the figure from a distant router.
    let fix = format!("find the hop with `tracepath {}`, and raise its MTU to {needed}", peer.ip());
    Finding::Failure(seen, fix)
}

/// A datagram of the least size, with its IP and UDP headers.
fn packet_bytes(peer: SocketAddr) -> usize {
    LEAST_SIZE + if peer.is_ipv4() { 28 } else { 48 }
}

/// Judges this machine's clock by how far the peers' clocks are ahead of it. With no such figures,
/// it asks the system whether the clock is synchronized.
pub fn clock(mut offsets_ms: Vec<i64>) -> Finding {
    offsets_ms.sort();
    let Some(&offset) = offsets_ms.get(offsets_ms.len() / 2) else { return synchronized() };
    let (ms, way) = (offset.unsigned_abs(), if offset > 0 { "behind" } else { "ahead of" });
    let seen = format!("this clock is {ms} ms {way} the median of {} peers", offsets_ms.len());
    match ms {
        0..=SKEW_MS => Finding::Good(seen),
        _ => Finding::Warning(seen, SYNCHRONIZE.into()),
    }
}

fn synchronized() -> Finding {
    let ask = ["show", "--property=NTPSynchronized", "--value"];
    let answer = Command::new("timedatectl").args(ask).output().map(|output| output.stdout);
    match answer.unwrap_or_default().trim_ascii() {
        b"yes" => Finding::Good("the clock is synchronized".into()),
        b"no" => Finding::Warning(
            "the clock is not synchronized, and it decides when slots start".into(),
            SYNCHRONIZE.into(),
        ),
        _ => Finding::Unknown("timedatectl does not say whether the clock is synchronized".into()),
    }
}

pub fn disk(config: &Config) -> Finding {
    let (dir, all) = (&config.data_dir, slot_bytes(&config.cluster));
    let len = all.min(MAX_BLOCK_BYTES);
    let (took, free) = match try_disk(dir, len) {
        Ok(figures) => figures,
        Err(error) => {
            let fix = "make room, or give the folder to the node's user".into();
            return Finding::Failure(format!("cannot write in {}: {error}", dir.display()), fix);
        }
    };
    judge_disk(config, took.mul_f64(all as f64 / len as f64), free)
}

/// A node that forgets needs room only for the slots that wait to be final, and to be forgotten.
const SLOTS_IF_FORGETTING: u64 = 100;

/// The bytes of a full block in each lane.
fn slot_bytes(cluster: &Cluster) -> usize {
    cluster.largest_block_bytes() * cluster.lanes().count()
}

/// Judges a disk that `took` this long for one slot's full blocks, and has so many bytes `free`.
fn judge_disk(config: &Config, took: Duration, free: u64) -> Finding {
    let (slot_len, lanes) = (config.cluster.clock().slot_len, config.cluster.lanes());
    let slots = free / slot_bytes(&config.cluster) as u64;
    let hours = slot_len.as_secs_f64() * slots as f64 / 3600.0;
    let blocks = if lanes.is_one() {
        "a full block is".into()
    } else {
        format!("a slot's {lanes} full blocks are")
    };
    let seen = format!(
        "{blocks} written and synced in {} ms; there is room for {hours:.1} hours of full blocks",
        took.as_millis()
    );
    // Half of the disk's time is left for forks, catching up and serving repair.
    if took > slot_len / 2 {
        let limit = slot_len.as_millis() / 2;
        Finding::Warning(seen, format!("put data_dir on an SSD that takes under {limit} ms"))
    } else if config.allow_forgetting && slots < SLOTS_IF_FORGETTING {
        Finding::Warning(seen, "use a larger disk, or have the node's client forget more".into())
    } else if !config.allow_forgetting && hours < 24.0 {
        let fix = match config.history {
            Some(_) => "leave room for an outage of the archive, during which blocks stay here",
            None => "use a larger disk, or an archive ([history]): the rooted chain is kept",
        };
        Finding::Warning(seen, fix.into())
    } else {
        Finding::Good(seen)
    }
}

/// The mean time to write and sync `len` bytes, and the bytes that are free.
fn try_disk(dir: &Path, len: usize) -> io::Result<(Duration, u64)> {
    // Use the nearest folder that exists. If the data folder were made here, it might belong to the
    // wrong user.
    let dir = dir.ancestors().find(|dir| dir.is_dir()).unwrap_or(Path::new("."));
    let mut file = tempfile::tempfile_in(dir)?;
    // The bytes are random, because some file systems would compress zeros.
    let mut block = vec![0; len];
    fastrand::fill(&mut block);
    let start = Instant::now();
    for _ in 0..TRIAL_BLOCKS {
        file.write_all(&block)?;
        file.sync_data()?;
    }
    let (took, space) = (start.elapsed() / TRIAL_BLOCKS, rustix::fs::statvfs(dir)?);
    Ok((took, space.f_bavail.saturating_mul(space.f_frsize)))
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::{Validator, ValidatorFile};
    use kestrel_shred::{ClusterId, SecretKey};

    use super::*;

    #[test]
    fn a_clock_is_blamed_only_if_most_peers_disagree_with_it() {
        assert!(matches!(clock(vec![9000, -20, 30]), Finding::Good(_)));
        let blamed = clock(vec![900, 0, 950]);
        assert!(matches!(blamed, Finding::Warning(seen, _) if seen.contains("900 ms behind")));
    }

    // Bug 3307.
    #[test]
    fn a_node_that_forgets_is_not_sent_to_an_archive_for_room() {
        let key = SecretKey::from_seed([1; 32]);
        let validators = vec![Validator::new(key.public(), 1, ([127, 0, 0, 1], 1).into())];
        let cluster = Cluster::new(ValidatorFile::new(ClusterId([1; 32]), 0, validators)).unwrap();
        let mut config = Config::new(cluster, key, "data");
        let judge = |config: &Config, free| judge_disk(config, Duration::ZERO, free);
        assert!(matches!(judge(&config, 1 << 36), Finding::Warning(..)));
        config.allow_forgetting = true;
        assert!(matches!(judge(&config, 1 << 36), Finding::Good(_)));
        assert!(
            matches!(judge(&config, 1 << 24), Finding::Warning(_, fix) if fix.contains("forget"))
        );
    }

    #[test]
    fn a_route_fails_only_if_it_cannot_carry_the_least_size() {
        let (v4, v6) = ("192.0.2.1:1".parse().unwrap(), "[2001:db8::1]:1".parse().unwrap());
        assert!(matches!(judge_mtu(1260, v4), Finding::Good(_)));
        assert!(matches!(judge_mtu(1259, v4), Finding::Failure(..)));
        assert!(matches!(judge_mtu(1280, v6), Finding::Good(_)));
        assert!(matches!(judge_mtu(1279, v6), Finding::Failure(..)));
    }
}
