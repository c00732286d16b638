//! Which of a validator's hosts is the validator, and the calls that change that.
//!
//! Each takeover begins a [`Term`], which names the new host by its spare key. A node is the validator only if
//! the latest term that it knows names it, or if it knows none and has no spare key. Otherwise it *stands by*.
//!
//! A term is begun by whoever can keep the old host from signing: a signer that the hosts share, or the old host
//! itself. Either has it on disk before the new host hears of it. See `journal/hot-spare.md`.

use kestrel_protocol::{NodeKeys, Term};
use kestrel_shred::{ClusterId, PublicKey, SecretKey, Slot};

use crate::client::command::LedgerCommand;
use crate::config::Config;
use crate::error::Error;
use crate::files::{generate_key, random};
use crate::node::Node;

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
         `kestrel take-over --from OLD`, or pass the bid through its HandOver (Node::hand_over)"
    )]
    NoFence,
    #[error("the signer has not begun the term: {0}")]
    Signer(String),
    #[error(
        "this node stands by, so it has nothing to hand over; ask the host that is the validator"
    )]
    StandsBy,
    #[error(
        "the ticket is not for this call at this node; a bid goes to another host of the same \
         validator, with the same `key_file`, and then back to the spare that made it"
    )]
    BadTicket,
    #[error(
        "the host {} has taken over since, in term {}; to take over from it, begin again",
        .0.holder, .0.number
    )]
    Overtaken(Term),
}

/// A spare's [bid](Node::bid), or the old host's [answer](Node::hand_over) to one. It is signed, and holds no secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket(pub Vec<u8>);

/// What a ticket says.
#[derive(Clone, Copy)]
struct Claim {
    term: Term,
    /// The spare's process for which the term's floor is enough. Another may have signed in the term already.
    process: u64,
    is_handed_over: bool,
}

/// The keys of one of a validator's hosts.
pub(crate) struct HostKeys {
    pub(crate) validator: NodeKeys,
    spare: Option<SecretKey>,
    /// Names this process, and is never 0.
    process: u64,
    /// The key under which the node stands by. No epoch lists it.
    standby: SecretKey,
    cluster: ClusterId,
}

impl HostKeys {
    pub(crate) fn new(config: &Config, key: PublicKey) -> Self {
        Self {
            validator: NodeKeys { key, transport_key: config.key.clone() },
            spare: config.spare_key.clone(),
            process: u64::from_le_bytes(random()).max(1),
            standby: config.spare_key.clone().unwrap_or_else(generate_key),
            cluster: config.cluster.id(),
        }
    }

    pub(crate) fn spare_key(&self) -> Option<PublicKey> {
        self.spare.as_ref().map(SecretKey::public)
    }

    /// The keys under which the node runs while this is the latest term that it knows.
    pub(crate) fn in_term(&self, term: Option<Term>) -> NodeKeys {
        match term.map(|it| it.holder) == self.spare_key() {
            true => self.validator.clone(),
            false => self.standing_by(),
        }
    }

    pub(crate) fn standing_by(&self) -> NodeKeys {
        self.standby.clone().into()
    }

    fn signed_part(&self, fields: &[u8]) -> Vec<u8> {
        [b"kestrel turbine takeover ticket", &self.cluster.0[..], &self.validator.key.0, fields]
            .concat()
    }

    fn write(&self, Claim { term, process, is_handed_over }: Claim) -> Ticket {
        let words = [term.number, term.floor.0, process, is_handed_over.into()];
        let fields = [&term.holder.0, words.map(u64::to_le_bytes).as_flattened()].concat();
        let signature = self.validator.transport_key.sign(&self.signed_part(&fields));
        Ticket([&fields[..], &signature].concat())
    }

    fn read(&self, ticket: &Ticket) -> Option<Claim> {
        let (fields, signature) = ticket.0.split_last_chunk()?;
        self.validator.transport_key.public().verify(&self.signed_part(fields), signature).ok()?;
        let (&holder, words) = fields.split_first_chunk()?;
        let words: [[u8; 8]; 4] = words.as_chunks().0.try_into().ok()?;
        let [number, floor, process, is_handed_over] = words.map(u64::from_le_bytes);
        let term = Term { number, holder: PublicKey(holder), floor: Slot(floor) };
        Some(Claim { term, process, is_handed_over: is_handed_over == 1 })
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
        let holder = self.spare_key().ok_or(TakeoverError::NoSpareKey)?;
        let cluster = self.cluster().await?;
        let listed = cluster.index_of(&self.key).map(|it| *cluster.transport_key(it));
        if listed != Some(self.host.validator.transport_key.public()) {
            return Err(TakeoverError::WrongKeys(self.key).into());
        }
        let next = |it: Term| it.number.saturating_add((it.holder != holder).into());
        let number = self.status().await?.term.map_or(1, next);
        let term = Term { number, holder, floor: Slot(0) };
        Ok(self.host.write(Claim { term, process: self.host.process, is_handed_over: false }))
    }

    /// Stops being the validator, in favour of the spare that has made `bid`, and returns the ticket with which that
    /// [takes over](Self::take_over). Blocks that are not fully signed are given up. The node then stands by, also
    /// after a restart.
    ///
    /// The node must have [its floor](crate::Transport::allow_signing_from), or it could not say what has been
    /// signed. If the ticket is lost, call again with a bid of the same spare, which will then need a floor too.
    pub async fn hand_over(&self, bid: &Ticket) -> Result<Ticket, Error> {
        let is_others = |it: &Claim| Some(it.term.holder) != self.spare_key() && !it.is_handed_over;
        let bid = self.host.read(bid).filter(is_others).ok_or(TakeoverError::BadTicket)?;
        let (term, is_new) =
            self.mailer().call(|reply| LedgerCommand::HandOver(bid.term, reply)).await?;
        self.enter_term(term).await?;
        let process = if is_new { bid.process } else { 0 };
        Ok(self.host.write(Claim { term, process, is_handed_over: true }))
    }

    /// Makes this spare the validator, and returns once that is on disk. The node keeps its chain, its readiness
    /// and its clients. Repeating the call is harmless.
    ///
    /// The ticket is the node's own [bid](Self::bid) if its signer can [fence](crate::Signer::begin_term) the old
    /// host. Otherwise it must be the old host's [answer](Self::hand_over) to that bid. Either gives the node its
    /// floor, but an answer does so only for the process that has made the bid.
    pub async fn take_over(&self, ticket: &Ticket) -> Result<Term, Error> {
        let is_own = |it: &Claim| Some(it.term.holder) == self.spare_key();
        let claim = self.host.read(ticket).filter(is_own).ok_or(TakeoverError::BadTicket)?;
        is_news(claim.term, self.status().await?.term)?;
        let (term, has_floor) = match self.signer.as_ref().and_then(|it| it.begin_term(claim.term))
        {
            Some(fencing) => (fencing.await.map_err(TakeoverError::Signer)?, true),
            None if claim.is_handed_over => (claim.term, claim.process == self.host.process),
            None => return Err(TakeoverError::NoFence.into()),
        };
        self.enter_term(term).await?;
        if has_floor {
            self.allow_signing_from(term.floor).await?;
        }
        Ok(term)
    }

    async fn enter_term(&self, term: Term) -> Result<(), Error> {
        self.mailer().call(|reply| LedgerCommand::EnterTerm(term, reply)).await
    }
}

/// Whether `term` is later than the `known` one. It is an error unless it is that, or the same.
pub(crate) fn is_news(term: Term, known: Option<Term>) -> Result<bool, TakeoverError> {
    match known {
        Some(known) if (known.number, known.holder) == (term.number, term.holder) => Ok(false),
        Some(known) if known.number >= term.number => Err(TakeoverError::Overtaken(known)),
        _ => Ok(true),
    }
}
