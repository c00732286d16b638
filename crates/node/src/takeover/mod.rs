//! Which of a validator's hosts is the validator, and the calls that change that.
//!
//! Each takeover begins a [`Term`], which names the new host by its spare key. A node is the validator only if
//! the latest term that it knows names it, or if it knows none and has no spare key. Otherwise it *stands by*.
//!
//! A term is begun by whoever can keep the old host from signing: a signer that the hosts share, the old host
//! itself, or an operator who has turned that off. A host that cannot show that the term which it knows is the latest
//! stands by. See `journal/hot-spare.md` and `journal/right-to-sign.md`.

mod origin;
mod record;
mod tenure;
mod ticket;
mod writer;

use kestrel_protocol::{NodeKeys, Term};
use kestrel_shred::{ClusterId, PublicKey, SecretKey, Slot};

pub use self::origin::mark_if_copied;
pub(crate) use self::record::Trace;
pub(crate) use self::tenure::{Tenure, Warrant};
pub(crate) use self::ticket::Claim;
pub use self::ticket::Ticket;
use crate::client::command::LedgerCommand;
use crate::config::Config;
use crate::error::Error;
use crate::files::{generate_key, random};
use crate::node::Node;
use crate::reply::Replier;

/// Why a bid, a handover or a takeover is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
#[non_exhaustive]
pub enum TakeoverError {
    #[error(
        "this node is no spare; restart it with a key of its own as `spare_key_file` (Config::spare_key)"
    )]
    NoSpareKey,
    #[error(
        "this node could not be the validator {0}, since its epochs do not list that key with the \
         transport key that it holds; give it the validator's `key_file` and signer, and its epochs"
    )]
    WrongKeys(PublicKey),
    #[error(
        "no shared signer can stop the old host from signing, so that must hand over: run \
         `kestrel take-over --from OLD`, or pass the bid through its HandOver (Node::hand_over); if \
         that host is off for good, use --force"
    )]
    NoFence,
    #[error("the signer has not begun the term: {0}")]
    Signer(String),
    #[error(
        "this node stands by, so it has nothing to hand over; ask the host that is the validator, \
         or if no host is, run `kestrel take-over --force`"
    )]
    StandsBy,
    #[error(
        "the spare knows of term {0}, which is later than this node's, so stop this node, and ask the host \
         that is the validator; if no other host is, run `kestrel take-over --force`"
    )]
    Outdated(u64),
    #[error(
        "the ticket has lapsed, since this node has lost its record of terms or heard of a later \
         one; begin again"
    )]
    Lapsed,
    #[error(
        "the handover was interrupted, and another host may have taken over since; if one \
         has, ask that; if every other host stands by or stays off, run `kestrel take-over` again with \
         --force and --floor added (Node::force_take_over)"
    )]
    Interrupted,
    #[error(
        "the record of terms cannot be written to {0}; make that directory and let the node write there, \
         or name another as `terms_dir` (Config::terms_dir), and try again"
    )]
    Record(String),
    #[error(
        "the spare cannot write its record of terms, as its log says; make the directory \
         SPARE_KEY_FILE.terms and let the spare write there, or name another as `terms_dir` \
         (Config::terms_dir), and try again"
    )]
    SpareKeepsNoRecord,
    #[error(
        "this node has signed slot {0}, which is far ahead of its clock, and the spare could sign nothing \
         before that; to fail over all the same, stop this node, run `kestrel take-over --force`, and \
         leave empty the slots that were signed too early"
    )]
    SignedFarAhead(Slot),
    #[error(
        "the ticket is not for this call at this node; a bid goes to another host of the same \
         validator, with the same `key_file` and release, and then back to the spare that made it"
    )]
    BadTicket,
    #[error(
        "the host {} has taken over since, in term {}; to take over from it, begin again, and \
         if that is refused too, set the two hosts' clocks right",
        .0.holder, .0.number
    )]
    Overtaken(Term),
    #[error(
        "this node has become the validator, in term {0}, so force no other host; but it may stand by \
         after a restart, until the call has been repeated with success: {1}"
    )]
    Unsaved(u64, String),
}

/// What the calls below, and the signer, ask of the packet thread.
pub(crate) enum TermCommand {
    Bid(Replier<Claim>),
    /// Answered when the record of terms has all decisions so far. It also shows that the record can be written.
    Save(Replier<()>),
    HandOver(Claim, Replier<Claim>),
    /// Whether `Enter` would be taken. It changes nothing.
    Check(Term, Warrant, Replier<()>),
    /// Answered when the term is in the data folder. If it `gives_floor`, a process that has no floor gets the term's.
    Enter {
        term: Term,
        warrant: Warrant,
        gives_floor: bool,
        reply: Replier<()>,
    },
}

/// The keys of one of a validator's hosts.
pub(crate) struct HostKeys {
    pub(crate) validator: NodeKeys,
    spare: Option<SecretKey>,
    /// Names this process, and is never 0.
    process: u64,
    /// The key under which the node stands by. No epoch can list it, since no other process knows it.
    standby: PublicKey,
    cluster: ClusterId,
}

impl HostKeys {
    pub(crate) fn new(config: &Config, key: PublicKey) -> Self {
        Self {
            validator: NodeKeys { key, transport_key: config.key.clone() },
            spare: config.spare_key.clone(),
            process: u64::from_le_bytes(random()).max(1),
            standby: generate_key().public(),
            cluster: config.cluster.id(),
        }
    }

    pub(crate) fn spare_key(&self) -> Option<PublicKey> {
        self.spare.as_ref().map(SecretKey::public)
    }

    /// The keys under which the node runs before any takeover.
    pub(crate) fn first(&self) -> NodeKeys {
        if self.spare.is_some() { self.standing_by() } else { self.validator.clone() }
    }

    pub(crate) fn standing_by(&self) -> NodeKeys {
        NodeKeys {
            key: self.standby,
            transport_key: self.spare.clone().unwrap_or_else(generate_key),
        }
    }
}

impl Node {
    /// The public half of [`Config::spare_key`].
    pub fn spare_key(&self) -> Option<PublicKey> {
        self.host.spare_key()
    }

    /// This spare's bid to be the validator, for [`Self::take_over`]. Making one changes nothing. It lapses when
    /// another host takes over, so a call that was held up cannot undo a later one.
    pub async fn bid(&self) -> Result<Ticket, Error> {
        self.spare_key().ok_or(TakeoverError::NoSpareKey)?;
        let cluster = self.cluster().await?;
        let listed = cluster.index_of(&self.key).map(|it| *cluster.transport_key(it));
        if listed != Some(self.host.validator.transport_key.public()) {
            return Err(TakeoverError::WrongKeys(self.key).into());
        }
        let claim = self.ask(TermCommand::Bid).await?;
        let memory = self.ask(TermCommand::Save).await.map_or(0, |()| claim.memory);
        Ok(self.host.write(Claim { memory, ..claim }))
    }

    /// Stops being the validator, in favour of the spare that has made `bid`, and returns the ticket with which that
    /// [takes over](Self::take_over). Blocks that are not fully signed are given up. The node then stands by, also
    /// after a restart.
    ///
    /// The node must have [its floor](crate::Transport::allow_signing_from), or it could not say what has been
    /// signed. If the ticket is lost, call again with a bid of the same spare, and [force](Self::force_take_over) that.
    pub async fn hand_over(&self, bid: &Ticket) -> Result<Ticket, Error> {
        let is_others = |it: &Claim| Some(it.term.holder) != self.spare_key() && !it.is_handed_over;
        let bid = self.host.read(bid).filter(is_others).ok_or(TakeoverError::BadTicket)?;
        if bid.memory == 0 {
            return Err(TakeoverError::SpareKeepsNoRecord.into());
        }
        // The validator must not stop for a handover that cannot be recorded.
        if !self.status().await?.stands_by {
            self.ask(TermCommand::Save).await?;
        }
        let answer = self.ask(|reply| TermCommand::HandOver(bid, reply)).await?;
        self.signer.iter().for_each(|it| it.note_handover(answer.term));
        self.ask(TermCommand::Save).await.map(|()| self.host.write(answer))
    }

    /// Makes this spare the validator, and returns once that is on disk. The node keeps its chain, its readiness
    /// and its clients. Repeating the call is harmless. After [`TakeoverError::Unsaved`] it is the validator all the same.
    ///
    /// The ticket is the node's own [bid](Self::bid) if its signer can [fence](crate::Signer::begin_term) the old
    /// host. Otherwise it must be the old host's [answer](Self::hand_over) to that bid. Either gives the node its floor.
    ///
    /// An answer that is repeated, or was given to an earlier process, counts only as a bid, since another host may have
    /// been forced to take over meanwhile. Without a fence, the call then fails with [`TakeoverError::Interrupted`].
    pub async fn take_over(&self, ticket: &Ticket) -> Result<Term, Error> {
        let claim = self.own_claim(ticket)?;
        if !claim.is_handed_over {
            return self.fence(claim.term).await;
        }
        if claim.process == self.host.process {
            return self.succeed(claim).await;
        }
        let warrant = Warrant::Memory(claim.memory);
        self.ask(|reply| TermCommand::Check(claim.term, warrant, reply)).await?;
        match self.fence(claim.term).await {
            Err(Error::Takeover(TakeoverError::NoFence | TakeoverError::Signer(_))) => {
                self.enter_term(claim.term, Warrant::Held, false).await
            }
            outcome => outcome,
        }
    }

    /// Takes over from a host that may still be signing.
    async fn fence(&self, claim: Term) -> Result<Term, Error> {
        self.ask(|reply| TermCommand::Check(claim, Warrant::Bid, reply)).await?;
        let fencing = self.signer.as_ref().and_then(|it| it.begin_term(claim));
        let term = fencing.ok_or(TakeoverError::NoFence)?.await.map_err(TakeoverError::Signer)?;
        self.enter_term(term, Warrant::Signer, true).await
    }

    /// Like [`Self::take_over`] with this node's own `bid`, or any answer to one, for when no host can hand over and no signer can fence.
    ///
    /// You promise that every other host stays off or goes on standing by, and that the key has never signed `floor` or a
    /// later slot. If that is false, a slot can be signed twice.
    pub async fn force_take_over(&self, bid: &Ticket, floor: Slot) -> Result<Term, Error> {
        let claim = self.own_claim(bid)?;
        let term = Term { floor: floor.max(claim.term.floor), ..claim.term };
        let term = self.succeed(Claim { term, ..claim }).await?;
        // A call that is repeated may correct the floor.
        self.allow_signing_from(floor).await.map(|()| term).map_err(|it| after_entering(term, it))
    }

    fn own_claim(&self, ticket: &Ticket) -> Result<Claim, TakeoverError> {
        let is_own = |it: &Claim| Some(it.term.holder) == self.spare_key();
        self.host.read(ticket).filter(is_own).ok_or(TakeoverError::BadTicket)
    }

    /// Takes over from a host that has stopped signing already.
    async fn succeed(&self, claim: Claim) -> Result<Term, Error> {
        let warrant = Warrant::Memory(claim.memory);
        self.ask(|reply| TermCommand::Check(claim.term, warrant, reply)).await?;
        match self.signer.as_ref().and_then(|it| it.adopt_term(claim.term)) {
            Some(fencing) => {
                let term = fencing.await.map_err(TakeoverError::Signer)?;
                self.enter_term(term, Warrant::Signer, true).await
            }
            None => {
                self.ask(TermCommand::Save).await?;
                self.enter_term(claim.term, warrant, claim.process == self.host.process).await
            }
        }
    }

    async fn enter_term(
        &self,
        term: Term,
        warrant: Warrant,
        gives_floor: bool,
    ) -> Result<Term, Error> {
        let entered = self.ask(|reply| TermCommand::Enter { term, warrant, gives_floor, reply });
        entered.await.map_err(|it| after_entering(term, it))?;
        match (self.ask(TermCommand::Save).await, warrant) {
            // A signer keeps the term for a host that cannot.
            (Ok(()), _) | (_, Warrant::Signer) => Ok(term),
            (Err(error), _) => Err(after_entering(term, error)),
        }
    }

    async fn ask<T>(&self, command: impl FnOnce(Replier<T>) -> TermCommand) -> Result<T, Error> {
        self.mailer().call(|reply| LedgerCommand::Term(command(reply))).await
    }
}

/// A term has effect before it is saved, so a failure to save it must not read like a refusal.
fn after_entering(term: Term, error: Error) -> Error {
    match error {
        Error::DiskFault | Error::Takeover(TakeoverError::Record(_)) => {
            TakeoverError::Unsaved(term.number, error.to_string()).into()
        }
        refusal => refusal,
    }
}
