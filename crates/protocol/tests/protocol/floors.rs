//! Each process needs a floor from its client, also where slots follow the clock (S3).

use kestrel_protocol::PublishError;
use kestrel_shred::Slot;

use crate::net::Net;

fn begin(net: &mut Net, slot: u64) -> Result<(), PublishError> {
    net.with(0, |it, now| it.begin_block(now, Slot(slot), None))
}

// Bug 325, and the same with a backup in place of the empty disk.
#[test]
fn a_process_whose_clock_is_behind_needs_a_floor_whatever_its_disk_has() {
    for is_backup in [false, true] {
        // A second network starts at the same time as the first did, so its clock has been set back.
        let [mut before, mut net] = [(), ()].map(|()| Net::of(1));
        before.with(0, |it, _| it.allow_signing_from(Slot(2)));
        before.run(100);
        let disk = if is_backup { before.nodes[0].disk.clone() } else { Default::default() };
        net.gives_floors = false;
        net.restart(0, disk);
        let lead = |net: &mut Net| {
            net.with(0, |it, now| it.set_last_root(now, None)).unwrap();
            net.run(4000);
            begin(net, 6)
        };
        lead(&mut before).unwrap();
        assert_eq!(lead(&mut net), Err(PublishError::NoSigningFloor));

        net.with(0, |it, _| it.allow_signing_from(Slot(7)));
        let too_low = PublishError::BelowSigningFloor { slot: Slot(6), lowest: Slot(7) };
        assert_eq!(begin(&mut net, 6), Err(too_low));
        begin(&mut net, 7).unwrap();
    }
}

#[test]
fn each_refusal_to_lead_after_a_restart_names_the_command_that_ends_it() {
    let mut net = Net::of(1);
    net.gives_floors = false;
    net.restart(0, Default::default());
    net.run_to_slot(5);
    assert!(begin(&mut net, 6).unwrap_err().to_string().contains("`kestrel set-root`"));
    net.set_last_root(0, None);
    assert!(begin(&mut net, 6).unwrap_err().to_string().contains("`kestrel allow-signing`"));
    net.with(0, |it, _| it.allow_signing_from(Slot(6)));
    begin(&mut net, 6).unwrap();
}
