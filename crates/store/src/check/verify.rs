//! Checking everything in a folder against what its leaders signed, not just against checksums.

use kestrel_shred::{BlockRef, CodedSet, PerLane, PublicKey, Set, Slot};

use crate::check::copies::{Flaw, Round};
use crate::error::Error;
use crate::format::record::{Link, StoredSet};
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

/// Gives a slot's leader, or `None` if that is not known.
type Leaders<'a> = &'a dyn Fn(Slot) -> Option<PublicKey>;

impl Reader {
    /// Reads every block, codes each set again to check it against its Merkle root, follows each
    /// rooted chain from its start, and checks both copies of everything else.
    ///
    /// Every signature is checked against its header's signer, and a block's signer against the slot's
    /// leader where `leaders` knows it.
    pub fn verify(&self, leaders: Leaders<'_>) -> VerifyReport {
        let mut report = VerifyReport::default();
        let mut files = Round::new(&self.shared, false);
        while !files.is_over() {
            files.step(&self.shared, &mut report.flaws);
        }
        report.flaws.dedup_by_key(|flaw| flaw.to_string());
        if let Err(flaw) = self.verify_chain(leaders, &mut report) {
            report.flaws.push(flaw);
        }
        self.forks().iter().for_each(|info| self.verify_block(info.block, leaders, &mut report));
        for (slot, signer) in self.proofs() {
            let proof = self.read_proof(slot, signer).ok().flatten();
            let is_valid = proof.is_some_and(|proof| proof.verify(self.cluster(), &signer).is_ok());
            report.proofs += 1;
            report.flaws.extend((!is_valid).then_some(Flaw::BadProof(slot)));
        }
        report.flaws.iter_mut().for_each(|flaw| flaw.renumber(self.lanes()));
        report
    }

    fn verify_chain(&self, leaders: Leaders<'_>, report: &mut VerifyReport) -> Result<(), Flaw> {
        let (cut, mut last) =
            (self.cut(), PerLane::new(self.lanes(), |lane| self.start(lane)?.parent));
        for info in self.walk_chain(Slot(0)) {
            let info = info?;
            if last[info.block.slot].replace(info.block) == info.parent {
                self.verify_block(info.block, leaders, report);
            } else {
                report.flaws.push(Flaw::BrokenChain(info.block));
            }
        }
        let unreached = cut.into_iter().flatten().find(|&root| last[root.slot] < Some(root));
        unreached.map_or(Ok(()), |root| Err(Flaw::BrokenChain(root)))
    }

    fn verify_block(&self, block: BlockRef, leaders: Leaders<'_>, report: &mut VerifyReport) {
        let mut len = 0;
        let mut check = || {
            let link = self.link(block)?.ok_or(Error::NotHeld(block))?;
            let signer = leaders(block.slot).unwrap_or(link.info.signer);
            len = link.info.len;
            self.reread(link, |set| {
                let (header, number) = (set.header(), set.header().number);
                header
                    .verify_from(self.cluster(), &signer)
                    .or(Err(Flaw::WrongSigner(block, number)))?;
                CodedSet::encode(&set).map(drop).or(Err(Flaw::WrongData(block, number)))
            })
        };
        match check() {
            Err(Flaw::Unreadable(Error::Archived(_))) => report.archived += 1,
            checked => {
                report.blocks += 1;
                report.bytes += u64::from(len);
                report.flaws.extend(checked.err());
            }
        }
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
