//! The records of terms that earlier releases kept outside the data folder. They are only read, and only by a host that is no spare.
//!
//! Such a host signs unbooked slots. If it was replaced under one of them, and has lost its data folder since,
//! nothing else keeps it from signing again.

use std::fs;
use std::io::ErrorKind;

use kestrel_shred::PublicKey;

use crate::config::Config;

/// Whether a record shows a takeover of `validator`, or cannot be read. A record's directory was named after a key
/// file, which may have been replaced, or after the data folder. So all those beside either are searched.
pub(super) fn show_takeover(config: &Config, validator: PublicKey) -> bool {
    let Some(own) = config.records_dir() else { return false };
    let places = [own.as_path()].into_iter().chain(config.folder().ok());
    let beside = places.flat_map(|it| fs::read_dir(it.with_file_name("."))).flatten().flatten();
    let others = beside.map(|it| it.path()).filter(|it| it.extension() == Some("terms".as_ref()));
    let name = format!("{}-{validator}", config.cluster.id());
    others.chain([own.clone()]).any(|dir| match fs::read_to_string(dir.join(&name)) {
        Ok(text) => !text.ends_with("in-doubt false\nterm none\n"),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            false
        }
        // Another user's directory may lie beside this host's.
        Err(_) => dir == own,
    })
}
