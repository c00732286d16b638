//! The text of a keeper's file, which has one line for each fact. Release 0.3.0 skips the lines that it does not know.

use kestrel_protocol::{Doubt, Heading, KeptLine, PageName, Reference, Share};
use kestrel_shred::Slot;

/// The word for a heading's doubt, and for whether the file is the first.
const STANDINGS: [((Option<Doubt>, bool), &str); 5] = [
    ((None, false), "sound"),
    ((None, true), "first"),
    ((Some(Doubt::New), true), "new"),
    ((Some(Doubt::Lost), false), "lost"),
    ((Some(Doubt::Damaged), false), "damaged"),
];

pub(super) fn text(lines: &[KeptLine]) -> String {
    lines.iter().filter_map(|&it| line(it)).collect()
}

fn line(line: KeptLine) -> Option<String> {
    let name = |it: PageName| {
        format!("{} {}", it.key, if it.is_of_first_epoch { "first" } else { "later" })
    };
    Some(match line {
        KeptLine::Booked(page, slot, it) => format!("booked {} {slot} {}\n", name(page), it.0),
        KeptLine::Released(page, slot, it) => format!("released {} {slot} {}\n", name(page), it.0),
        KeptLine::Rivals(page, slot, [first, second]) => {
            format!("rivals {} {slot} {} {}\n", name(page), first.0, second.0)
        }
        KeptLine::Barred(page, slot) => format!("barred {} {slot}\n", name(page)),
        KeptLine::Forgotten(slot) => format!("forgotten {slot}\n"),
        KeptLine::Met(key, [lowest, highest]) => format!("met {key} {lowest} {highest}\n"),
        KeptLine::Heading(Heading { id, term, doubt, is_first }) => {
            let standing = STANDINGS.iter().find(|it| it.0 == (doubt, is_first))?.1;
            format!("file {id} {term} {standing}\n")
        }
        KeptLine::Learnt(it) => format!("learnt {} {}\n", it.leader, it.epoch),
        KeptLine::Word(it, member) => format!("word {} {} {member}\n", it.leader, it.epoch),
        KeptLine::Reach(leader, slot) => format!("reach {leader} {slot}\n"),
        KeptLine::Found(_) => return None,
    })
}

/// What each whole line says, if it makes sense.
pub(super) fn parse_all(bytes: &[u8]) -> impl Iterator<Item = Option<KeptLine>> {
    let whole = bytes.split_inclusive(|&it| it == b'\n').filter(|it| it.ends_with(b"\n"));
    whole.map(|line| parse(str::from_utf8(line).ok()?))
}

/// The slot of a file that the operator has replaced by the words `bar SLOT`.
pub(super) fn parse_bar(bytes: &[u8]) -> Option<Slot> {
    str::from_utf8(bytes).ok()?.trim().strip_prefix("bar ")?.parse().ok().map(Slot)
}

fn parse(line: &str) -> Option<KeptLine> {
    let number = |word: &str| word.parse().ok();
    let page = |key: &str, epochs| {
        let is_of_first_epoch = ["later", "first"].iter().position(|&it| it == epochs)? == 1;
        Some(PageName { key: key.parse().ok()?, is_of_first_epoch })
    };
    let share =
        |key: &str, epoch| Some(Share { leader: key.parse().ok()?, epoch: Slot(number(epoch)?) });
    Some(match Vec::from_iter(line.split_whitespace())[..] {
        ["booked", key, epochs, slot, it] => {
            KeptLine::Booked(page(key, epochs)?, Slot(number(slot)?), Reference(number(it)?))
        }
        ["released", key, epochs, slot, it] => {
            KeptLine::Released(page(key, epochs)?, Slot(number(slot)?), Reference(number(it)?))
        }
        ["rivals", key, epochs, slot, first, second] => {
            let rivals = [number(first)?, number(second)?].map(Reference);
            KeptLine::Rivals(page(key, epochs)?, Slot(number(slot)?), rivals)
        }
        ["barred", key, epochs, slot] => KeptLine::Barred(page(key, epochs)?, Slot(number(slot)?)),
        ["forgotten", slot] => KeptLine::Forgotten(Slot(number(slot)?)),
        ["met", key, lowest, highest] => {
            KeptLine::Met(key.parse().ok()?, [number(lowest)?, number(highest)?])
        }
        ["learnt", key, epoch] => KeptLine::Learnt(share(key, epoch)?),
        ["word", key, epoch, member] => KeptLine::Word(share(key, epoch)?, member.parse().ok()?),
        ["reach", key, slot] => KeptLine::Reach(key.parse().ok()?, Slot(number(slot)?)),
        ["file", id, term, standing] => {
            let (doubt, is_first) = STANDINGS.iter().find(|it| it.1 == standing)?.0;
            KeptLine::Heading(Heading { id: number(id)?, term: number(term)?, doubt, is_first })
        }
        _ => return None,
    })
}
