//! Checking the blocks that were stored twice. They are the only ones before a sound checkpoint whose damage a
//! recovery can make up for, so it reads no others.

use std::collections::BTreeSet;

use kestrel_shred::Lane;

use crate::error::Result;
use crate::format::entry::{HAS_LATER_COPIES, Table};
use crate::format::record::Link;
use crate::read::reader::Reader;
use crate::recovery::restate::for_each_entry;
use crate::recovery::sources;

/// Whether a block is damaged in a segment that has later copies.
pub fn any_is_damaged(reader: &Reader) -> Result<bool> {
    let (shared, mut segments) = (&reader.shared, BTreeSet::new());
    for_each_entry(shared, Table::Segments, Lane(0), |(key, _)| {
        segments.extend((key.id == HAS_LATER_COPIES).then_some(key.slot.0 as u32));
        Ok(())
    })?;
    if segments.is_empty() {
        return Ok(false);
    }
    let mut is_damaged = false;
    let mut check = |link: Link| {
        if !is_damaged && segments.contains(&link.frame.segment) {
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
