//! The shared secret that a client must send in order to change a node.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use subtle::ConstantTimeEq;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};
use zeroize::Zeroizing;

const METADATA_KEY: &str = "authorization";

/// The least length of a token. Wrong guesses are not rate-limited, so a shorter one could be
/// guessed.
const MIN_LEN: usize = 16;

/// A bearer token. It is never printed, and is wiped when its last clone is dropped.
#[derive(Clone)]
pub struct Token(AsciiMetadataValue);

/// Text that cannot serve as a [`Token`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a token must be at least {MIN_LEN} printable ASCII characters, with no spaces")]
pub struct BadToken;

impl Token {
    /// Puts the token in a request's metadata.
    pub fn attach_to(&self, metadata: &mut MetadataMap) {
        metadata.insert(METADATA_KEY, self.0.clone());
    }

    /// Whether a request's metadata has this token. The comparison takes constant time, so it
    /// reveals nothing about a wrong guess.
    pub fn is_attached_to(&self, metadata: &MetadataMap) -> bool {
        let shown = metadata.get(METADATA_KEY);
        shown.is_some_and(|shown| shown.as_bytes().ct_eq(self.0.as_bytes()).into())
    }
}

/// The comparison takes constant time.
impl PartialEq for Token {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_bytes().ct_eq(other.0.as_bytes()).into()
    }
}

impl FromStr for Token {
    type Err = BadToken;

    /// White space around the token, such as a file's last newline, is ignored. So is a byte-order mark.
    fn from_str(text: &str) -> Result<Self, BadToken> {
        let text = text.trim_start_matches('\u{feff}').trim();
        if text.len() < MIN_LEN || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(BadToken);
        }
        let bytes = Bytes::from_owner(Zeroizing::new([b"Bearer ", text.as_bytes()].concat()));
        let mut value = AsciiMetadataValue::try_from(bytes).map_err(|_| BadToken)?;
        value.set_sensitive(true);
        Ok(Self(value))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}
