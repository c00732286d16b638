//! The figures that tell refused bytes from late ones.

use super::*;

/// Blocks of 1 kB for 4 s, and then of 3 kB.
fn windowed() -> Record {
    ideal::record(&format!(
        "{QUIET}load = [{{ times = 3, from_slot = 10 }}]
        window = [{{ name = 'calm', until_slot = 10 }}, {{ name = 'busy', from_slot = 10 }}]"
    ))
}

/// Leaves no sign of the block of `slot`, but that its leader recorded `instead` of sending it.
pub(super) fn unsend(record: &mut Record, slot: u64, instead: RecordEvent) {
    let entries = &mut record.parts[0].entries;
    entries.retain(|it| !completes(slot)(&it.event));
    let sent = entries.iter_mut().find(|it| it.event == RecordEvent::Sent { slot: Slot(slot) });
    sent.unwrap().event = instead;
}

#[test]
fn a_refused_block_is_not_late_but_one_that_is_begun_and_given_up_is() {
    let mut record = windowed();
    unsend(&mut record, 12, RecordEvent::PublishFailed { slot: Slot(12), error: String::new() });
    let report = check(&record);
    let busy = &report.windows[1];
    assert_eq!(
        (report.delivery.signed_within_1s_share, busy.delivery.refused_blocks),
        (Some(1.0), 1)
    );
    assert_eq!(busy.delivery.offered_bytes_per_second, 7_500.0);
    assert_eq!(busy.delivery.on_time_bytes_per_second, 7_125.0);
    assert_eq!((busy.on_time_after_ms, busy.after_last_byte_ms.max), (Some(1_200.0), Some(90.0)));
    assert_eq!(busy.sending_ms.max, Some(time::to_ms(SENDING)));

    unsend(&mut record, 29, RecordEvent::Signed { slot: Slot(29) });
    let report = check(&record);
    assert_eq!(report.delivery.signed_within_1s_share, Some(64.0 / 67.0));
    assert_eq!(
        Vec::from_iter(report.windows.iter().map(|it| it.on_time_after_ms)),
        [Some(0.0), None]
    );
}

#[test]
fn signed_bytes_are_timed_from_the_signature_however_late_the_last_shred_leaves() {
    let delay = |with_leader: bool| {
        let mut record = windowed();
        let leader = record.script.slots[15].leader;
        for Entry { at, node, event } in &mut record.parts[0].entries {
            let is_completion = completes(15)(event) && (*node != leader || with_leader);
            if is_completion || *event == (RecordEvent::Sent { slot: Slot(15) }) {
                *at += 1_100 * MILLI;
            }
        }
        check(&record).delivery.signed_within_1s_share
    };
    assert_eq!([delay(true), delay(false)], [Some(1.0), Some(67.0 / 70.0)]);
}
