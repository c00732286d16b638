//! A cut whose blocks a node holds is saved at once.
//!
//! Calls overlap, and any of them may move a lane. So each move must be explained by some cut that reaches as far in that
//! lane, and that is either saved in every lane or was not held.

use kestrel_shred::BlockRef;

use crate::story::{Checked, require};

type Cut = Vec<Option<BlockRef>>;

/// The cuts that one process has been given.
#[derive(Default)]
pub struct Cuts {
    /// Each with whether it must be saved at once.
    named: Vec<(Cut, bool)>,
    saved: Cut,
    is_freeing_disk: bool,
    /// The latest that the node has accepted.
    pub accepted: Cut,
}

impl Cuts {
    pub fn starting_at(saved: &[Option<BlockRef>]) -> Self {
        Self { saved: saved.into(), ..Self::default() }
    }

    pub fn name(&mut self, cut: &[Option<BlockRef>], is_at_once: bool) {
        self.named.push((cut.into(), is_at_once));
    }

    /// A full disk frees itself by short steps of the root, until the cuts that wait are saved.
    pub fn note_full_disk(&mut self) {
        self.is_freeing_disk = true;
    }

    /// Checks the roots that the node has now.
    pub fn check(&mut self, saved: &[Option<BlockRef>]) -> Checked {
        let before = std::mem::replace(&mut self.saved, saved.into());
        let is_saved = |cut: &Cut| cut.iter().zip(saved).all(|(tip, root)| tip <= root);
        if self.is_freeing_disk {
            let held = self.named.iter().filter(|it| it.1).map(|it| &it.0);
            self.is_freeing_disk = !held.chain([&self.accepted]).all(is_saved);
            return Ok(());
        }
        for lane in (0..before.len()).filter(|&it| saved[it] > before[it]) {
            let causes = Vec::from_iter(self.named.iter().filter(|it| it.0[lane] >= saved[lane]));
            let is_whole = causes.iter().any(|(cut, is_at_once)| !is_at_once || is_saved(cut));
            require!(is_whole || causes.is_empty(), "saves a part of a cut", "{saved:?}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_shred::Slot;

    use super::*;

    // Bug 754.
    #[test]
    fn a_full_disk_excuses_no_cut_once_the_node_has_caught_up() {
        let [first, second] =
            [[2, 3], [4, 5]].map(|cut| cut.map(|slot| Some(BlockRef::made_up(Slot(slot), 0))));
        let mut cuts = Cuts::starting_at(&[None, None]);
        cuts.note_full_disk();
        cuts.name(&first, true);
        assert!(cuts.check(&first).is_ok());
        cuts.name(&second, true);
        assert!(cuts.check(&[second[0], first[1]]).is_err(), "the full disk still excuses it");
    }

    // Bug 754.
    #[test]
    fn only_a_cut_that_was_not_held_may_be_saved_in_parts() {
        let cut = [2, 3].map(|slot| Some(BlockRef::made_up(Slot(slot), 0)));
        let passes = |is_held, saved: [_; 2]| {
            let mut cuts = Cuts::starting_at(&[None, None]);
            cuts.name(&cut, is_held);
            cuts.check(&saved).is_ok()
        };
        assert!(passes(true, cut) && passes(false, [cut[0], None]));
        assert!(!passes(true, [cut[0], None]));
    }
}
