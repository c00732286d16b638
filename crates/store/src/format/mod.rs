//! What a data folder holds, and how each part is encoded. `docs/storage.md` specifies it.

pub(crate) mod archive_identity;
pub(crate) mod archive_record;
pub(crate) mod archived;
pub(crate) mod buckets;
pub(crate) mod chain;
pub(crate) mod chain_ends;
pub(crate) mod dropped;
pub(crate) mod epochs;
pub(crate) mod folder;
pub(crate) mod leaders;
pub(crate) mod manifest;
pub(crate) mod older_witnesses;
pub(crate) mod proof;
pub(crate) mod signing;
pub(crate) mod state;
pub(crate) mod witnesses;
