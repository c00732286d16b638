//! Erasure decoding by the additive FFT of Lin, Chung and Han, written once for all [`Vectors`].
//!
//! The code's polynomial times the locator is known at every point, since it is zero wherever the value is erased.
//! An inverse transform gives that product's coefficients, and a transform of its derivative gives each erased value,
//! times the locator's derivative there.
//!
//! A slab is taken one column at a time, so that the work stays in the nearest cache. A transform of up to 256 points
//! is made of two that each fit the registers: one within each group, and one across the groups.
//!
//! Everything here is inlined into [`Vectors::run`], and uses no closure, or it would not get that function's instructions.

use super::plan::{GROUP, Plan};
use super::subfield::{POINTS, SUBFIELD, Subfield};
use super::vectors::{Column, Vectors};
use crate::coding::PAYLOAD_BYTES;

const COLUMNS: usize = PAYLOAD_BYTES / size_of::<Column>();

/// A vector for each point, by group. The spare one keeps the groups from falling into the same sets of the cache.
type Grid<V> = [[<V as Vectors>::Vector; GROUP + 1]; POINTS / GROUP];

/// `for $i in 0..$count`, written out for a count of up to 16. Only constant indices let an array stay in registers.
macro_rules! unrolled {
    ($i:ident < $count:expr => $body:expr) => {
        unrolled!($i, $count, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
    };
    ($i:ident, $count:expr, $body:expr, $($value:literal)*) => {{
        $(if const { $value < $count } { let $i: usize = const { $value % $count }; $body; })*
    }};
}

/// Writes the rows that `plan` wants.
#[inline(always)]
pub(super) fn run<V: Vectors>(cpu: V, plan: &mut Plan) {
    let field = &*SUBFIELD;
    let fft = Fft { cpu, field, weights: &field.locator_weights(&plan.erased) };
    let (mut within, mut across): (Grid<V>, Grid<V>) = ([[fft.zero(); _]; _], [[fft.zero(); _]; _]);
    for column in 0..COLUMNS {
        fft.read(plan, column, &mut within);
        match plan.groups {
            1 => {}
            2 => fft.derive_across::<2>(&within, &mut across),
            4 => fft.derive_across::<4>(&within, &mut across),
            8 => fft.derive_across::<8>(&within, &mut across),
            _ => fft.derive_across::<16>(&within, &mut across),
        }
        fft.write(plan, column, &within, &across);
    }
}

#[derive(Clone, Copy)]
struct Fft<'a, V> {
    cpu: V,
    field: &'a Subfield,
    weights: &'a [u8; POINTS],
}

/// Which way a transform goes, and over which points.
#[derive(Clone, Copy)]
struct Pass {
    is_inverse: bool,
    /// The first point of the group; `None` across the groups, where some factors are known to be zero.
    first: Option<usize>,
}

impl<V: Vectors> Fft<'_, V> {
    /// Weights one column of the given rows, and takes the inverse transform within each group.
    #[inline(always)]
    fn read(self, plan: &Plan, column: usize, within: &mut Grid<V>) {
        for (group, out) in within.iter_mut().enumerate().take(plan.groups) {
            let (first, mut values) = (group * GROUP, [self.zero(); GROUP]);
            for at in plan.given[group] {
                let row = &plan.rows[first + at][..COLUMNS];
                self.cpu.prefetch(&row[(column + 1) % COLUMNS]);
                let split = self.cpu.mix(self.cpu.load(&row[column]), &self.field.split);
                values[at] = self.times(split, self.weights[first + at]);
            }
            if !plan.given[group].is_empty() {
                self.transform(&mut values, Pass { is_inverse: true, first: Some(first) });
            }
            unrolled!(at < GROUP => out[at] = values[at]);
        }
    }

    /// The derivative is a sum over the bits of a coefficient's index. This computes the part for the bits that name
    /// the group. For the other part the transforms across the groups cancel, so [`Self::write`] adds it.
    #[inline(always)]
    fn derive_across<const GROUPS: usize>(self, within: &Grid<V>, across: &mut Grid<V>) {
        for at in 0..GROUP {
            let mut values = [self.zero(); GROUPS];
            unrolled!(group < GROUPS => values[group] = within[group][at]);
            self.transform(&mut values, Pass { is_inverse: true, first: None });
            self.derive(&mut values);
            self.transform(&mut values, Pass { is_inverse: false, first: None });
            unrolled!(group < GROUPS => across[group][at] = values[group]);
        }
    }

    /// Completes the derivative, transforms it within each group, and writes one column of the wanted rows.
    #[inline(always)]
    fn write(self, plan: &mut Plan, column: usize, within: &Grid<V>, across: &Grid<V>) {
        for group in 0..plan.groups {
            if plan.wanted[group].is_empty() {
                continue;
            }
            let (first, mut values) = (group * GROUP, [self.zero(); GROUP]);
            unrolled!(at < GROUP => values[at] = within[group][at]);
            self.derive(&mut values);
            unrolled!(at < GROUP => values[at] = self.cpu.xor(values[at], across[group][at]));
            self.transform(&mut values, Pass { is_inverse: false, first: Some(first) });
            for at in plan.wanted[group] {
                let row = &mut plan.rows[first + at][..COLUMNS];
                self.cpu.prefetch(&row[(column + 1) % COLUMNS]);
                let split = self.times(values[at], self.weights[first + at]);
                row[column] = self.cpu.store(self.cpu.mix(split, &self.field.join));
            }
        }
    }

    #[inline(always)]
    fn transform<const N: usize>(self, values: &mut [V::Vector; N], pass: Pass) {
        let [a, b, c, d] = if pass.is_inverse { [0, 1, 2, 3] } else { [3, 2, 1, 0] };
        self.butterflies(values, pass, a);
        self.butterflies(values, pass, b);
        self.butterflies(values, pass, c);
        self.butterflies(values, pass, d);
    }

    /// Combines each pair of values whose places differ only in `bit`.
    #[inline(always)]
    fn butterflies<const N: usize>(self, values: &mut [V::Vector; N], pass: Pass, bit: usize) {
        if 1 << bit >= N {
            return;
        }
        unrolled!(pair < N / 2 => {
            let block = pair >> bit << (bit + 1);
            let low = block | (pair & ((1 << bit) - 1));
            let high = low | 1 << bit;
            if pass.is_inverse {
                values[high] = self.cpu.xor(values[high], values[low]);
            }
            if pass.first.is_some() || block > 0 {
                // In a Cantor basis, the polynomial that vanishes on the first 2ⁿ points shifts a point right by n bits.
                let factor = (pass.first.unwrap_or(0) | block) >> bit;
                values[low] = self.cpu.xor(values[low], self.times(values[high], factor as u8));
            }
            if !pass.is_inverse {
                values[high] = self.cpu.xor(values[high], values[low]);
            }
        });
    }

    /// Each coefficient of the derivative is the sum of those whose index has one more bit set.
    #[inline(always)]
    fn derive<const N: usize>(self, values: &mut [V::Vector; N]) {
        unrolled!(at < N => {
            values[at] = self.zero();
            unrolled!(bit < 4 => if at & 1 << bit == 0 && 1 << bit < N {
                values[at] = self.cpu.xor(values[at], values[at | 1 << bit]);
            });
        });
    }

    #[inline(always)]
    fn times(self, vector: V::Vector, factor: u8) -> V::Vector {
        self.cpu.map(vector, &self.field.times[usize::from(factor)])
    }

    #[inline(always)]
    fn zero(self) -> V::Vector {
        self.cpu.load(&[0; _])
    }
}
