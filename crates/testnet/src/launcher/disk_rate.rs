//! Measures how fast the disk that a host's nodes share takes synced writes.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

/// The trial writes as much as the nodes would in this time, and stops early on a disk that takes longer.
const TRIAL: Duration = Duration::from_millis(500);
const WRITERS: u64 = 8;
const BYTES_A_SYNC: usize = 4 << 20;

/// The bytes a second that several writers get into `folder`, whose nodes will write `needed` a second.
/// It is `None` if they need too little for a trial to measure more than the time of one sync.
pub(super) fn measure(folder: &Path, needed: u64) -> io::Result<Option<u64>> {
    let rounds = needed * TRIAL.as_millis() as u64 / 1000 / WRITERS / BYTES_A_SYNC as u64;
    if rounds == 0 {
        return Ok(None);
    }
    let mut bytes = vec![0; BYTES_A_SYNC];
    // A disk may compress or skip zeros.
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    let files = (0..WRITERS).map(|_| tempfile::tempfile_in(folder));
    let files = files.collect::<io::Result<Vec<_>>>()?;
    let began = Instant::now();
    let write = |mut file: &std::fs::File| {
        (0..rounds).take_while(|&it| it == 0 || began.elapsed() < TRIAL).try_fold(0, |sum, _| {
            file.write_all(&bytes)?;
            file.sync_data().map(|()| sum + bytes.len())
        })
    };
    let written = std::thread::scope(|scope| {
        let writers = Vec::from_iter(files.iter().map(|file| scope.spawn(move || write(file))));
        writers
            .into_iter()
            .map(|it| it.join().expect("writing does not panic"))
            .sum::<io::Result<usize>>()
    })?;
    Ok(Some((written as f64 / began.elapsed().as_secs_f64()) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_heavy_run_has_its_disk_tried_and_the_trial_leaves_no_file() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(measure(folder.path(), 1_000_000).unwrap(), None);
        assert!(measure(folder.path(), 100_000_000).unwrap().is_some_and(|it| it > 0));
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
