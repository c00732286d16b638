//! The entries of a validator set, as people write them in a validator file or an epoch's file.

use std::fmt;
use std::net::SocketAddr;

use kestrel_shred::PublicKey;
use serde::{Deserialize, Deserializer, de};

use crate::cluster::spec::Validator;

/// The digits that the largest stake keeps if stakes must be scaled. So many always fit TOML's integers.
const SCALED_DIGITS: usize = 18;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    key: PublicKey,
    transport_key: Option<PublicKey>,
    stake: Amount,
    #[serde(deserialize_with = "address")]
    address: SocketAddr,
    #[serde(default)]
    link_mbit: u32,
    #[serde(default)]
    books_slots: bool,
}

/// For `#[serde(deserialize_with)]`. Only the ratios of stakes matter. So unless all are whole numbers of 64 bits,
/// all are multiplied by one power of ten, and rounded up. That is done on the digits, so every node gets the same.
pub(super) fn validators<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Validator>, D::Error> {
    let entries = Vec::<Entry>::deserialize(from)?;
    let amounts = Vec::from_iter(entries.iter().map(|it| &it.stake));
    let whole = amounts.iter().map(|it| it.whole.parse().ok().filter(|_| it.fraction.is_empty()));
    let stakes = whole.collect::<Option<_>>().unwrap_or_else(|| scaled(&amounts));
    let validators = entries.iter().zip(stakes).map(|(entry, stake)| {
        let Entry { key, transport_key, address, link_mbit, books_slots, stake: _ } = *entry;
        Validator { key, transport_key, stake, address, link_mbit, books_slots }
    });
    Ok(validators.collect())
}

fn scaled(amounts: &[&Amount]) -> Vec<u64> {
    let places = amounts.iter().map(|it| it.fraction.len()).max().unwrap_or(0);
    let digits = Vec::from_iter(amounts.iter().map(|Amount { whole, fraction }| {
        let zeros = "0".repeat(places - fraction.len());
        format!("{whole}{fraction}{zeros}").trim_start_matches('0').to_owned()
    }));
    let excess = digits.iter().map(String::len).max().unwrap_or(0).saturating_sub(SCALED_DIGITS);
    let stakes = digits.iter().map(|digits| {
        let (kept, cut) = digits.split_at(digits.len().saturating_sub(excess));
        kept.parse().unwrap_or(0) + u64::from(cut.bytes().any(|digit| digit != b'0'))
    });
    stakes.collect()
}

/// The digits before and after the point. The fraction does not end in a zero.
struct Amount {
    whole: String,
    fraction: String,
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = number_as_text(from)?;
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, "0"));
        // A number of 256 bits has 78 digits.
        let is_digits =
            |it: &str| (1..=78).contains(&it.len()) && it.bytes().all(|it| it.is_ascii_digit());
        if !is_digits(whole) || !is_digits(fraction) {
            let examples = "1000, 32.5 or \"32000000000000000000\"";
            return Err(de::Error::custom(format!("`{text}` is not a stake such as {examples}")));
        }
        Ok(Self { whole: whole.into(), fraction: fraction.trim_end_matches('0').into() })
    }
}

fn address<'de, D: Deserializer<'de>>(from: D) -> Result<SocketAddr, D::Error> {
    let text = String::deserialize(from)?;
    text.parse().map_err(|_| {
        de::Error::custom(format!(
            "`{text}` is not IP:PORT, such as 192.0.2.1:9000 or [2001:db8::1]:9000. An epoch takes no \
             host name, because it must be the same whenever it is read"
        ))
    })
}

/// Reads a number of any size, with or without quotes.
pub(super) fn number_as_text<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    struct AsText;
    macro_rules! print_each {
        ($($visit:ident: $kind:ty),*) => {$(
            fn $visit<E>(self, value: $kind) -> Result<String, E> {
                Ok(value.to_string())
            }
        )*};
    }
    impl de::Visitor<'_> for AsText {
        type Value = String;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a number")
        }

        print_each!(visit_str: &str, visit_f64: f64, visit_i64: i64, visit_u64: u64);
        print_each!(visit_i128: i128, visit_u128: u128);
    }
    from.deserialize_any(AsText)
}

#[cfg(test)]
mod tests {
    use crate::cluster::spec::EpochSpec;

    fn read(stakes: &[&str], address: &str) -> Result<Vec<u64>, String> {
        let key = "07".repeat(32);
        let entry = |it| format!("[[validator]]\nkey='{key}'\nstake={it}\naddress='{address}'\n");
        let text = format!("first_slot = 1\n{}", String::from_iter(stakes.iter().map(entry)));
        let spec = toml::from_str::<EpochSpec>(&text).map_err(|error| error.to_string())?;
        Ok(spec.validators.iter().map(|it| it.stake).collect())
    }

    #[test]
    fn stakes_that_fit_stay_as_they_are_and_others_keep_their_ratios() {
        let read = |stakes: &[&str]| read(stakes, "127.0.0.1:1").unwrap();
        assert_eq!(read(&["18446744073709551615", "'7'", "3.0"]), [u64::MAX, 7, 3]);
        assert_eq!(read(&["32.5", "0.25", "100", "0"]), [3250, 25, 10_000, 0]);
        let e16 = 10_u64.pow(16);
        let in_wei = ["32_000_000_000_000_000_000", "'1500000000000000000'", "1", "0"];
        assert_eq!(read(&in_wei), [32 * e16, 15 * e16 / 10, 1, 0]);
        assert_eq!(read(&["32", "1.5", "'0.000000000000000001'", "0"]), read(&in_wei));
        assert_eq!(read(&[&format!("'64{}'", "0".repeat(70)), "1e70"]), [64 * e16, e16]);
    }

    #[test]
    fn what_is_no_stake_or_no_address_is_named() {
        for stake in ["-1", "nan", "'1,000'", "'1.000.000'", "''", "'32 ETH'"] {
            assert!(read(&[stake], "127.0.0.1:1").unwrap_err().contains("is not a stake"));
        }
        assert!(read(&["1"], "localhost:1").unwrap_err().contains("takes no host name"));
    }
}
