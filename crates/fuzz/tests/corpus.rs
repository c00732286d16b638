//! Replays the fuzzer's corpus: the inputs with wide coverage, and each input that ever found a
//! bug.

use std::fs;
use std::path::Path;

macro_rules! replay {
    ($($target:ident),*) => {$(
        #[test]
        fn $target() {
            replay(stringify!($target), kestrel_fuzz::$target);
        }
    )*};
}

mod no_kept_input_breaks {
    use super::replay;

    replay!(datagram, message, proof, config, scenario, store, protocol, stripes, following);
    replay!(stored, migration, bookings);
}

// Bug 320.
#[test]
fn a_rebuilt_shred_that_names_map_2_is_not_relayed_again_under_that_map() {
    kestrel_fuzz::protocol(include_bytes!("open/relayed-twice"));
}

fn replay(name: &str, target: fn(&[u8])) {
    inputs(name).for_each(|input| target(&input));
}

fn inputs(name: &str) -> impl Iterator<Item = Vec<u8>> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
    fs::read_dir(folder).unwrap().map(|entry| {
        let path = entry.unwrap().path();
        println!("{}", path.display());
        fs::read(path).unwrap()
    })
}

/// A change of format can leave a corpus that passes only because all of it is refused.
mod the_corpus_still_reaches {
    use std::collections::HashSet;
    use std::mem::discriminant;

    use kestrel_fuzz::Path;
    use kestrel_protocol::{
        Body, Cluster, Counter, Datagram, Message, RelayMap, ScheduleKind, ValidatorFile,
    };

    use super::inputs;

    #[test]
    fn whole_shreds_bare_shreds_and_messages() {
        let bodies = inputs("datagram").flat_map(|input| Datagram::parse(&input));
        let bodies = bodies.flat_map(Datagram::into_packets).map(|it| it.body);
        let kinds = HashSet::<_>::from_iter(bodies.map(|body: Body| discriminant(&body)));
        assert_eq!(kinds.len(), 3);
    }

    #[test]
    fn every_kind_of_message_and_a_relay_map_that_unpacks() {
        let messages = Vec::from_iter(inputs("message").flat_map(|input| Message::parse(&input)));
        assert_eq!(HashSet::<_>::from_iter(messages.iter().map(discriminant)).len(), 13);
        assert!(messages.iter().any(|it| matches!(it, Message::Alive(_, _, Some(_), _))));
        assert!(messages.iter().any(|message| match message {
            Message::RelayMap(part) => RelayMap::from_parts([part], 7).is_some(),
            _ => false,
        }));
    }

    #[test]
    fn a_feed_that_is_taken_and_passed_on() {
        let mut runs = inputs("following").map(|it| kestrel_fuzz::following_counters(&it));
        assert!(runs.any(|run| run[Counter::FeedsTaken] > 0 && run[Counter::FedShreds] > 0));
    }

    #[test]
    fn wishes_and_the_relaying_and_vetting_of_stripes() {
        let runs = Vec::from_iter(
            inputs("stripes").map(|it| kestrel_fuzz::stripes_counters(Path::Stripes, &it)),
        );
        for counter in [
            Counter::WishesRefused,
            Counter::PacketShredParked,
            Counter::PacketShredNotFromParent,
            Counter::SetsRechecked,
            Counter::RelayedShreds,
            Counter::FirstWaveShreds,
            Counter::LapShreds,
        ] {
            assert!(runs.iter().any(|run| run[counter] > 0), "no input reaches {counter:?}");
        }
    }

    #[test]
    fn bookings_that_are_kept_granted_and_refused_on_both_schedules() {
        for schedule in [ScheduleKind::Clock, ScheduleKind::Consensus] {
            let runs = Vec::from_iter(
                inputs("bookings").map(|it| kestrel_fuzz::bookings_counters(schedule, &it)),
            );
            for counter in
                [Counter::BookingsKept, Counter::SignatureRequests, Counter::BlocksNotBooked]
            {
                assert!(runs.iter().any(|run| run[counter] > 0), "{schedule:?}, {counter:?}");
            }
        }
    }

    // Bug 756.
    #[test]
    fn the_vetting_of_direct_shreds_and_the_relaying_of_lanes() {
        let one_hop = |it: Vec<u8>| kestrel_fuzz::protocol_counters(Path::OneHop, &it);
        let lanes = |it: Vec<u8>| kestrel_fuzz::stripes_counters(Path::Lanes, &it);
        for counter in [Counter::DirectShreds, Counter::SetsRechecked] {
            assert!(inputs("protocol").map(one_hop).any(|run| run[counter] > 0), "{counter:?}");
        }
        for counter in [Counter::DirectShreds, Counter::RelayedShreds] {
            assert!(inputs("stripes").map(lanes).any(|run| run[counter] > 0), "{counter:?}");
        }
    }

    #[test]
    fn a_validator_file_that_is_accepted() {
        let mut files = inputs("config").flat_map(|it| toml::from_slice::<ValidatorFile>(&it));
        assert!(files.any(|file| Cluster::new(file).is_ok()));
    }

    #[test]
    fn the_vetting_of_bare_shreds_the_later_waves_and_repair() {
        let runs = Vec::from_iter(
            inputs("protocol").map(|it| kestrel_fuzz::protocol_counters(Path::Trees, &it)),
        );
        for counter in [
            Counter::PacketShredParked,
            Counter::PacketShredNotFromParent,
            Counter::PacketShredFromGarbler,
            Counter::PacketShredOtherVersion,
            Counter::PacketShredRepaired,
            Counter::SetsRechecked,
            Counter::GarbledSets,
            Counter::UnknownMapShreds,
            Counter::RelayedShreds,
            Counter::RelayedRebuiltShreds,
            Counter::StatusesSent,
            Counter::RelayMaps,
            Counter::LapShreds,
        ] {
            assert!(runs.iter().any(|run| run[counter] > 0), "no input reaches {counter:?}");
        }
    }
}
