//! Finding the damage that a node passes over in silence: in a spare copy, or in a file that it can do without.

use std::path::Path;

use kestrel_shred::Slot;

use crate::error::{At, Result};
use crate::format::dropped::{DropLog, LOG_PAGES};
use crate::format::folder::{
    DROPPED, EPOCH_LIST, EPOCHS, Folder, LATEST_LEADERS, LEADERS, OLDER_WITNESSES, WITNESSES,
};
use crate::format::manifest::Manifest;
use crate::format::state::{STATE_FILES, State};
use crate::format::{chain_ends, leaders, older_witnesses, witnesses};
use crate::io::page::{PAGE, Pages};
use crate::read::verify::Flaw;
use crate::version::OLDEST_FORMAT;

/// The flaws of every file but those of the blocks and the chain.
pub fn flaws(folder: &Folder) -> Vec<Flaw> {
    let checks = [
        check_copies,
        check_epoch_list,
        check_dropped,
        check_witnesses,
        check_older,
        check_notes,
        check_chain_ends,
    ];
    let mut flaws = Vec::new();
    for check in checks {
        let checked = check(folder, &mut flaws);
        flaws.extend(checked.err().map(Flaw::from));
    }
    flaws
}

/// The flaw of a slot's file whose manifest has lost one of its copies.
pub fn manifest_flaw(folder: &Folder, slot: Slot) -> Result<Option<Flaw>> {
    let path = folder.slot_file(slot);
    let Some(file) = folder.file(&path)? else { return Ok(None) };
    let manifest = Manifest::last_before(file.size().at(&path)?, &*file, folder, slot)?;
    Ok(manifest.has_lost_a_copy(&*file, folder, slot).then_some(Flaw::OneCopy(path)))
}

/// Whoever reads one of these files reports the loss of both copies.
fn check_copies(folder: &Folder, flaws: &mut Vec<Flaw>) -> Result<()> {
    let proofs = folder.proofs()?;
    let proofs =
        proofs.into_iter().map(|(slot, signer)| (folder.proof_file(slot, signer), folder.salt));
    for (path, salt) in folder.documents()?.into_iter().chain(proofs) {
        if folder.copies(&path, salt)?.is_some_and(|copies| copies.len() == 1) {
            flaws.push(Flaw::OneCopy(path));
        }
    }
    for (index, name) in STATE_FILES.into_iter().enumerate() {
        if State::copies(folder, index)? == 1 {
            flaws.push(Flaw::OneCopy(folder.path.join(name)));
        }
    }
    Ok(())
}

fn check_epoch_list(folder: &Folder, flaws: &mut Vec<Flaw>) -> Result<()> {
    let path = folder.path.join(EPOCH_LIST);
    let is_lost = match folder.copies(&path, folder.salt)? {
        Some(copies) => copies.is_empty(),
        None => !folder.numbers(EPOCHS)?.is_empty(),
    };
    flaws.extend(is_lost.then_some(Flaw::File(path)));
    Ok(())
}

fn check_dropped(folder: &Folder, flaws: &mut Vec<Flaw>) -> Result<()> {
    let path = folder.path.join(DROPPED);
    let pages = sound_pages(folder, &path, |at, page| DropLog::is_sound(folder.salt, at, page))?;
    flaws.extend((pages != Some(LOG_PAGES)).then_some(Flaw::File(path)));
    Ok(())
}

fn check_witnesses(folder: &Folder, flaws: &mut Vec<Flaw>) -> Result<()> {
    let path = folder.path.join(WITNESSES);
    let is_sound = |at, page: &[u8]| {
        page.iter().all(|&byte| byte == 0)
            || witnesses::decode(folder.salt.at(at as u64), page).is_some()
    };
    // The oldest format had no such file.
    let is_lost = folder.format > OLDEST_FORMAT && sound_pages(folder, &path, is_sound)?.is_none();
    flaws.extend(is_lost.then_some(Flaw::File(path)));
    Ok(())
}

fn check_older(folder: &Folder, flaws: &mut Vec<Flaw>) -> Result<()> {
    for slot in folder.list_in(OLDER_WITNESSES, ..)?.slots {
        if older_witnesses::read(folder, slot)?.iter().any(Option::is_none) {
            flaws.push(Flaw::File(older_witnesses::path(folder, slot)));
        }
    }
    Ok(())
}

fn check_notes(folder: &Folder, flaws: &mut Vec<Flaw>) -> Result<()> {
    let latest = folder.path.join(LATEST_LEADERS);
    // That file is absent until the first note.
    let mut paths = Vec::from_iter(folder.file(&latest)?.map(|_| latest));
    for bucket in folder.list_in(LEADERS, ..)?.buckets {
        let dir = folder.bucket_in(LEADERS, bucket);
        paths.extend(folder.numbers(&dir)?.iter().map(|first| dir.join(first.to_string())));
    }
    let is_sound = |at, page: &[u8]| leaders::is_sound(folder.salt, at, page);
    for path in paths {
        flaws.extend(sound_pages(folder, &path, is_sound)?.is_none().then_some(Flaw::File(path)));
    }
    Ok(())
}

fn check_chain_ends(folder: &Folder, flaws: &mut Vec<Flaw>) -> Result<()> {
    let path = folder.path.join(chain_ends::CHAIN_ENDS);
    flaws.extend(match chain_ends::read(folder)? {
        None | Some([Some(_), Some(_)]) => None,
        Some([None, None]) => Some(Flaw::File(path)),
        Some(_) => Some(Flaw::OneCopy(path)),
    });
    Ok(())
}

/// How many pages a file has, unless it is absent or one of them is not sound.
fn sound_pages(
    folder: &Folder,
    path: &Path,
    is_sound: impl Fn(usize, &[u8]) -> bool,
) -> Result<Option<usize>> {
    let Some(file) = folder.file(path)? else { return Ok(None) };
    let (pages, mut buffer) = (file.size().at(path)? as usize / PAGE, Pages::default());
    for number in 0..pages {
        if !is_sound(number, buffer.fill(&*file, (number * PAGE) as u64, PAGE).at(path)?) {
            return Ok(None);
        }
    }
    Ok(Some(pages))
}
