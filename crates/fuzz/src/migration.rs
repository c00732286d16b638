//! Fuzzes the migration of a damaged folder of format 6. It must either refuse the folder and change
//! nothing, or make one that opens and has only true blocks on its chain.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, LazyLock};

use kestrel_migrate::Migration;
use kestrel_protocol::BlockInfo;
use kestrel_shred::ClusterId;
use kestrel_store::{Access, Disk, Store};
use kestrel_testkit::{FrailDisk, Image};

use crate::folder::Folder;
use crate::recovery::Harm;
use crate::script;

const DATA: &str = "/data";

type Chain = Vec<(BlockInfo, Vec<u8>)>;

/// A folder that the old release wrote, and its cluster.
static OLD: LazyLock<(Image, ClusterId)> = LazyLock::new(|| {
    let packed = concat!(env!("CARGO_MANIFEST_DIR"), "/../migrate/tests/folders/format-6.tar.gz");
    let (dir, disk) = (tempfile::tempdir().unwrap(), FrailDisk::default());
    let tar = Command::new("tar").args(["xzf", packed, "-C"]).arg(dir.path()).status();
    assert!(tar.unwrap().success());
    copy(&dir.path().join("node-1/data"), &disk, DATA.as_ref());
    let inspected = fs::read_to_string(dir.path().join("node-1/inspected")).unwrap();
    let image = disk.machine().image.clone();
    (image, inspected.split_whitespace().nth(1).unwrap().parse().unwrap())
});

static TRUE_CHAIN: LazyLock<Chain> =
    LazyLock::new(|| migrate(&FrailDisk::new(OLD.0.clone())).unwrap());

fn copy(from: &Path, disk: &FrailDisk, to: &Path) {
    if from.is_dir() {
        disk.create_dir(to).unwrap();
        for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
            copy(&entry.path(), disk, &to.join(entry.file_name()));
        }
    } else {
        disk.open(to, Access::Write).unwrap();
        disk.machine().image.edit(to, |bytes| *bytes = fs::read(from).unwrap());
    }
}

/// The rooted chain of the migrated folder, unless the migration refuses it.
fn migrate(disk: &FrailDisk) -> Option<Chain> {
    let mut migration = Migration::new(DATA);
    migration.disk = Arc::new(disk.clone());
    migration.run(|_, _| ()).ok()??;
    let (store, _) = Store::open_on(migration.disk, DATA.as_ref(), OLD.1).unwrap();
    let chain = store.reader().chain(.., usize::MAX).unwrap();
    Some(chain.into_iter().map(|it| (it, store.reader().read_block(it.block).unwrap())).collect())
}

/// Damages the old folder as `input` says, and migrates it.
pub fn migration(input: &[u8]) {
    let folder = Folder::new(OLD.0.clone());
    for (file, harm) in script::<(u8, Harm)>(input, 8) {
        harm.apply(&folder, file);
    }
    let before = folder.disk.machine().image.clone();
    match migrate(&folder.disk) {
        // Damage to the last save looks like a torn write, so the root may be an earlier one.
        Some(chain) => assert!(TRUE_CHAIN.starts_with(&chain), "a false chain"),
        None => {
            let after = &folder.disk.machine().image;
            assert!(before.files().keys().all(|path| after.read(path) == before.read(path)));
        }
    }
}
