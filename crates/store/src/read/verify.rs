//! Checking everything in a folder against what its leaders signed, not just against checksums.

use std::path::PathBuf;

use kestrel_protocol::{BlockInfo, Dropped};
use kestrel_shred::{BlockRef, CodedSet, PublicKey, Set, Slot};

use crate::error::Error;
use crate::io::disk::Access;
use crate::read::reader::Reader;
use crate::read::verify_files;

/// Something wrong with a data folder.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Flaw {
    /// A block or file cannot be read, or fails its checksum.
    #[error(transparent)]
    Unreadable(#[from] Error),
    /// Pages of the chain file are damaged. A running node rebuilds them by itself.
    #[error("{0} pages of the chain's index are damaged, and can be made again from the blocks")]
    Index(usize),
    /// A state file has no sound copy of its state, or none of its signing record.
    #[error(
        "{} is lost, damaged or torn, so the root may have gone back, and the record of signed \
         slots may be lost: give the node its root and its signing floor again",
        .0.display()
    )]
    State(PathBuf),
    /// A file that a node can do without is absent, cut short, or has a page that is not sound.
    #[error("{} is lost, damaged or torn; docs/storage.md says what that costs", .0.display())]
    File(PathBuf),
    /// A file has only one sound copy of a record that was written twice.
    #[error("{} has lost one of the two copies of a record, and the other is sound", .0.display())]
    OneCopy(PathBuf),
    /// The chain's index and the block's own headers disagree.
    #[error("block {0} is not the child of the rooted block before it")]
    BrokenChain(BlockRef),
    /// Encoding a set's data again does not give the Merkle root in its header.
    #[error("set {1} of block {0} does not match its signed Merkle root")]
    WrongData(BlockRef, u16),
    /// The header of a set has the wrong signature.
    #[error("set {1} of block {0} is not signed by the slot's leader")]
    WrongSigner(BlockRef, u16),
    /// A proof is damaged, or proves nothing.
    #[error("the proof for slot {0} is damaged, or has a bad signature")]
    BadProof(Slot),
}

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
    /// What is wrong, with at most one flaw for each block. If this is empty, the folder
    /// is intact.
    pub flaws: Vec<Flaw>,
}

/// Gives a slot's leader, or `None` if that is not known.
type Leaders<'a> = &'a dyn Fn(Slot) -> Option<PublicKey>;

impl Reader {
    /// Reads every block, codes each set again to check it against its Merkle root, follows the
    /// rooted chain from its start, and checks every other file that has a checksum.
    /// If the reader has an archive, that must be one that the node would accept.
    ///
    /// Every signature is checked against its header's signer, and that signer against the slot's
    /// leader where `leaders` knows it, unless the folder itself records that the epochs rule the signer out.
    pub fn verify(&self, leaders: Leaders<'_>) -> VerifyReport {
        let mut report = VerifyReport::default();
        let chain = self.verify_chain(leaders, &mut report);
        let set_aside = self.index.dropped.lock().set_aside();
        for info in self.forks() {
            let is_explained = set_aside.contains(&Dropped::Voided(info.block));
            self.verify_block(info, if is_explained { &|_| None } else { leaders }, &mut report);
        }
        self.verify_proofs(&mut report);
        report.flaws.extend(verify_files::flaws(&self.index.folder));
        // A store has since written over the state files that it found.
        if self.index.access == Access::Read {
            report.flaws.extend(self.damaged_states().into_iter().map(Flaw::State));
        }
        let link = self.index.archive.get();
        let archive = link.map(|link| link.visit()?.check(&self.index.archive_record()));
        let errors = [chain.err(), self.epochs().err(), archive.and_then(Result::err)];
        report.flaws.extend(errors.into_iter().flatten().map(Flaw::from));
        let rebuilt_pages = self.index.lock().rebuilt_pages.len();
        report.flaws.extend((rebuilt_pages > 0).then_some(Flaw::Index(rebuilt_pages)));
        report
    }

    fn verify_chain(&self, leaders: Leaders<'_>, report: &mut VerifyReport) -> Result<(), Error> {
        let mut parent = self.start().and_then(|start| start.parent);
        for info in self.walk_chain(Slot(0)) {
            let info = info?;
            self.verify_block(BlockInfo { parent, ..info }, leaders, report);
            parent = Some(info.block);
        }
        Ok(())
    }

    fn verify_block(&self, info: BlockInfo, leaders: Leaders<'_>, report: &mut VerifyReport) {
        let (block, leader) = (info.block, leaders(info.block.slot));
        let check = || {
            let sets =
                match self.block_sets(block).and_then(Iterator::collect::<Result<Vec<Set>, _>>) {
                    Err(Error::Archived(_)) => self.read_archived(block)?,
                    local => local?,
                };
            let len: u32 = sets.iter().map(|set| set.header().len).sum();
            if sets[0].header().parent() != info.parent || len != info.len {
                return Err(Flaw::BrokenChain(block));
            }
            for set in sets {
                let header = set.header();
                let is_leader = leader.is_none_or(|key| key == info.signer);
                if !is_leader || header.verify_from(self.cluster(), &info.signer).is_err() {
                    return Err(Flaw::WrongSigner(block, header.number));
                }
                CodedSet::encode(&set).map_err(|_| Flaw::WrongData(block, header.number))?;
            }
            verify_files::manifest_flaw(&self.index.folder, block.slot)?.map_or(Ok(()), Err)
        };
        match check() {
            Err(Flaw::Unreadable(Error::Archived(_))) => report.archived += 1,
            checked => {
                report.blocks += 1;
                report.bytes += u64::from(info.len);
                report.flaws.extend(checked.err());
            }
        }
    }

    fn verify_proofs(&self, report: &mut VerifyReport) {
        for (slot, signer) in self.proofs() {
            let is_valid = self
                .read_proof(slot, signer)
                .ok()
                .flatten()
                .is_some_and(|proof| proof.verify(self.cluster(), &signer).is_ok());
            report.proofs += 1;
            report.flaws.extend((!is_valid).then_some(Flaw::BadProof(slot)));
        }
    }
}
