//! Checking everything in a folder against what its leaders signed, not just against checksums.

use kestrel_protocol::BlockInfo;
use kestrel_shred::{BlockRef, CodedSet, PerLane, PublicKey, Set, Slot};

use crate::check::copies::{Flaw, Round, is_in_use};
use crate::error::{At, Error, if_found};
use crate::format::folder::{Name, SEGMENTS};
use crate::format::record::{Link, StoredSet};
use crate::format::segment::Position;
use crate::io::disk::Access;
use crate::read::reader::Reader;

/// What [`Reader::verify`] looked at, and what it found.
#[derive(Debug, Default)]
#[non_exhaustive]
pub struct VerifyReport {
    /// The number of blocks checked, rooted or not.
    pub blocks: u64,
    /// The total size of those blocks.
    pub bytes: u64,
    /// The number of blocks that were not checked, because they are in an archive that the reader
    /// was not given.
    pub archived: u64,
    /// The number of proofs checked.
    pub proofs: u64,
    /// What is wrong, with at most one flaw for each block. If this is empty, the folder is intact.
    /// They name true slots, since they are for people to read.
    pub flaws: Vec<Flaw>,
}

impl VerifyReport {
    fn count(&mut self, info: BlockInfo) {
        self.blocks += 1;
        self.bytes += u64::from(info.len);
    }
}

/// A block, and the flaw that it seems to have.
type Suspect = (BlockInfo, Flaw);

/// Gives a slot's leader, or `None` if that is not known.
type Leaders<'a> = &'a dyn Fn(Slot) -> Option<PublicKey>;

impl Reader {
    /// Reads every block, codes each set again to check it against its Merkle root, follows each
    /// rooted chain from its start, and checks both copies of everything else.
    ///
    /// Every signature is checked against its header's signer, and a block's signer against the slot's
    /// leader where `leaders` knows it.
    ///
    /// A reader [with its archive](Self::with_archive) also checks each object against the digest in its name.
    /// What a running node moves, prunes, forgets or mends meanwhile is no flaw.
    pub fn verify(&self, leaders: Leaders<'_>) -> VerifyReport {
        let (mut report, mut suspects) = (VerifyReport::default(), Vec::new());
        let files = self.verify_files(&mut report.flaws);
        let objects = self.verify_objects(&mut report.flaws);
        let mut verify = |block| suspects.extend(self.verify_block(block, leaders, &mut report));
        let broken = self.without_forgotten(self.verify_chain(&mut verify));
        self.forks().into_iter().for_each(verify);
        let blocks = self.confirm(suspects, leaders, &mut report);
        report.flaws.extend(broken);
        report
            .flaws
            .extend([files, objects, blocks].into_iter().filter_map(|it| Some(it.err()?.into())));
        for (slot, signer) in self.proofs() {
            let proof = self.read_proof(slot, signer).ok().flatten();
            let is_valid = proof.is_some_and(|proof| proof.verify(self.cluster(), &signer).is_ok());
            report.proofs += 1;
            report.flaws.extend((!is_valid).then_some(Flaw::BadProof(slot)));
        }
        report.flaws.iter_mut().for_each(|flaw| flaw.renumber(self.lanes()));
        report
    }

    /// Checks that this user may open every segment. A start opens only the latest.
    pub fn check_access(&self) -> Result<(), Error> {
        let folder = &self.shared.folder;
        folder.numbers(SEGMENTS)?.into_iter().try_for_each(|number| {
            let path = folder.path_of(Name::Segment(number));
            // A running node may have moved it meanwhile.
            if_found(folder.disk.open(&path, Access::Read)).map(drop).at(&path)
        })
    }

    fn verify_files(&self, flaws: &mut Vec<Flaw>) -> Result<(), Error> {
        let (mut files, mut names) = (Round::new(&self.shared, false), Vec::new());
        while let Some(name) = files.next_file() {
            files.step(&self.shared, &self.shared.folder, flaws);
            names.resize(flaws.len(), name);
        }
        if !flaws.is_empty() {
            let (latest, mut names) = (self.renewed()?, names.into_iter());
            flaws.retain(|_| names.next().is_some_and(|name| is_in_use(&latest.shared, name)));
        }
        flaws.dedup_by_key(|flaw| flaw.to_string());
        Ok(())
    }

    /// Leaves out a segment that still has its file, and one whose loss a recovery has made up for.
    fn verify_objects(&self, flaws: &mut Vec<Flaw>) -> Result<(), Error> {
        let shared = &*self.shared;
        let Some(link) = shared.archive.get().filter(|_| self.source.reaches_archive()) else {
            return Ok(());
        };
        link.visit()?.check(shared.note())?;
        let files = shared.folder.numbers::<u32>(SEGMENTS)?;
        let moved = 0..shared.state.lock().archived.before;
        let is_needed =
            |it: &u32| !shared.state.lock().lost.contains(it) && files.binary_search(it).is_err();
        for segment in moved.filter(is_needed) {
            if let Some(object) = shared.object(segment)?
                && link.visit()?.has_harmed(shared.note(), object.id)?
            {
                flaws.push(Flaw::LostObject(link.name_of(object.id)));
            }
        }
        Ok(())
    }

    /// Has each block verified that continues its chain, and returns the flaws of the chains themselves.
    fn verify_chain(&self, mut verify: impl FnMut(BlockInfo)) -> Vec<Flaw> {
        let (cut, mut flaws) = (self.cut(), Vec::new());
        let mut last = PerLane::new(self.lanes(), |lane| self.start(lane)?.parent);
        for info in self.walk_chain(Slot(0)) {
            match info {
                Ok(info) if last[info.block.slot].replace(info.block) == info.parent => {
                    verify(info)
                }
                Ok(info) => flaws.push(Flaw::BrokenChain(info.block)),
                Err(error) => return [flaws, vec![error.into()]].concat(),
            }
        }
        let unreached = cut.into_iter().flatten().find(|&root| last[root.slot] < Some(root));
        flaws.extend(unreached.map(Flaw::BrokenChain));
        flaws
    }

    /// Leaves out the gaps that a running node has made meanwhile, by forgetting.
    fn without_forgotten(&self, mut flaws: Vec<Flaw>) -> Vec<Flaw> {
        if let Some(Ok(latest)) = flaws.first().map(|_| self.renewed()) {
            let is_after_gap = |block: BlockRef| {
                let lane = self.lanes().lane_of(block.slot);
                !latest.kept_from().is_empty()
                    && latest.start(lane).is_some_and(|start| block <= start.block)
            };
            flaws.retain(|flaw| !matches!(flaw, Flaw::BrokenChain(it) if is_after_gap(*it)));
        }
        flaws
    }

    /// Counts a block, unless it seems to have a flaw.
    fn verify_block(
        &self,
        info: BlockInfo,
        leaders: Leaders<'_>,
        report: &mut VerifyReport,
    ) -> Option<Suspect> {
        let (block, signer) = (info.block, leaders(info.block.slot).unwrap_or(info.signer));
        let check = || {
            self.reread(self.link(block)?.ok_or(Error::NotHeld(block))?, |set| {
                let (header, number) = (set.header(), set.header().number);
                header
                    .verify_from(self.cluster(), &signer)
                    .or(Err(Flaw::WrongSigner(block, number)))?;
                CodedSet::encode(&set).map(drop).or(Err(Flaw::WrongData(block, number)))
            })
        };
        match check() {
            Ok(()) => report.count(info),
            Err(Flaw::Unreadable(Error::Archived(_))) => report.archived += 1,
            // It has gone meanwhile.
            Err(Flaw::Unreadable(Error::NotHeld(_) | Error::Forgotten { .. })) => {}
            Err(flaw) => return Some((info, flaw)),
        }
        None
    }

    /// Reports the flaw of each block that has stayed where this reader looked for it, and checks the others again.
    fn confirm(
        &self,
        mut suspects: Vec<Suspect>,
        leaders: Leaders<'_>,
        report: &mut VerifyReport,
    ) -> Result<(), Error> {
        let mut earlier = self.clone();
        while !suspects.is_empty() {
            let latest = earlier.renewed()?;
            for (info, flaw) in std::mem::take(&mut suspects) {
                if earlier.whereabouts(info.block) == latest.whereabouts(info.block) {
                    report.count(info);
                    report.flaws.push(flaw);
                } else {
                    suspects.extend(latest.verify_block(info, leaders, report));
                }
            }
            earlier = latest;
        }
        Ok(())
    }

    /// The frame that claims a block, and how many of the segments up to that have moved.
    fn whereabouts(&self, block: BlockRef) -> Option<(Position, u32)> {
        let frame = self.link(block).ok()??.frame;
        Some((frame, self.shared.state.lock().archived.before.min(frame.segment + 1)))
    }

    /// Reads a block's manifest and sets past every cache, and has each set checked.
    pub(crate) fn reread(
        &self,
        link: Link,
        check: impl Fn(Set) -> Result<(), Flaw>,
    ) -> Result<(), Flaw> {
        let read = |set: &StoredSet| self.explain(link.info.block, set.at, self.read_uncached(set));
        self.read_manifest(link)?.sets.iter().try_for_each(|set| check(read(set)?))
    }
}
