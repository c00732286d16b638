//! Opens the API's listening sockets.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tokio::net::{TcpListener, UnixListener, UnixSocket, UnixStream};

use super::connections::{Connection, Connections, Socket};
use super::unix_stream;
use crate::address::Address;

/// Whoever may write to a socket's file may call, so only its owner and group may.
const SOCKET_MODE: u32 = 0o660;

const BACKLOG: u32 = 128;

/// A listening socket, and the connections that it has admitted.
pub(super) struct Listener {
    socket: ListeningSocket,
    /// The bound address. If port 0 was asked for, this has the port that the kernel chose.
    pub(super) address: Address,
    pub(super) connections: Connections,
}

impl Listener {
    pub(super) async fn bind(address: &Address) -> io::Result<Self> {
        let socket = ListeningSocket::bind(address).await?;
        let address = socket.address()?;
        let connections = Connections::new(&address, matches!(address, Address::Unix(_)));
        Ok(Self { socket, connections, address })
    }

    /// The next connection. This never fails, and never exceeds the bounds of [`Connections`].
    pub(super) async fn next(&self) -> Connection {
        self.connections.admit(|| self.socket.accept()).await
    }
}

impl axum::serve::Listener for Listener {
    type Io = Connection;
    type Addr = ();

    async fn accept(&mut self) -> (Connection, ()) {
        (self.next().await, ())
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}

enum ListeningSocket {
    Tcp(TcpListener),
    Unix(UnixListener, SocketFile),
}

/// Removes a Unix socket's file when dropped.
struct SocketFile(PathBuf);

impl Drop for SocketFile {
    fn drop(&mut self) {
        // If this fails, the next start replaces the file.
        let _ = fs::remove_file(&self.0);
    }
}

impl ListeningSocket {
    async fn bind(address: &Address) -> io::Result<Self> {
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

    async fn accept(&self) -> io::Result<Box<dyn Socket>> {
        match self {
            Self::Tcp(listener) => {
                let (stream, _) = listener.accept().await?;
                // This fails only if the client has already gone, which the first read will show.
                let _ = stream.set_nodelay(true);
                Ok(Box::new(stream))
            }
            Self::Unix(listener, _) => {
                Ok(Box::new(unix_stream::UnixStream::new(listener.accept().await?.0)?))
            }
        }
    }

    fn address(&self) -> io::Result<Address> {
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
