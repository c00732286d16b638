//! `kestrel sign`.

mod entry;
mod files;
mod guard;
mod records;
mod unused;

use std::convert::Infallible;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use kestrel_api::client::NodeStatus;
use kestrel_api::{Client, Code, Status};
use kestrel_node::{ClusterId, SecretKey, read_key_file};
use tokio::signal::unix::{SignalKind, signal};

use self::guard::Guard;
use self::records::{Records, default_record};
pub use self::records::{check_use_in_node, migrate_record, note_new_key, note_use_in_node};
use super::Connection;
use crate::Outcome;
use crate::log_queue::LogQueue;

/// Sign the blocks of a node that is configured with `remote_signer`, until stopped.
///
/// The signer connects again whenever the node restarts. It keeps its own guard against signing two
/// versions of a slot, so a node that has been broken into cannot make the validator equivocate.
///
/// For a hot spare, run a second signer: on a copy of the key, or on the same key file with a --record of its own.
#[derive(clap::Args)]
pub struct Args {
    /// The file with the validator's signing key.
    key_file: PathBuf,
    /// The id of the only cluster to sign for, as in the validator file.
    #[arg(long, value_name = "ID")]
    cluster: ClusterId,
    /// How many lanes that cluster has.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=256))]
    lanes: u64,
    /// The file that records the highest slot signed. It is made from the copy in KEY_FILE.slots,
    /// and without either the signer does not start [default: KEY_FILE.signed].
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    #[command(flatten)]
    node: Connection,
}

const RECONNECT_AFTER: Duration = Duration::from_millis(200);

/// How long a try may take until the node's first answer. After a cut, the kernel alone would try ever more seldom.
/// The `Sign` call has no limit: one that was given up could still come, and throw out its successor.
const TRY_PATIENCE: Duration = Duration::from_secs(5);

/// What outlasts a connection.
struct Life {
    started: SystemTime,
    has_connected: bool,
    /// Why the latest try to connect failed, which is said only once.
    complaint: String,
    /// Signing must not wait for standard error, nor end with it.
    log: LogQueue,
}

impl Life {
    fn log(&mut self, line: String) {
        let _ = self.log.lines.write_all((line + "\n").as_bytes());
    }
}

pub async fn run(args: Args) -> Outcome {
    let key = read_key_file(&args.key_file)?;
    let record = args.record.clone().unwrap_or(default_record(&args.key_file));
    let records = Records::open(&args.key_file, key.public(), &record, args.cluster)?;
    let mut guard = Guard::new(records, args.cluster, args.lanes.try_into()?, key.public());
    let (started, log) = (SystemTime::now(), LogQueue::start(io::stderr()));
    let mut life = Life { started, has_connected: false, complaint: String::new(), log };
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let ended = tokio::select! {
        error = keep_serving(&args, &key, &mut guard, &mut life) => Err(error),
        _ = terminate.recv() => Ok(ExitCode::SUCCESS),
        _ = interrupt.recv() => Ok(ExitCode::SUCCESS),
    };
    match (life.log.drain(), ended) {
        // Printing the error would block for as long as standard error does.
        (false, Err(_)) => Ok(ExitCode::FAILURE),
        (_, outcome) => outcome,
    }
}

/// Serves one connection after another, until connecting again cannot help.
async fn keep_serving(
    args: &Args,
    key: &SecretKey,
    guard: &mut Guard,
    life: &mut Life,
) -> anyhow::Error {
    loop {
        let Err(error) = serve(args, key, guard, life).await;
        let Some(status) = error.downcast_ref::<Status>().filter(|it| may_pass(it, life)) else {
            return error;
        };
        if life.complaint != status.message() {
            life.complaint = status.message().into();
            life.log(format!("waiting for the node: {}", life.complaint));
        }
        tokio::time::sleep(RECONNECT_AFTER).await;
    }
}

/// Whether connecting again may help. A signer that has been replaced must stop, or two would take
/// turns in throwing each other out.
fn may_pass(status: &Status, life: &Life) -> bool {
    use Code::*;
    match status.code() {
        // The token is read anew for each try, and the node's copy may have been changed before this one.
        Unauthenticated | PermissionDenied => life.has_connected,
        Unimplemented | Aborted | FailedPrecondition | InvalidArgument => false,
        _ => true,
    }
}

/// A signer for another cluster must get no further, or it would throw out the right one.
async fn connect(args: &Args) -> Result<(Client, NodeStatus)> {
    let client = args.node.open().await?;
    // A tunnel takes a connection at once, so only an answer shows that the wait for the node is over.
    let status = client.status().await?;
    let (cluster, lanes) = (status.cluster, u64::from(status.lane_count()));
    ensure!(
        cluster == args.cluster,
        "the node is of cluster {cluster}, and --cluster names another"
    );
    ensure!(
        lanes == args.lanes,
        "the node's cluster has {lanes} lanes; if its validator file agrees, give --lanes {lanes}"
    );
    Ok((client, status))
}

/// Connects, and answers requests until the call ends.
async fn serve(
    args: &Args,
    key: &SecretKey,
    guard: &mut Guard,
    life: &mut Life,
) -> Result<Infallible> {
    let tried = tokio::time::timeout(TRY_PATIENCE, connect(args)).await;
    let (client, status) = match tried.map_err(|_| Status::unavailable("it does not answer"))? {
        // Files that have been right once may be wrong for a moment, while someone edits them.
        Err(error) if life.has_connected && !error.is::<Status>() => {
            Err(Status::unavailable(format!("{error:#}")))?
        }
        client => client?,
    };
    // One that has had to wait for the node may have been replaced meanwhile, even if it has never signed.
    let is_returning =
        life.has_connected || life.started.elapsed().is_ok_and(|it| it >= RECONNECT_AFTER);
    let (public, started) = (key.public(), life.started);
    check_old_takeover(&guard.records, &status)
        .map_err(|error| Status::unavailable(format!("{error:#}")))?;
    let mut requests = client.sign_since(public, started, is_returning).await?;
    life.log(format!("signing as {public}"));
    life.has_connected = true;
    life.complaint.clear();
    loop {
        let request = requests.next().await?;
        let answer = guard.admit(&request).map(|()| key.sign(&request.message())).map_err(|why| {
            life.log(format!("refused: {why:#}"));
            format!("{why:#}")
        });
        requests.answer(&request, answer).await;
    }
}

/// A host that was replaced under an earlier release may have been stopped by nothing but its signer. It stays
/// stopped until bookings guard the key, or the operator has made it the validator again.
fn check_old_takeover(records: &Records, node: &NodeStatus) -> Result<()> {
    let Some((number, _)) = records.read()?.term else { return Ok(()) };
    ensure!(
        node.books_slots || node.term.is_some_and(|it| it.holder == node.key),
        "the key's record shows a takeover, in term {number}, and the validator does not book its slots; \
         upgrade the node, and set `books_slots = true` in its entry of an epoch; or stop its other hosts for \
         good, start this one without `spare_key_file`, and run `kestrel take-over --force --floor SLOT`"
    );
    Ok(())
}
