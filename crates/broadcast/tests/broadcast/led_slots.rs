//! The record of the slots that a node may have signed.

use kestrel_broadcast::leader::led_slots::LedSlots;
use kestrel_shred::Slot;

const HOUR_SLOTS: u64 = 9000;

#[test]
fn the_record_of_led_slots_is_bounded_loses_none_and_gives_up_the_past_first() {
    let (mut led, root) = (LedSlots::default(), 10_000_000);
    let past = (0..100).map(|n| n * 100_000);
    let under_fast_clock = (0..100).map(|n| root + HOUR_SLOTS + 7 * n);
    let all = Vec::from_iter(past.chain(under_fast_clock).map(Slot));
    all.iter().for_each(|&slot| led.insert(slot, Some(slot.min(Slot(root)))));
    assert!(all.iter().all(|&slot| led.contains(slot)));
    assert!((root + 1..root + HOUR_SLOTS).all(|slot| !led.contains(Slot(slot))));
    assert_eq!(LedSlots::from_ranges(led.ranges().to_vec()), Some(led));
}
