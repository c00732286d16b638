//! The contract between the protocol and the store that keeps its blocks.
//! `kestrel_testkit::store_contract` checks every implementation against it.

use kestrel_broadcast::leader::led_slots::LedSlots;
use kestrel_link::cluster::epoch::{EpochDigest, EpochSpec};
use kestrel_shred::{
    BlockId, BlockInfo, BlockRef, EquivocationProof, Lanes, PublicKey, Set, SetId, Shred,
    SignedHeader, Slot, Witness,
};

/// What the client has told the node, and a restart must not undo.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub struct Instructions {
    /// No earlier slot may be signed. It allows nothing, since each process needs a floor from its client (S3).
    pub signing_floor: Option<Slot>,
    /// The blocks at which the rooted chains are to start: at most one for each lane.
    pub starts: Vec<BlockRef>,
    /// The starts in the config when it was last read. Only a config with other ones replaces `starts`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub configured_starts: Vec<BlockRef>,
    /// The slot back to which the rooted chain is to be filled in.
    pub fill_from: Option<Slot>,
    /// The places at which chains had begun before a recovery began them after a gap: at most one for each lane. The
    /// final blocks from there to such a chain's start are lost, and are not those that a late joiner never had.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost_from: Vec<Slot>,
    /// The digest of the validator file's leaders at the last start, by which the next refuses a changed file (I8).
    pub file_digest: Option<u64>,
    /// The latest takeover that the node knows of.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub term: Option<Term>,
    /// Only earlier releases set this. Without a `term`, it says that the host has heard a successor.
    #[serde(rename = "term_has_record", skip_serializing_if = "std::ops::Not::not")]
    pub has_seen_takeover: bool,
    /// The validator that those two are about, since a folder may be copied to another. Earlier releases named none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub term_of: Option<PublicKey>,
}

/// The time from one takeover to the next, in which one of a validator's hosts is the validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Term {
    /// It rises with each takeover. It is the time of that in milliseconds since 1970, unless a higher one was known.
    pub number: u64,
    /// The spare key of that host, the validator's key if it has none, or [`Self::UNKNOWN_HOST`].
    pub holder: PublicKey,
    /// That host signs no earlier slot.
    pub floor: Slot,
}

impl Term {
    /// The holder of a term that the node has only heard of, since packets carry nothing but its number.
    pub const UNKNOWN_HOST: PublicKey = PublicKey([0; 32]);
}

/// Something that is taken out of the store, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Dropped {
    /// A block that has lost to the root.
    Pruned(BlockRef),
    /// A block whose signer does not lead its slot.
    Voided(BlockRef),
}

impl Dropped {
    /// How many of the latest a store remembers.
    pub const KEPT: usize = 4096;

    /// The block, unless this is a proof.
    pub fn block(&self) -> Option<BlockRef> {
        match *self {
            Self::Pruned(block) | Self::Voided(block) => Some(block),
        }
    }

    /// Whether a subscriber that resumes from the root of slot `from` must hear of this, which was
    /// dropped while the root was at `at`. It may not have heard yet. Or an earlier replay from `from`
    /// may have told it of the block again, and have been cut off before the drop.
    ///
    /// What was dropped before the first root has `at` 0, and is always replayed. A node that fills
    /// in its chain replays roots that it never reported, so a subscriber's root does not show that
    /// it has heard.
    pub fn is_replayed(&self, at: Slot, from: Slot) -> bool {
        at >= from || at == Slot(0) || self.block().is_none_or(|block| block.slot >= from)
    }
}

/// How many of the latest slots with [witnesses](Write::Witness) a node keeps in mind. It asks the store for the others.
pub const KEPT_WITNESSES: usize = 1024;

/// One change to the store. Every write except a set, a witness and `Discard` must be durable
/// before it is acknowledged. Any write may be repeated, and a write that fails must leave everything
/// else as it was.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write {
    /// Keep a verified set, and make it readable at once. It replaces a damaged copy. Until a block
    /// claims the set, a restart may drop it.
    Set(Set),
    /// The same for a set that is fetched long after its slot, as in catching up. A store that is at its limit
    /// may put it off, and so sets the pace of catching up.
    BulkSet(Set),
    /// The same for a set of the next finalized block during a disk fault. The set and its block may take the
    /// space that the store has set aside, since rooting that block is what frees a full disk.
    FinalSet(Set),
    /// Make a block of these sets, given in order. The write fails if any of the sets is not held.
    /// If the block is already held, this replaces its damaged sets, and a rooted block stays
    /// rooted. If it is the parent of the rooted chain's first block, the chain now begins with it.
    ///
    /// The shred is of the last set. It is kept as a [witness](Self::Witness), and the write fails unless that is durable too.
    Block(BlockInfo, Vec<SetId>, Option<Shred>),
    /// Append these held blocks, oldest first, to the rooted chains of their lanes: all of them, or none.
    Root(Vec<BlockRef>),
    /// The same for a node that joins late: a lane's chain is empty, and the first of its blocks may
    /// have any parent. Held blocks in its slot or before it stay held.
    Start(Vec<BlockRef>),
    /// Begin the rooted chain with this held block, which is the parent of its first block.
    Extend(BlockRef),
    /// Remove these blocks, having first recorded each with the slot of its lane's root. What
    /// is absent is only recorded. If any of the blocks is rooted, the write fails and changes
    /// nothing. If it fails otherwise, some of them may be gone. No witness is touched.
    Drop(Vec<Dropped>),
    /// Drop the slot's sets that no block has claimed.
    Discard(Slot),
    /// Keep a witness for ever, and make it readable at once. A shred takes the place of its set's header. The store
    /// may forget a slot's witnesses once all of them are of its rooted block. A witness is durable once a later
    /// `Block` or `Sync` has succeeded, if no write but a `Set` has failed in between, and once the store is closed.
    Witness(Witness),
    /// The same for a witness that comes long after its slot, among many. A store that is at its limit may put it off.
    BulkWitness(Witness),
    /// Make the earlier witnesses durable.
    Sync,
    /// Note who led this slot, in place of any earlier note. It is kept for ever, unless the slot's block is rooted. If the
    /// write fails, the note can be read all the same, and the store tries it again with the next note or root.
    NoteLeader(Slot, PublicKey),
    /// Keep the proof, in place of any other of its slot and signer, for ever.
    Proof(EquivocationProof),
    /// Remember that this node may have signed this slot.
    Lead(Slot),
    /// Replace the client's instructions. A crash may leave some fields old and others new.
    Instructions(Instructions),
    /// Keep a validator set, in place of any with the same first slot.
    Epoch(EpochSpec),
    /// Forget the validator sets that begin before this slot, whether they are held or lost. If the
    /// write fails, they may be forgotten all the same.
    ForgetEpochs(Slot),
    /// Forget each lane's blocks and witnesses of the slots before this one and before its root. Its chain then begins
    /// with the next rooted block. Their notes may go too, but a slot with a proof keeps its leader as a note. From then
    /// on, a write that would [keep](Self::kept_slot) or root anything of those slots succeeds and changes nothing.
    Forget(Slot),
    /// Change nothing, but fail unless the disk takes writes and has room for this many more bytes.
    Trial(usize),
}

impl Write {
    /// Whether a leader waits for it before it signs.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Lead(_))
    }

    /// The slot of the set, block or witness that this write keeps.
    pub fn kept_slot(&self) -> Option<Slot> {
        match self {
            Self::Block(BlockInfo { block, .. }, ..) | Self::Extend(block) => Some(block.slot),
            Self::Witness(witness) | Self::BulkWitness(witness) => Some(witness.header().slot),
            _ => self.set().map(|set| set.header().slot),
        }
    }

    /// The set that this write keeps, whichever of the three kinds it is.
    pub fn set(&self) -> Option<&Set> {
        match self {
            Self::Set(set) | Self::BulkSet(set) | Self::FinalSet(set) => Some(set),
            _ => None,
        }
    }

    /// The witness that this write keeps by itself, whichever of the two kinds it is.
    pub fn witness(&self) -> Option<&Witness> {
        match self {
            Self::Witness(witness) | Self::BulkWitness(witness) => Some(witness),
            _ => None,
        }
    }
}

/// A write did not take effect. The driver logs why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFailed {
    /// The disk has no room for it. A smaller write may succeed.
    Full,
    /// The store is at its limit, and has put off a [`Write::BulkWitness`]. This is no fault.
    PutOff,
    Other,
}

/// What a store holds when it is opened. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// The end of the rooted chain of each lane that has one, by lane.
    pub roots: Vec<BlockRef>,
    /// The first block of each of those chains, unless its parent is genesis.
    pub starts: Vec<BlockInfo>,
    /// [The latest](Self::recently_rooted_per_lane) blocks of each rooted chain, by lane and then oldest first.
    /// Damage can make a lane's list begin later, but it has no gap and ends with the root.
    pub recently_rooted: Vec<BlockInfo>,
    /// Every completed block that is not on the rooted chain, whatever its slot.
    pub blocks: Vec<BlockInfo>,
    /// The slot and the signer of each proof, in order.
    pub proofs: Vec<(Slot, PublicKey)>,
    /// The latest [`KEPT_WITNESSES`] slots that have a witness, in order and each once.
    pub witnessed: Vec<Slot>,
    /// The latest [`Dropped::KEPT`] entries given to [`Write::Drop`], oldest first and each once,
    /// without those that were removed and are held again.
    pub dropped: Vec<Dropped>,
    /// The slots given to [`Write::Lead`]. If damage may have taken the latest, this is empty.
    pub led: LedSlots,
    /// The latest value given to [`Write::Instructions`]. If damage may have taken the latest, it
    /// has no signing floor and no signer.
    pub instructions: Instructions,
    /// By lane, the slot before which [`Write::Forget`] has taken effect. It is empty if that has in no lane.
    pub kept_from: Vec<Slot>,
    /// The validator sets given to [`Write::Epoch`] and not forgotten, in order.
    pub epochs: Vec<EpochSpec>,
    /// The highest slot given to [`Write::ForgetEpochs`]. If damage has taken it, this is 0.
    pub epochs_kept_from: Slot,
    /// The epochs that were given to [`Write::Epoch`], and that the store no longer has.
    pub lost_epochs: Vec<EpochDigest>,
}

impl Recovered {
    /// The most blocks in [`recently_rooted`](Self::recently_rooted) if there is one lane.
    pub const RECENTLY_ROOTED: usize = 4096;

    /// The same for each of several lanes.
    pub fn recently_rooted_per_lane(lanes: Lanes) -> usize {
        Self::RECENTLY_ROOTED / lanes.shares()
    }

    /// The latest rooted block of any lane.
    pub fn root(&self) -> Option<BlockRef> {
        self.roots.iter().copied().max()
    }
}

/// The store cannot tell now, which says nothing about the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unreadable;

/// The signer of the rooted chain's block in a slot; `None` if the chain has no block there.
pub type RootedSigner = Result<Option<PublicKey>, Unreadable>;

/// The reads that are needed to answer peers. Whatever is damaged or unreadable counts as absent
/// (D3), except for the rooted chain's index.
pub trait StoreReader {
    /// A set, whether or not a block has claimed it.
    fn set(&mut self, slot: Slot, id: SetId) -> Option<Set>;

    /// A set's header. This is called for hundreds of sets in a row, so it must not read data.
    fn header(&mut self, slot: Slot, id: SetId) -> Option<SignedHeader>;

    /// The completed blocks of a slot.
    fn blocks(&mut self, slot: Slot) -> Vec<BlockId>;

    /// The signer of the rooted chain's block in this slot.
    fn rooted_signer(&mut self, slot: Slot) -> RootedSigner;

    /// The latest [note](Write::NoteLeader) of this slot.
    fn noted_leader(&mut self, slot: Slot) -> Option<PublicKey>;

    /// The witnesses of a slot.
    fn witnesses(&mut self, slot: Slot) -> Vec<Witness>;

    /// The same, for a caller that must tell a failed read from a slot without any.
    fn try_witnesses(&mut self, slot: Slot) -> Result<Vec<Witness>, Unreadable> {
        Ok(self.witnesses(slot))
    }

    /// The latest slot up to `until` that has a witness.
    fn last_witnessed(&mut self, until: Slot) -> Option<Slot>;

    /// Whether [`Write::Forget`] has taken effect in this slot.
    fn is_forgotten(&mut self, slot: Slot) -> bool;

    /// The first block of each rooted chain, unless its parent is genesis.
    fn starts(&mut self) -> Vec<BlockInfo>;

    /// The proof that this key signed two versions of this slot.
    fn proof_against(&mut self, slot: Slot, signer: PublicKey) -> Option<EquivocationProof>;
}
