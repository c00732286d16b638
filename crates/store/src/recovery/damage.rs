//! Looking for damage in the segments that a sound checkpoint covers. A block may have been stored twice, and only
//! the log from its beginning shows where the earlier copy is.

use crate::error::Result;
use crate::format::entry::Table;
use crate::format::folder::SEGMENTS;
use crate::format::record::Link;
use crate::read::reader::Reader;
use crate::recovery::lineage::Objects;
use crate::recovery::restate::for_each_entry;
use crate::recovery::sources;

/// Whether any held block may be damaged. This reads every object, and every block in the folder.
pub fn is_anywhere(
    reader: &Reader,
    objects: Option<&Objects>,
    mut progress: impl FnMut(usize, usize),
) -> Result<bool> {
    let shared = &reader.shared;
    let files = shared.folder.numbers(SEGMENTS)?;
    let has_file = |number: &u32| files.binary_search(number).is_ok();
    let moved = 0..shared.state.lock().archived.before;
    for number in moved.clone().filter(|it| !has_file(it)) {
        progress(number as usize, moved.len());
        // An object's digest takes one call, where its blocks would take one each.
        if let Some((objects, object)) = objects.zip(shared.object(number)?)
            && (!object.is_sound || objects.has_harmed(object.id)?)
        {
            return Ok(true);
        }
    }
    let mut is_damaged = false;
    let mut check = |link: Link| {
        if !is_damaged && has_file(&link.frame.segment) {
            is_damaged = !sources::is_readable(reader, link)?;
        }
        Ok(())
    };
    let forks = Vec::from_iter(shared.state.lock().forks.values().map(|it| it.link));
    forks.into_iter().try_for_each(&mut check)?;
    for lane in reader.lanes().iter() {
        for_each_entry(shared, Table::Chain, lane, |entry| {
            Link::from_entry(&entry).map_or(Ok(()), &mut check)
        })?;
    }
    Ok(is_damaged)
}
