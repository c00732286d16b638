//! Asking peers for a block that the trees did not bring (T2, T3).

mod peers;
pub mod requests;
pub mod search;

use kestrel_link::wire::message::HEADERS_PER_MESSAGE;

/// The most headers in the answer to one request: enough for the largest block.
pub const HEADERS_PER_ANSWER: usize = 24 * HEADERS_PER_MESSAGE;

/// The most versions of a slot that are fetched without consensus having asked for them. The parent of a
/// held block is fetched besides if the client has awaited that, or the slot's leader could keep it out with others.
pub const MAX_VERSIONS: usize = 4;
