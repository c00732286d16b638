//! The folder that holds a run's files, and the janitor process that makes sure it is removed.
//!
//! A launcher that is killed cannot clean up. So the launcher first starts a janitor, in a process
//! group of its own, which does nothing but read a pipe. However the launcher ends, the pipe
//! closes, and the janitor removes the folder.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use kestrel_api::Address;
use kestrel_node::store::{OsDisk, Store};
use kestrel_shred::{ClusterId, Lanes};
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};

/// The hidden subcommand of `kestrel` that calls [`janitor`]. Its argument is the run's folder.
pub const JANITOR_COMMAND: &str = "cluster-janitor";

/// The name of every run's folder starts with this. The janitor refuses to remove any other folder.
const PREFIX: &str = "kestrel-run-";

/// The longest path of a run's folder that is used directly. A Unix socket's path has at most 107
/// bytes, and this leaves room for the socket's name.
const LONGEST_PATH: usize = 90;

/// The paths of the files in a run's folder.
#[derive(Clone, Debug)]
pub(crate) struct Layout(pub PathBuf);

impl Layout {
    pub fn script(&self) -> PathBuf {
        self.0.join("script.json")
    }

    pub fn validators(&self) -> PathBuf {
        self.0.join("validators.toml")
    }

    pub fn data(&self, node: usize) -> PathBuf {
        self.0.join(format!("{node}.data"))
    }

    /// The copy of a node's data that it gets back after a crash with an old disk.
    pub fn old_data(&self, node: usize) -> PathBuf {
        self.0.join(format!("{node}.old"))
    }

    pub fn log(&self, node: usize) -> PathBuf {
        self.0.join(format!("{node}.log"))
    }

    pub fn api(&self, node: usize) -> Address {
        Address::Unix(self.0.join(socket_name(node)))
    }

    /// Gives a node's API a second address, which is the same whichever node that is.
    pub fn link_api(&self, node: usize) -> io::Result<Address> {
        let link = self.0.join("api.sock");
        std::os::unix::fs::symlink(socket_name(node), &link)?;
        Ok(Address::Unix(link))
    }
}

fn socket_name(node: usize) -> String {
    format!("{node}.sock")
}

/// A run's folder. Dropping this value removes the folder.
pub(crate) struct Scratch {
    path: PathBuf,
    janitor: Option<Child>,
    /// The open folder, which is locked so that two launchers cannot share it.
    handle: File,
}

impl Scratch {
    /// A new folder in `parent`, which is removed even if this process is killed.
    pub fn temporary(parent: &Path, program: &Path) -> io::Result<Self> {
        let unique = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_nanos();
        Self::with_janitor(
            parent.join(format!("{PREFIX}{}-{unique:x}", std::process::id())),
            program,
        )
    }

    /// The same, with a name that never changes, so that a devnet's sockets keep their paths.
    pub fn for_devnet(parent: &Path, program: &Path) -> io::Result<Self> {
        let name = format!("{PREFIX}devnet");
        let path = parent.join(&name);
        // A folder that exists may be another user's, so it is neither used nor given to a janitor.
        match fs::DirBuilder::new().mode(0o700).create(&path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                Err(io::Error::other(format!(
                    "another devnet has the folder {name} here; stop that devnet, or choose another \
                 place with --data, or remove the folder if no devnet is running"
                )))
            }
            made => made.and_then(|()| Self::with_janitor(path, program)),
        }
    }

    fn with_janitor(path: PathBuf, program: &Path) -> io::Result<Self> {
        let janitor = Command::new(program)
            .arg(JANITOR_COMMAND)
            .arg(&path)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .process_group(0)
            .spawn()?;
        Self::open(path, Some(janitor))
    }

    /// The folder in `parent` for one host's share of a run. If this process is killed, the folder
    /// stays for the launcher that replaces it.
    pub fn resumable(parent: &Path, genesis_unix_ms: u64, host: usize) -> io::Result<Self> {
        Self::open(parent.join(format!("{PREFIX}{genesis_unix_ms}-host{host}")), None)
    }

    fn open(path: PathBuf, janitor: Option<Child>) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        let handle = File::open(&path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another launcher is running this host"),
            TryLockError::Error(error) => error,
        })?;
        // This flag makes ext4 spread the nodes' folders over its inode groups, so that they do not
        // contend for one. Other file systems refuse the flag, and do not need it.
        let _ =
            ioctl_getflags(&handle).and_then(|old| ioctl_setflags(&handle, old | IFlags::TOPDIR));
        Ok(Self { path, janitor, handle })
    }

    /// The paths in the folder. They are valid while this process lives, because a long path is
    /// shortened through `/proc`.
    pub fn layout(&self) -> Layout {
        if self.path.as_os_str().len() <= LONGEST_PATH {
            return Layout(self.path.clone());
        }
        Layout(format!("/proc/{}/fd/{}", std::process::id(), self.handle.as_raw_fd()).into())
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Err(error) = remove(&self.path) {
            say!("cannot remove {}: {error}", self.path.display());
        }
        if let Some(janitor) = &mut self.janitor {
            // Waiting closes the janitor's pipe. It finds the folder gone, and exits.
            let _ = janitor.wait();
        }
    }
}

/// The janitor's main function: waits until standard input closes, and then removes the run's
/// `folder`.
pub fn janitor(folder: &Path) -> io::Result<()> {
    if !folder.file_name().is_some_and(|name| name.to_string_lossy().starts_with(PREFIX)) {
        return Err(io::Error::other(format!("{} is not a run's folder", folder.display())));
    }
    io::copy(&mut io::stdin(), &mut io::sink())?;
    remove(folder)
}

/// Removes a folder in which dying nodes may still be creating files.
fn remove(folder: &Path) -> io::Result<()> {
    for _ in 0..100 {
        match fs::remove_dir_all(folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {}
            outcome => return outcome,
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Err(io::ErrorKind::DirectoryNotEmpty.into())
}

/// Makes a node's data folder, as `kestrel format` would.
pub(crate) fn format(data: &Path, cluster: ClusterId, lanes: Lanes) -> io::Result<()> {
    Store::format_with_lanes(Arc::new(OsDisk), data, cluster, lanes).map_err(io::Error::other)
}
