//! Dividing a set among the circle of a member that has fallen silent.
//!
//! Nobody knows what such a member lacks, and most likely it is dead. So its circle sends each set little more than once.
//! Every member works out that circle, and takes its own run of the indices. No two then send the same shred.
//!
//! Members seldom lose only their way out, but often crash together. So while several are silent, each is sent only what
//! a first wave under a relay map may have left short.

use kestrel_link::cluster::epoch::ValidatorIndex;
use kestrel_shred::Header;

use crate::policy::PROMISED_LOSS;
use crate::tree::{scale, split_mix};

/// The margin, in shreds for each root of a set's data shreds. That is over two standard deviations of its losses.
const MARGIN: f64 = 1.07;

/// From this many silent members in a circle on, they are taken to have crashed together.
pub(super) const SEVERAL: usize = 3;
/// Each of them is then sent this much of a set, and the margin.
const SHARE_FOR_SEVERAL: f64 = 0.3;

/// The indices of a set that `me` pushes, as one of these `pushers`. They are the highest, of which first waves have fewest.
pub(super) fn own_indices(
    header: &Header,
    (me, leader): (ValidatorIndex, ValidatorIndex),
    pushers: &[ValidatorIndex],
    is_one_of_several: bool,
) -> impl ExactSizeIterator<Item = u8> {
    // A leader keeps its own sets only if hardly anyone else is up to push them.
    let sharing = pushers.iter().filter(|&&it| it != leader);
    let part = match me == leader {
        true => Some((0, 1)),
        false => sharing.clone().position(|&it| it == me).zip(Some(sharing.count())),
    };
    let data = header.shape.data() as f64;
    let share = if is_one_of_several { SHARE_FOR_SEVERAL } else { 1.0 / (1.0 - PROMISED_LOSS) };
    let in_all = (data * share + MARGIN * data.sqrt()).ceil() as usize;
    let run = part.map_or(0..0, |(own, count)| {
        // The runs go round, since a small set has fewer shreds than there are pushers.
        let nth = (own + scale(split_mix(header.slot.0, header.number.into()), count)) % count;
        nth * in_all / count..(nth + 1) * in_all / count
    });
    let total = header.shape.total();
    run.map(move |nth| (total - 1 - nth % total) as u8)
}
