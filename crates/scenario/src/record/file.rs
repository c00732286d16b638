//! Writes and reads a record as JSON lines.
//!
//! Each part is a `start` line with the script, then entries and proofs, and then an `end` line
//! that counts the entries. A part that lacks its `end` line, or has lost any line, is read as cut
//! short. A host that is started again appends a new part to its file.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry::Vacant;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kestrel_shred::Slot;
use serde::{Deserialize, Serialize};

use super::{Entry, Mode, Part, Record, RecordEvent};
use crate::digest::Digest;
use crate::script::Script;
use crate::time::Micros;

/// The version of this file format.
const FORMAT: u32 = 2;

/// Why records cannot be written or read.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message says it")]
pub enum RecordError {
    #[error("{0}: {1}")]
    Io(PathBuf, io::Error),
    #[error("{0}: the record has format {1}, but this program reads format {FORMAT}")]
    Format(PathBuf, u32),
    #[error("{0}: the record is of another run than the ones before it")]
    OtherRun(PathBuf),
    #[error("no event record was found")]
    Nothing,
}

/// A line that is not an [`Entry`].
#[derive(Serialize, Deserialize)]
#[serde(tag = "what", rename_all = "snake_case")]
enum Frame {
    Start {
        format: u32,
        mode: Mode,
        host: usize,
        genesis_unix_ms: Option<u64>,
        #[serde(rename = "plan")]
        script: Arc<Script>,
    },
    Proof {
        bytes: Hex,
    },
    Clock {
        offset: Option<Micros>,
    },
    End {
        at: Micros,
        entries: usize,
    },
}

#[derive(Serialize, Deserialize)]
struct Hex(#[serde(with = "hex")] Vec<u8>);

/// Collects one host's part of a record in memory, and optionally writes it to a file as it grows.
pub struct Recorder {
    mode: Mode,
    script: Arc<Script>,
    genesis_unix_ms: Option<u64>,
    part: Part,
    proofs: BTreeMap<Digest, Vec<u8>>,
    file: Option<(PathBuf, BufWriter<File>)>,
    /// The first failed write. After it nothing more is written, but the run goes on, and
    /// [`Self::finish`] returns the error.
    failure: Option<RecordError>,
}

impl Recorder {
    /// A recorder that keeps the record in memory only.
    pub fn new(mode: Mode, script: Arc<Script>, host: usize) -> Self {
        let part = Part { host, ..Part::default() };
        let proofs = BTreeMap::new();
        Self { mode, script, genesis_unix_ms: None, part, proofs, file: None, failure: None }
    }

    /// Sets the run's genesis time, so that its record is never merged with that of another run of
    /// the same scenario.
    pub fn at_genesis(self, unix_ms: u64) -> Self {
        Self { genesis_unix_ms: Some(unix_ms), ..self }
    }

    /// Also writes the record to `path`, replacing what is there. Call this before recording
    /// anything.
    pub fn writing(self, path: &Path) -> Result<Self, RecordError> {
        self.start(path, File::create(path))
    }

    /// Also writes the record to `path`, after the parts that this host wrote before it was
    /// stopped.
    pub fn appending(self, path: &Path) -> Result<Self, RecordError> {
        let file = File::options().create(true).append(true).open(path);
        // Start with a newline, because a power cut may have left the last line unfinished.
        self.start(path, file.and_then(|mut file| file.write_all(b"\n").map(|()| file)))
    }

    fn start(mut self, path: &Path, file: io::Result<File>) -> Result<Self, RecordError> {
        let file = file.map_err(|error| RecordError::Io(path.to_owned(), error))?;
        self.file = Some((path.to_owned(), BufWriter::new(file)));
        let (mode, host, script) = (self.mode, self.part.host, self.script.clone());
        let genesis_unix_ms = self.genesis_unix_ms;
        self.write(&Frame::Start { format: FORMAT, mode, host, genesis_unix_ms, script });
        self.sync();
        self.failure.take().map_or(Ok(self), Err)
    }

    /// Records one entry.
    pub fn note(&mut self, at: Micros, node: usize, event: RecordEvent) {
        let entry = Entry { at, node, event };
        self.write(&entry);
        self.part.entries.push(entry);
    }

    /// Records that a node reported an equivocation. `proof` is in the encoding that clients get.
    pub fn equivocation(&mut self, at: Micros, node: usize, slot: Slot, proof: &[u8]) {
        let digest = Digest::of(proof);
        if let Vacant(place) = self.proofs.entry(digest) {
            place.insert(proof.to_vec());
            self.write(&Frame::Proof { bytes: Hex(proof.to_vec()) });
        }
        self.note(at, node, RecordEvent::Equivocation { slot, proof: digest });
    }

    /// Records the latest estimate of [`Part::clock_offset`].
    pub fn set_clock_offset(&mut self, offset: Option<Micros>) {
        if std::mem::replace(&mut self.part.clock_offset, offset) != offset {
            self.write(&Frame::Clock { offset });
        }
    }

    /// The entries so far.
    pub fn entries(&self) -> &[Entry] {
        &self.part.entries
    }

    /// Makes the entries so far survive a power cut.
    pub fn sync(&mut self) {
        self.with_file(|file| {
            file.flush()?;
            // A pipe or a terminal cannot be synced, and need not be.
            if file.get_ref().metadata()?.is_file() { file.get_ref().sync_data() } else { Ok(()) }
        });
    }

    /// Marks the run as having ended normally at `at`, and returns the record.
    pub fn finish(mut self, at: Micros) -> Result<Record, RecordError> {
        self.part.ended = Some(at);
        self.write(&Frame::End { at, entries: self.part.entries.len() });
        self.sync();
        let Self { mode, script, part, proofs, failure, .. } = self;
        failure.map_or(Ok(Record { mode, script, parts: vec![part], proofs }), Err)
    }

    fn write(&mut self, line: &impl Serialize) {
        self.with_file(|file| {
            serde_json::to_writer(&mut *file, line)?;
            file.write_all(b"\n")
        });
    }

    fn with_file(&mut self, act: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) {
        if let Some((path, file)) = &mut self.file
            && let Err(error) = act(file)
        {
            self.failure = Some(RecordError::Io(path.clone(), error));
            self.file = None;
        }
    }
}

impl Record {
    /// Reads and merges records: each path is a file, or a folder to search for `.jsonl` files.
    ///
    /// A part that is missing or cut short is not an error here, because the checker reports it.
    pub fn read(paths: &[impl AsRef<Path>]) -> Result<Self, RecordError> {
        let mut files = Vec::new();
        for path in paths.iter().map(AsRef::as_ref) {
            find_files(path, &mut files).map_err(|e| RecordError::Io(path.to_owned(), e))?;
        }
        files.sort();
        files.dedup();
        let (mut record, mut genesis) = (None, None);
        for path in &files {
            read_file(path, &mut record, &mut genesis)?;
        }
        record.ok_or(RecordError::Nothing)
    }
}

fn find_files(path: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    if !path.is_dir() {
        files.push(path.canonicalize()?);
        return Ok(());
    }
    for child in path.read_dir()? {
        let child = child?;
        if child.file_type()?.is_dir() || child.path().extension().is_some_and(|e| e == "jsonl") {
            find_files(&child.path(), files)?;
        }
    }
    Ok(())
}

fn read_file(
    path: &Path,
    record: &mut Option<Record>,
    genesis: &mut Option<u64>,
) -> Result<(), RecordError> {
    let failed = |error| RecordError::Io(path.to_owned(), error);
    // Lines before this file's first `start` line belong to no part, and are skipped.
    let mut started = false;
    for line in BufReader::new(File::open(path).map_err(failed)?).split(b'\n') {
        let line = line.map_err(failed)?;
        let part = record.as_mut().filter(|_| started).and_then(|record| record.parts.last_mut());
        if let Ok(entry) = serde_json::from_slice(&line) {
            if let Some(part) = part {
                part.entries.push(entry);
            }
            continue;
        }
        match (serde_json::from_slice(&line), part) {
            (Ok(Frame::Start { format, .. }), _) if format != FORMAT => {
                return Err(RecordError::Format(path.to_owned(), format));
            }
            (Ok(Frame::Start { mode, host, genesis_unix_ms, script, .. }), _) => {
                let record = record.get_or_insert_with(|| Record {
                    mode,
                    script: script.clone(),
                    parts: Vec::new(),
                    proofs: BTreeMap::new(),
                });
                *genesis = genesis.or(genesis_unix_ms);
                if (record.mode, *genesis) != (mode, genesis_unix_ms)
                    || !record.script.is_same_run(&script)
                {
                    return Err(RecordError::OtherRun(path.to_owned()));
                }
                record.parts.push(Part { host, ..Part::default() });
                started = true;
            }
            (Ok(Frame::Proof { bytes: Hex(bytes) }), _) => {
                if let Some(record) = record {
                    record.proofs.insert(Digest::of(&bytes), bytes);
                }
            }
            (Ok(Frame::Clock { offset }), Some(part)) => part.clock_offset = offset,
            (Ok(Frame::End { at, entries }), Some(part)) if entries == part.entries.len() => {
                part.ended = Some(at);
            }
            // A damaged line is skipped. Its part then has no end, or the wrong count, and so reads
            // as cut short.
            _ => {}
        }
    }
    Ok(())
}
