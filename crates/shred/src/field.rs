//! Arithmetic in GF(2¹⁶), on symbols as the Reed-Solomon code writes them (`docs/protocol.md`).
//!
//! Symbols add by xor. They multiply by adding their logarithms.

use std::sync::LazyLock;

/// An element of the field, in the code's Cantor basis.
pub(crate) type Symbol = u16;

/// The number of symbols that are not zero. Logarithms are taken modulo this.
pub(crate) const ORDER: u32 = 65_535;

/// The field's polynomial, `x¹⁶ + x⁵ + x³ + x² + 1`.
const POLYNOMIAL: u32 = 0x1_002d;

/// The polynomial that each bit of a symbol stands for.
const CANTOR_BASIS: [u16; 16] = [
    0x0001, 0xacca, 0x3c0e, 0x163e, 0xc582, 0xed2e, 0x914c, 0x4012, 0x6c98, 0x10d8, 0x6a72, 0xb900,
    0xfdb8, 0xfb34, 0xff38, 0x991e,
];

/// The tables take 256 kB, and are kept only if a relay ever garbles a shred.
pub(crate) static FIELD: LazyLock<Field> = LazyLock::new(Field::new);

pub(crate) struct Field {
    logs: Vec<u16>,
    powers: Vec<Symbol>,
}

impl Field {
    pub(crate) fn new() -> Self {
        let mut symbol_of = vec![0; 1 << 16];
        for symbol in 0..=Symbol::MAX {
            let bits = (0..16).filter(|bit| symbol >> bit & 1 == 1);
            symbol_of[usize::from(bits.fold(0, |sum, bit| sum ^ CANTOR_BASIS[bit]))] = symbol;
        }
        let times_x = |&power: &u32| Some((power << 1) ^ ((power >> 15) * POLYNOMIAL));
        let powers = std::iter::successors(Some(1), times_x).take(ORDER as usize);
        let powers = Vec::from_iter(powers.map(|power| symbol_of[power as usize]));
        let mut logs = vec![0; 1 << 16];
        for (log, &symbol) in powers.iter().enumerate() {
            logs[usize::from(symbol)] = log as u16;
        }
        Self { logs, powers }
    }

    /// The logarithm of `symbol`. That of zero is given as 0, so a zero factor in a sum of
    /// logarithms is skipped.
    pub(crate) fn log(&self, symbol: Symbol) -> u32 {
        self.logs[usize::from(symbol)].into()
    }

    /// `symbol` times the element whose logarithm is `log`.
    pub(crate) fn scale(&self, symbol: Symbol, log: u32) -> Symbol {
        if symbol == 0 { 0 } else { self.powers[((self.log(symbol) + log) % ORDER) as usize] }
    }

    pub(crate) fn multiply(&self, a: Symbol, b: Symbol) -> Symbol {
        if b == 0 { 0 } else { self.scale(a, self.log(b)) }
    }

    /// `b` must not be zero.
    pub(crate) fn divide(&self, a: Symbol, b: Symbol) -> Symbol {
        self.scale(a, ORDER - self.log(b))
    }
}
