use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use kestrel_node::{FileProblem, generate_key, read_key_file, read_validator_file, write_key_file};

use crate::rig::Rig;

#[test]
fn a_key_file_is_private_and_is_never_overwritten() {
    let (folder, key) = (tempfile::tempdir().unwrap(), generate_key());
    let path = folder.path().join("key");
    write_key_file(&path, &key).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let again = write_key_file(&path, &generate_key()).unwrap_err();
    assert!(matches!(again.problem, FileProblem::Exists));
    assert_eq!(read_key_file(&path).unwrap().public(), key.public());
}

#[test]
fn a_key_file_that_is_garbled_or_exposed_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    write_key_file(&path, &generate_key()).unwrap();
    fs::write(&path, "0123").unwrap();
    assert!(matches!(read_key_file(&path).unwrap_err().problem, FileProblem::NotAKey));
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert!(read_key_file(&path).unwrap_err().to_string().contains("chmod 600"));
}

#[test]
fn a_bad_validator_file_is_refused_with_its_path_and_the_cause() {
    let rig = Rig::new(2);
    let (path, good) =
        (rig.folder.path().join("cluster.toml"), toml::to_string(&rig.file).unwrap());
    fs::write(&path, &good).unwrap();
    assert_eq!(read_validator_file(&path).unwrap().keys().len(), 2);
    for (from, to, cause) in
        [("slot_ms", "slot_len", "slot_len"), ("stake = 1", "stake = 0", "stake")]
    {
        fs::write(&path, good.replace(from, to)).unwrap();
        let error = read_validator_file(&path).unwrap_err().to_string();
        assert!(error.contains("cluster.toml") && error.contains(cause), "{error}");
    }
}
