//! Only `Node::format` makes a data folder.

use std::fs;
use std::sync::Arc;

use kestrel_node::protocol::PublishError;
use kestrel_node::store::Error::{Formatted, Unformatted};
use kestrel_node::{Config, Node, StartError};
use kestrel_testkit::FrailDisk;

use crate::rig::{Rig, publish, read, run};

fn config_at(rig: &Rig, data_dir: &str) -> Config {
    let mut config = rig.config(0);
    config.data_dir = rig.folder.path().join(data_dir);
    config
}

#[track_caller]
fn assert_unformatted(config: Config) {
    let refusal = Node::start(config).err().expect("it has started");
    assert!(matches!(refusal, StartError::Store(Unformatted(_))), "{refusal}");
    assert!(refusal.to_string().contains("`kestrel format` (Node::format)"), "{refusal}");
}

#[test]
fn a_start_makes_no_directory_on_the_way_to_its_folder() {
    let rig = Rig::new(1);
    assert_unformatted(config_at(&rig, "on the disk/data"));
    assert!(!rig.folder.path().join("on the disk").exists());
}

// Bug 151.
#[test]
fn a_node_does_not_start_before_its_disk_is_mounted() {
    for data_dir in ["point", "point/data", "point/deep/data"] {
        let rig = Rig::new(1);
        let [disk, point] = ["disk", "point"].map(|name| rig.folder.path().join(name));
        let start_early = || {
            fs::create_dir(&point).unwrap();
            assert_unformatted(config_at(&rig, data_dir));
            fs::remove_dir(&point).expect("the node has left something under the mount point");
        };
        start_early();
        // A link stands in for the mount.
        fs::create_dir(&disk).unwrap();
        std::os::unix::fs::symlink(&disk, &point).unwrap();
        Node::format(&config_at(&rig, data_dir)).unwrap();
        kestrel_node::block_on(Node::start(config_at(&rig, data_dir)).unwrap().shutdown());
        fs::remove_file(&point).unwrap();
        start_early();
    }
}

#[test]
fn a_folder_is_never_formatted_twice_and_each_start_on_it_needs_a_floor() {
    let rig = Rig::new(1);
    let format_again = || {
        assert!(matches!(Node::format(&rig.config(0)), Err(StartError::Store(Formatted(_)))));
    };
    format_again();
    run(async {
        let node = rig.start(0);
        node.set_last_root(None).await?;
        let block = publish(&node, None, b"kept").await?;
        format_again();
        node.shutdown().await;
        format_again();

        let node = rig.start(0);
        node.set_root(block).await?;
        node.ready().await?;
        assert_eq!(read(&node, block).await?, b"kept");
        let status = node.status().await?;
        assert_eq!(status.signing_floor, None);
        let refused = node.publish(status.next_leader_slots[1], Some(block), "next").await;
        assert_eq!(refused, Err(PublishError::NoSigningFloor.into()));
        Ok(())
    });
}

#[test]
fn a_folder_that_has_been_formatted_survives_a_power_cut() {
    let (rig, disk) = (Rig::new(1), FrailDisk::default());
    let config_on = |disk: FrailDisk| {
        let mut config = config_at(&rig, "/deep/data");
        config.disk = Some(Arc::new(disk));
        config.bind = Some(([127, 0, 0, 1], 0).into());
        config
    };
    Node::format(&config_on(disk.clone())).unwrap();
    for seed in 0..20 {
        let after = FrailDisk::new(disk.machine().image.after_power_cut(seed));
        kestrel_node::block_on(Node::start(config_on(after)).unwrap().shutdown());
    }
}
