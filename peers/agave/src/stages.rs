//! Each of Agave's jobs by itself, with its caches warm. Every result is checked, unmeasured.

use std::borrow::Cow;
use std::hint::black_box;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, RwLock};

use anyhow::{Result, ensure};
use peer_work::{Arrival, BATCH, Stages, Work, charge};
use solana_ledger::blockstore::Blockstore;
use solana_ledger::shred::filter::ShredRecoveryContext;
use solana_ledger::shred::{DATA_SHREDS_PER_FEC_BLOCK, ReedSolomonCache, Shred};
use solana_ledger::sigverify_shreds::{LruCache, SlotPubkeys, verify_shred_cpu};
use solana_signer::Signer;
use solana_streamer::evicting_sender::EvictingSender;

use crate::cast::{Cast, FIRST_SLOT, SHRED_VERSION, Trees};
use crate::leader::{self, Chain, cause};

/// As large as the validator's.
const SIGNATURE_CACHE: usize = 1 << 18;

/// What lasts from one block to the next.
struct Jobs<'a> {
    cast: &'a Cast<'a>,
    chain: Chain,
    signatures: RwLock<LruCache>,
    recovery: ShredRecoveryContext,
    trees: Trees<'a>,
    store: Blockstore,
}

/// Measures every job, with a store under `folder`.
pub fn measure(work: &Work, folder: &Path) -> Result<Stages> {
    let (cast, folder) = (Cast::new(work), tempfile::tempdir_in(folder)?);
    let unused = |rank| SocketAddr::from((Ipv4Addr::LOCALHOST, 1024 + rank as u16));
    let (bank, nowhere) = (Arc::new(cast.bank()), EvictingSender::new_bounded(1).0);
    let mut jobs = Jobs {
        cast: &cast,
        chain: Chain::default(),
        signatures: RwLock::new(LruCache::new(SIGNATURE_CACHE)),
        recovery: ShredRecoveryContext::new(
            ReedSolomonCache::default(),
            nowhere,
            bank,
            SHRED_VERSION,
        ),
        trees: cast.trees(&Vec::from_iter((0..work.stakes.len()).map(unused)))?,
        store: Blockstore::open(folder.path())?,
    };
    jobs.run(FIRST_SLOT, &mut Stages::default())?;
    let mut sums = Stages::default();
    (1..=work.blocks).try_for_each(|nth| jobs.run(FIRST_SLOT + nth, &mut sums))?;
    Ok(sums.per_block(work.blocks))
}

impl Jobs<'_> {
    fn run(&mut self, slot: u64, sums: &mut Stages) -> Result<()> {
        let (block, key) = (peer_work::block(slot), self.cast.leader(slot));
        let sets = charge(&mut sums.shred, || self.chain.extend(slot, key, &block))?;
        let arrivals = peer_work::arrivals(slot, &sets);
        self.verify(slot, &arrivals, &mut sums.verify)?;
        self.rebuild(&sets, arrivals, &mut sums.rebuild)?;
        let children = |shred| drop(black_box(self.trees.children(shred)));
        charge(&mut sums.trees, || sets.iter().flatten().for_each(children));
        self.store(slot, &sets, &mut sums.store)
    }

    fn verify(&self, slot: u64, arrivals: &[Arrival<Shred>], sum: &mut f64) -> Result<()> {
        let leaders = SlotPubkeys::from_iter([(slot, self.cast.leader(slot).pubkey())]);
        for batch in arrivals.chunks(BATCH) {
            let packets = Vec::from_iter(batch.iter().map(|it| it.shred.payload().to_packet(None)));
            let mut verdicts =
                packets.iter().map(|it| verify_shred_cpu(it.into(), &leaders, &self.signatures));
            ensure!(charge(sum, || verdicts.all(|good| good)), "a good shred was refused");
        }
        Ok(())
    }

    /// Rebuilds each set from the first shreds that suffice.
    fn rebuild(
        &mut self,
        sets: &[Vec<Shred>],
        arrivals: Vec<Arrival<Shred>>,
        sum: &mut f64,
    ) -> Result<()> {
        let mut held = vec![Vec::new(); sets.len()];
        arrivals.into_iter().for_each(|arrival| held[arrival.set].push(arrival.shred));
        for (set, mut held) in sets.iter().zip(held) {
            held.truncate(DATA_SHREDS_PER_FEC_BLOCK);
            let lacking = set.len() - held.len();
            let (mut rebuilt, mut data) = (Vec::new(), Vec::new());
            charge(sum, || self.recovery.recover(held, &mut rebuilt, &mut data)).map_err(cause)?;
            let is_right = rebuilt.iter().all(|it| set.iter().any(|sent| sent.payload() == it));
            ensure!(is_right && rebuilt.len() == lacking, "a set was rebuilt wrong");
        }
        Ok(())
    }

    /// Stores the data shreds alone and in order, which is the least that a validator stores.
    fn store(&self, slot: u64, sets: &[Vec<Shred>], sum: &mut f64) -> Result<()> {
        let data = Vec::from_iter(sets.iter().flatten().filter(|shred| shred.is_data()));
        let insert = |batch: &[&Shred]| {
            let shreds = batch.iter().copied().map(Cow::Borrowed);
            self.store.insert_cow_shreds(shreds, None, false).map(drop)
        };
        charge(sum, || data.chunks(BATCH).try_for_each(insert))?;
        ensure!(leader::holds(&self.store, slot), "the block of slot {slot} read back wrong");
        Ok(())
    }
}
