//! Opens the API's listening sockets.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tokio::net::{TcpListener, UnixListener, UnixSocket, UnixStream};

use crate::Address;

/// Whoever may write to a socket's file may call, so only its owner and group may.
const SOCKET_MODE: u32 = 0o660;

const BACKLOG: u32 = 128;

pub(super) enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener, SocketFile),
}

/// Removes a Unix socket's file when dropped.
pub(super) struct SocketFile(PathBuf);

impl Drop for SocketFile {
    fn drop(&mut self) {
        // If this fails, the next start replaces the file.
        let _ = fs::remove_file(&self.0);
    }
}

impl Listener {
    pub(super) async fn bind(address: &Address) -> io::Result<Self> {
        let path = match address {
            Address::Tcp(address) => return TcpListener::bind(address).await.map(Self::Tcp),
            Address::Unix(path) => path,
        };
        if is_left_by_a_crash(path).await {
            fs::remove_file(path)?;
        }
        let socket = UnixSocket::new_stream()?;
        socket.bind(path)?;
        let file = SocketFile(path.clone());
        // Nobody can connect before `listen`, so nobody gets in under the umask's permissions.
        fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
        Ok(Self::Unix(socket.listen(BACKLOG)?, file))
    }

    /// The address, with the port that the kernel chose if 0 was asked for.
    pub(super) fn address(&self) -> io::Result<Address> {
        match self {
            Self::Tcp(listener) => listener.local_addr().map(Address::Tcp),
            Self::Unix(_, SocketFile(path)) => Ok(Address::Unix(path.clone())),
        }
    }
}

async fn is_left_by_a_crash(path: &Path) -> bool {
    let refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
    fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket())
        && UnixStream::connect(path).await.is_err_and(refused)
}
