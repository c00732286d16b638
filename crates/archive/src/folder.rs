//! An archive in a folder, which is usually on a file system that can be unmounted at any moment.
//!
//! The folder's path is looked up once for a series of calls, and all else is done relative to the
//! open folder. So no part of a write can land in the empty directory that an unmount leaves behind.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use kestrel_store::{Archive, ArchiveId};
use rustix::fs::{
    Access, AtFlags, Dir, Mode, OFlags, accessat, mkdirat, openat, renameat, unlinkat,
};
use rustix::io::Errno;

/// How much of an object is read back at a time.
const READ_BYTES: usize = 64 << 10;

/// The folder is open only while it is in use, so that it can be unmounted between uses.
#[derive(Debug)]
pub struct Folder(pub PathBuf);

impl Folder {
    fn open(&self) -> io::Result<OpenFolder> {
        let named =
            |it: io::Error| io::Error::new(it.kind(), format!("{}: {it}", self.0.display()));
        File::open(&self.0).map(OpenFolder).map_err(named)
    }
}

impl Archive for Folder {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.open()?.put(name, object)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.open()?.get(name, range)
    }

    fn put_from(&self, name: &str, len: u64, object: &mut dyn BufRead) -> io::Result<()> {
        self.open()?.put_from(name, len, object)
    }

    fn get_into(&self, name: &str, len: u64, sink: &mut dyn Write) -> io::Result<()> {
        self.open()?.get_into(name, len, sink)
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.open()?.list(prefix)
    }

    fn check_access(&self, name: &str) -> io::Result<()> {
        self.open()?.check_access(name)
    }

    fn pinned(&self) -> io::Result<Option<Arc<dyn Archive>>> {
        Ok(Some(Arc::new(self.open()?)))
    }
}

#[derive(Debug)]
struct OpenFolder(File);

impl OpenFolder {
    fn open(&self, name: &str, flags: OFlags) -> io::Result<File> {
        Ok(openat(&self.0, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666))?.into())
    }

    fn write_and_rename(
        &self,
        scratch: &str,
        name: &str,
        object: &mut dyn BufRead,
    ) -> io::Result<()> {
        let mut file = self.open(scratch, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        while let part @ [_, ..] = object.fill_buf()? {
            let len = file.write_all(part).map(|()| part.len())?;
            object.consume(len);
        }
        file.sync_all()?;
        Ok(renameat(&self.0, scratch, &self.0, name)?)
    }

    /// Reads an object if it is there.
    fn read<T>(
        &self,
        name: &str,
        read: impl FnOnce(&File) -> io::Result<T>,
    ) -> io::Result<Option<T>> {
        let file = match self.open(name, OFlags::RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        read(&file).map(Some).map_err(|cause| self.explain(cause))
    }

    /// Marks a failure of the medium as such. The store then reads the identity to learn whether the
    /// whole drive has failed, which the page cache must not hide.
    fn explain(&self, cause: io::Error) -> io::Error {
        if !matches!(Errno::from_io_error(&cause), Some(Errno::IO | Errno::BADMSG)) {
            return cause;
        }
        #[cfg(target_os = "linux")]
        if let Ok(identity) = self.open(ArchiveId::OBJECT, OFlags::RDONLY) {
            let _ = rustix::fs::fadvise(&identity, 0, None, rustix::fs::Advice::DontNeed);
        }
        io::Error::new(ErrorKind::InvalidData, cause)
    }

    /// Makes an object's name durable, and the names of the directories that lead to it.
    fn sync_names(&self, name: &str) -> io::Result<()> {
        directories(name).try_for_each(|dir| self.open(dir, OFlags::RDONLY)?.sync_all())?;
        self.0.sync_all()
    }
}

impl Archive for OpenFolder {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.put_from(name, object.len() as u64, &mut &object[..])
    }

    fn put_from(&self, name: &str, _len: u64, object: &mut dyn BufRead) -> io::Result<()> {
        for dir in directories(name) {
            match mkdirat(&self.0, dir, Mode::from_raw_mode(0o777)) {
                Ok(()) | Err(Errno::EXIST) => {}
                Err(error) => return Err(error.into()),
            }
        }
        // Other nodes may be writing the same object.
        let scratch = format!("{name}#{:016x}", getrandom::u64().map_err(io::Error::other)?);
        self.write_and_rename(&scratch, name, object).inspect_err(|_| {
            // If this fails too, the file only wastes space.
            let _ = unlinkat(&self.0, &scratch, AtFlags::empty());
        })?;
        self.sync_names(name)
    }

    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.read(name, |file| {
            let len = file.metadata()?.len().min(range.end).saturating_sub(range.start);
            let mut bytes = vec![0; len as usize];
            file.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
        })
    }

    fn get_into(&self, name: &str, len: u64, sink: &mut dyn Write) -> io::Result<()> {
        let mut copy =
            |file: &File| io::copy(&mut BufReader::with_capacity(READ_BYTES, file.take(len)), sink);
        // An operator may just have copied the object, or the node that wrote it may have been killed
        // before it synced the name.
        match self.read(name, |file| copy(file).and_then(|_| file.sync_data()))? {
            // No node would use the object without the identity.
            Some(()) => self.read(ArchiveId::OBJECT, File::sync_data).and(self.sync_names(name)),
            None => Ok(()),
        }
    }

    fn check_access(&self, name: &str) -> io::Result<()> {
        let named = |dir, it: io::Error| io::Error::new(it.kind(), format!("{dir}: {it}"));
        let mut deepest = ".";
        for dir in directories(name) {
            match self.open(dir, OFlags::RDONLY | OFlags::DIRECTORY) {
                Ok(_) => deepest = dir,
                Err(error) if error.kind() == ErrorKind::NotFound => break,
                Err(error) => return Err(named(dir, error)),
            }
        }
        let access = Access::WRITE_OK | Access::EXEC_OK;
        accessat(&self.0, deepest, access, AtFlags::empty()).map_err(|it| named(deepest, it.into()))
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let dir = match self.open(prefix, OFlags::RDONLY | OFlags::DIRECTORY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            Err(error) if error.kind() == ErrorKind::NotADirectory => {
                return Ok(vec![prefix.into()]);
            }
            dir => Dir::new(dir?)?,
        };
        let mut names = Vec::new();
        for entry in dir {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if !name.starts_with('.') {
                names.extend(self.list(&format!("{prefix}/{name}"))?);
            }
        }
        Ok(names)
    }
}

/// The directories that lead to an object, outermost first.
fn directories(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('/').map(|(end, _)| &name[..end])
}
