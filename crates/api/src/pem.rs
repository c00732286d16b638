//! PEM files as editors save them.

/// `pem` without the byte-order mark that may begin it, which would hide its first section.
pub(crate) fn unmarked(pem: &[u8]) -> &[u8] {
    pem.strip_prefix("\u{feff}".as_bytes()).unwrap_or(pem)
}
