//! Checking Ed25519 signatures, faster the more a key signs.
//!
//! This accepts exactly what `verify_strict` of `ed25519-dalek` does: `s` is canonical, `R` is the encoding of
//! `[s]B − [k]A`, and neither `R` nor the key `A` has a small order. A check of many at once would be faster, but
//! can accept others.
//!
//! One leader signs all the sets of a block. So the latest keys are kept decompressed, and a busy one gets a table of
//! its multiples, which replaces the 253 doublings of each check. All of it is public, so the time may vary.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, Mutex, OnceLock, PoisonError};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::ids::PublicKey;
use crate::keys::Signature;
use crate::prefetch::prefetch;

/// How many keys are kept: the leaders of 16 lanes, and those of the slot before. With tables they take 2.6 MB.
const KEPT_KEYS: usize = 32;

/// A table costs what it saves in about three checks. A key gets one after this many valid signatures, so that the
/// leaders of small blocks do not, and nobody can make the checks much dearer.
const VALID_BEFORE_TABLE: u32 = 12;

/// The bits of a digit. The base point's table is built only once, and so can be larger.
const KEY_DIGIT_BITS: usize = 4;
const BASE_DIGIT_BITS: usize = 6;

/// All threads share these. The one that was used last comes first.
static LATEST: Mutex<VecDeque<Arc<Verifier>>> = Mutex::new(VecDeque::new());

static BASE: LazyLock<Multiples<BASE_DIGIT_BITS>> =
    LazyLock::new(|| Multiples::of(ED25519_BASEPOINT_POINT));

/// Checks the signatures of one key.
pub(crate) struct Verifier {
    key: PublicKey,
    negated: EdwardsPoint,
    valid: AtomicU32,
    table: OnceLock<Multiples<KEY_DIGIT_BITS>>,
}

impl Verifier {
    /// `None` if `key` is not usable.
    pub fn of(key: &PublicKey) -> Option<Arc<Self>> {
        let mut latest = LATEST.lock().unwrap_or_else(PoisonError::into_inner);
        let verifier = match latest.iter().position(|kept| kept.key == *key) {
            Some(at) => latest.remove(at)?,
            None => Arc::new(Self::new(key)?),
        };
        latest.truncate(KEPT_KEYS - 1);
        latest.push_front(verifier.clone());
        Some(verifier)
    }

    fn new(key: &PublicKey) -> Option<Self> {
        let negated = -key.point()?.to_edwards();
        Some(Self { key: *key, negated, valid: AtomicU32::new(0), table: OnceLock::new() })
    }

    pub fn accepts(&self, message: &[u8], signature: &Signature) -> bool {
        let [r, s] = [0, 1].map(|half| signature.as_chunks().0[half]);
        let Some(s) = Scalar::from_canonical_bytes(s).into_option() else { return false };
        let k = challenge(&r, &self.key, message);
        let expected = match self.table.get() {
            Some(table) => BASE.times(&s) + table.times(&k),
            None => EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &self.negated, &s),
        };
        let is_valid = expected.compress().0 == r && !expected.is_small_order();
        if is_valid && self.valid.fetch_add(1, Ordering::Relaxed) == VALID_BEFORE_TABLE - 1 {
            self.table.get_or_init(|| Multiples::of(self.negated));
        }
        is_valid
    }
}

fn challenge(r: &[u8; 32], key: &PublicKey, message: &[u8]) -> Scalar {
    Scalar::from_hash(Sha512::new().chain_update(r).chain_update(key.0).chain_update(message))
}

/// For each place of a scalar that is written in signed digits of `BITS` bits, a point times each positive digit.
struct Multiples<const BITS: usize>(Vec<EdwardsPoint>);

impl<const BITS: usize> Multiples<BITS> {
    const LARGEST_DIGIT: usize = 1 << (BITS - 1);

    /// A scalar has 253 bits, and a carry may need one more.
    const PLACES: usize = 254_usize.div_ceil(BITS);

    fn of(mut unit: EdwardsPoint) -> Self {
        let mut multiples = Vec::with_capacity(Self::PLACES * Self::LARGEST_DIGIT);
        for _ in 0..Self::PLACES {
            let mut multiple = unit;
            multiples.push(multiple);
            for _ in 1..Self::LARGEST_DIGIT {
                multiple += unit;
                multiples.push(multiple);
            }
            unit = multiple + multiple;
        }
        Self(multiples)
    }

    fn times(&self, scalar: &Scalar) -> EdwardsPoint {
        let byte = |at: usize| scalar.as_bytes().get(at).map_or(0, |&byte| usize::from(byte));
        let places = self.0.chunks(Self::LARGEST_DIGIT).enumerate();
        let terms = places.scan(0, |carry, (place, multiples)| {
            let (at, shift) = (place * BITS / 8, place * BITS % 8);
            let value = ((byte(at) | byte(at + 1) << 8) >> shift) % (1 << BITS) + *carry;
            *carry = usize::from(value > Self::LARGEST_DIGIT);
            let digit = value.abs_diff(*carry << BITS);
            Some(digit.checked_sub(1).map(|it| (&multiples[it], *carry == 0)))
        });
        // A node that has slept finds no table in its caches. Asking for all the terms first lets the misses overlap.
        terms.clone().flatten().for_each(|(term, _)| prefetch(term));
        let mut sum = EdwardsPoint::default();
        for (term, is_positive) in terms.flatten() {
            if is_positive { sum += term } else { sum -= term }
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use proptest::prelude::*;

    use super::*;
    use crate::hash::padded;
    use crate::keys::SecretKey;

    /// The library's verdict, which must be ours with a table and without.
    fn verdict(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        let theirs = ed25519_dalek::VerifyingKey::from_bytes(&key.0)
            .is_ok_and(|key| key.verify_strict(message, &signature.into()).is_ok());
        assert_eq!(key.verify(message, signature).is_ok(), theirs);
        if let Some(ours) = Verifier::new(key) {
            assert_eq!(ours.accepts(message, signature), theirs, "without a table");
            ours.table.get_or_init(|| Multiples::of(ours.negated));
            assert_eq!(ours.accepts(message, signature), theirs, "with a table");
        }
        theirs
    }

    /// How many signatures are valid, of those whose key and `R` each have any point of small order added.
    fn valid_with_torsion(secret: u64, nonce: u64) -> usize {
        let (secret, nonce) = (Scalar::from(secret), Scalar::from(nonce));
        let is_valid = |&case: &usize| {
            let key =
                PublicKey((EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[case % 8]).compress().0);
            let r = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[case / 8 % 8]).compress().0;
            let s = nonce + challenge(&r, &key, &[case as u8]) * secret;
            verdict(&key, &[case as u8], &padded(&[&r, s.as_bytes()]))
        };
        (0..256).filter(is_valid).count()
    }

    #[test]
    fn points_of_small_and_mixed_order_are_judged_as_the_strict_rules_judge_them() {
        assert!((16..64).contains(&valid_with_torsion(5, 7)), "about one in eight");
        assert_eq!([valid_with_torsion(0, 7), valid_with_torsion(5, 0)], [0, 0]);
    }

    #[test]
    fn a_signature_is_not_valid_once_the_group_order_is_added_to_its_scalar() {
        let key = SecretKey::from_seed([1; 32]);
        let (mut signature, mut carry) = (key.sign(b"yes"), 1);
        for (byte, of_order_less_one) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(of_order_less_one) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        assert!(!verdict(&key.public(), b"yes", &signature));
    }

    #[test]
    fn only_valid_signatures_earn_a_key_its_table() {
        let key = SecretKey::from_seed([1; 32]);
        let (verifier, signature) = (Verifier::new(&key.public()).unwrap(), key.sign(b"yes"));
        for _ in 0..VALID_BEFORE_TABLE {
            assert!(!verifier.accepts(b"no", &signature) && verifier.table.get().is_none());
            assert!(verifier.accepts(b"yes", &signature));
        }
        assert!(verifier.table.get().is_some());
    }

    #[test]
    fn tables_multiply_by_scalars_that_repeat_any_byte() {
        let narrow = Multiples::<KEY_DIGIT_BITS>::of(ED25519_BASEPOINT_POINT);
        let repeating = (0..=255)
            .map(|byte| Scalar::from_bytes_mod_order(padded(&[&[byte; 31], &[byte % 16]])));
        for scalar in repeating.chain([-Scalar::ONE]) {
            assert_eq!(
                [BASE.times(&scalar), narrow.times(&scalar)],
                [EdwardsPoint::mul_base(&scalar); 2]
            );
        }
    }

    proptest! {
        #[test]
        fn a_signature_is_valid_until_any_bit_of_it_or_of_its_key_changes(seed: [u8; 32], message: Vec<u8>, bit in 0..768_usize) {
            let secret = SecretKey::from_seed(seed);
            let (mut key, mut signature) = (secret.public(), secret.sign(&message));
            prop_assert!(verdict(&key, &message, &signature));
            *signature.iter_mut().chain(&mut key.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            prop_assert!(!verdict(&key, &message, &signature));
        }
    }
}
