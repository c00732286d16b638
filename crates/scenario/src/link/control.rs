//! Counts the control packets that a node sends, by kind.

use std::collections::BTreeMap;
use std::fmt::Debug;

use kestrel_protocol::{Body, Message};

/// What tells the kinds apart without parsing a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// A message, by its first byte.
    Message(Option<u8>),
    Evidence,
    /// A greeting, or junk.
    Other,
}

/// The count of each kind, and its name once a well-formed packet has shown that.
#[derive(Clone, Debug, Default)]
pub(super) struct ControlTally(BTreeMap<Kind, (Option<String>, u64)>);

impl ControlTally {
    /// Counts a packet with this body, or a datagram without one.
    pub fn count(&mut self, body: Option<&Body>) {
        let kind = match body {
            Some(Body::Message(bytes)) => Kind::Message(bytes.first().copied()),
            Some(_) => Kind::Evidence,
            None => Kind::Other,
        };
        let (name, count) = self.0.entry(kind).or_default();
        *count += 1;
        if name.is_none() {
            *name = body.and_then(name_of);
        }
    }

    pub fn by_name(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::new();
        for (name, count) in self.0.values() {
            *counts.entry(name.as_deref().unwrap_or("other").into()).or_default() += count;
        }
        counts
    }
}

fn name_of(body: &Body) -> Option<String> {
    let Body::Message(bytes) = body else { return Some("evidence".into()) };
    Some(match Message::parse(bytes).ok()? {
        Message::Request(_, request) => format!("ask_{}", variant_name(&request)),
        message => variant_name(&message),
    })
}

/// The name of an enum's variant in snake case, so that a new message needs no entry here.
fn variant_name(value: &impl Debug) -> String {
    let mut name = String::new();
    for letter in format!("{value:?}").chars().take_while(char::is_ascii_alphabetic) {
        name.extend((letter.is_ascii_uppercase() && !name.is_empty()).then_some('_'));
        name.push(letter.to_ascii_lowercase());
    }
    name
}
