//! Features that this release lacks. `tests/later-release` shows one that has them.

use kestrel_protocol::{
    BadCluster, Body, EpochPart, EpochSpec, FeatureReport, Features, Message, Nonce,
};
use kestrel_shred::Slot;

use crate::narrow_paths::watching;
use crate::net::*;
use crate::traffic::message;

fn epoch(features: Features) -> EpochSpec {
    EpochSpec { features, ..EpochSpec::new(Slot(10)..=Slot(19), vec![validator(0, 1)]) }
}

#[test]
fn an_epoch_with_features_that_the_release_lacks_is_refused_by_their_numbers() {
    let refusal = Net::until(9, 2).cluster.with_epoch(epoch(Features(1 << 63 | 8))).unwrap_err();
    assert_eq!(refusal, BadCluster::LacksFeatures(Features(1 << 63 | 8)));
    assert!(refusal.to_string().contains("features 3, 63"), "{refusal}");
}

#[test]
fn features_enter_an_epochs_digest_file_and_parts_only_if_it_has_some() {
    let (plain, featured) = (epoch(Features::NONE), epoch(Features(0b101)));
    assert_ne!(plain.digest(), featured.digest());
    let [plain_file, file] = [&plain, &featured].map(|it| toml::to_string(it).unwrap());
    assert!(!plain_file.contains("features") && file.contains("features = [0, 2]"), "{file}");
    assert_eq!(toml::from_str(&file), Ok(featured.clone()));
    let wrong = toml::from_str::<EpochSpec>(&file.replace("[0, 2]", "[64]")).unwrap_err();
    assert!(wrong.to_string().contains("from 0 to 63"), "{wrong}");

    let parts = [&plain, &featured]
        .map(|it| Message::EpochPart(Nonce(1), EpochPart::of(it, 2, 0).unwrap()));
    assert_eq!(parts[1].encode().wire_len(), parts[0].encode().wire_len() + 20);
    assert_eq!(message(&parts[1].encode()).as_ref(), Some(&parts[1]));
}

#[test]
fn a_node_gives_the_share_of_the_stake_that_says_it_has_each_feature() {
    let mut net = watching(Net::new(file([1, 2, 4, 8, 1])));
    net.nodes[4].linked = false;
    net.meddler = Box::new(|from, _, body: Body| match message(&body) {
        Some(Message::Alive(nonce, challenge, report, mut introduction)) => {
            introduction.features = [0, 0b100, 0b110, 0, 0][from];
            Some(Message::Alive(nonce, challenge, report, introduction).encode())
        }
        _ => Some(body),
    });
    net.run(3000);
    let report = net.nodes[0].protocol.link().features();
    let stake_with = [(0, 0.0625), (1, 0.25), (2, 0.375)].into();
    assert_eq!(
        report,
        FeatureReport {
            own: Features::OWN,
            in_force: Features::NONE,
            stake_with,
            stake_unheard: 0.0625
        }
    );
    assert!(report.to_string().contains("1 is not in this release, and 25% of the stake has it;"));
}
