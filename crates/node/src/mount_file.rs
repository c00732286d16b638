//! Noticing, before a node starts, that its data disk is not mounted.
//!
//! An empty mount point looks like a new disk, and nothing in it can tell the two apart. A node that
//! started there would confirm blocks and signed slots which the mount then hides. So a file outside
//! the data folder keeps the folder's *place*: its path from the top of its own file system, and the
//! directory at which the way to it enters that file system. Those are the same on a disk that was
//! wiped or replaced, and in a sandbox that mounts the folder on itself, but not under the mount point.
//!
//! No data folder is made without such a file. A first start has yet to write it, and `/etc/fstab` then
//! still tells of the mounts that it lists. If any other mount hides a new folder, the file shows that.
//! It cannot if that mount hides the file too, so such a layout is refused wherever it can be told from a safe one.

use std::ffi::OsString;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, iter};

use rustix::fs::{Mode, OFlags};

use crate::error::StartError;
use crate::files::{random, sync_name};

/// A system mounts these before any service, often without `/etc/fstab`. The systemd unit has the folder and the file in them.
const SYSTEM_MOUNTS: [&str; 2] = ["/var", "/var/lib"];

/// Two nodes may have been given one file. So it keeps the records of the latest few folders, with this between them.
const SEPARATOR: &[u8] = b"# another folder\n";
const MAX_RECORDS: usize = 8;

/// Fails if `file` has another place for `data_dir`, or if it has to be written and cannot be. That must
/// be known before the folder is opened, after which an earlier release may refuse it.
pub(crate) fn check(file: &Path, data_dir: &Path) -> Result<(), StartError> {
    if unrecorded(file, data_dir)?.is_none() {
        return Ok(());
    }
    let trial = file.with_added_extension(format!("{:x}", u64::from_le_bytes(random())));
    let written = fs::write(&trial, "trial");
    let _ = fs::remove_file(&trial);
    written.map_err(|cause| StartError::MountFile(file.into(), cause))
}

/// Like [`check`], and then durably records the place, unless `file` has it already.
pub(crate) fn record(file: &Path, data_dir: &Path) -> Result<(), StartError> {
    let Some(lines) = unrecorded(file, data_dir)? else { return Ok(()) };
    let scratch = file.with_added_extension("new");
    let write = || {
        let mut new = fs::File::create(&scratch)?;
        new.write_all(&lines).and_then(|()| new.sync_all())?;
        fs::rename(&scratch, file).and_then(|()| sync_name(file))
    };
    write().map_err(|cause| StartError::MountFile(file.into(), cause))
}

/// Fails if a mount at or above `data_dir` would hide `file` too. An early start would then pass, and leave no
/// trace. None can happen if `config_file` is on that mount.
///
/// The mount point itself is always there before the mount, but a deeper directory need not be. So that is refused
/// only if the config is known to be elsewhere, and nothing else makes the start wait for the mount.
pub(crate) fn check_apart(
    file: &Path,
    data_dir: &Path,
    config_file: Option<&Path>,
) -> Result<(), StartError> {
    let real = |path: &Path| resolved(&std::path::absolute(path).ok()?);
    let Some(dir) = real(&file.with_file_name(".")).filter(|it| it.exists()) else { return Ok(()) };
    let (data_dir, config_file) = (real(data_dir), config_file.and_then(real));
    let may_be_late = |point: &Path| {
        let is_inside =
            |path: &Option<PathBuf>| path.as_ref().is_some_and(|it| it.starts_with(point));
        is_inside(&data_dir) && !is_inside(&config_file)
    };
    let failed = |cause| StartError::MountFile(file.into(), cause);
    if may_be_late(&dir) && is_mount_point(&dir).map_err(failed)? {
        return Err(StartError::MountFileInMountPoint(file.into()));
    }
    let fstab = fs::read("/etc/fstab").unwrap_or_default();
    let waited_for =
        Vec::from_iter(automatic_mounts(&fstab).chain(SYSTEM_MOUNTS.map(PathBuf::from)));
    let mut above =
        dir.ancestors().filter(|&it| may_be_late(it) && !waited_for.contains(&it.into()));
    // This user need not be allowed to read the directories above.
    match above.find(|it| config_file.is_some() && is_mount_point(it).unwrap_or(false)) {
        Some(point) => {
            Err(StartError::MountFileOnDataDisk { mount_file: file.into(), point: point.into() })
        }
        None => Ok(()),
    }
}

/// Whether something other than itself is mounted on `dir`, which has no symbolic links.
fn is_mount_point(dir: &Path) -> io::Result<bool> {
    let Some((parent, name)) = dir.parent().zip(dir.file_name()) else { return Ok(false) };
    let [inner, entry] = place(parent)?;
    Ok(place(dir)? != [inner.join(name), entry])
}

/// Fails if `/etc/fstab` lists a mount at or above `data_dir` that has yet to be made.
pub(crate) fn check_fstab(data_dir: &Path) -> Result<(), StartError> {
    let tables = fs::read("/etc/fstab").ok().zip(fs::read("/proc/self/mountinfo").ok());
    let awaited = tables.and_then(|(fstab, mounts)| awaited_mount(&fstab, &mounts, data_dir));
    awaited.map_or(Ok(()), |point| Err(StartError::NotMounted(point)))
}

/// A mount point above `data_dir` that `fstab` mounts by itself, and that `mountinfo` lacks.
fn awaited_mount(fstab: &[u8], mountinfo: &[u8], data_dir: &Path) -> Option<PathBuf> {
    let data_dir = resolved(&std::path::absolute(data_dir).ok()?)?;
    let mounted = Vec::from_iter(rows(mountinfo).filter_map(|row| Some(unescaped(row.get(4)?))));
    // A mount that is there is not looked at: one whose server is down would hang the start.
    automatic_mounts(fstab).filter(|point| !mounted.contains(point)).find_map(|point| {
        // In a chroot the top directory is not listed as mounted.
        let point = resolved(&point).filter(|it| it.parent().is_some())?;
        let is_awaited = data_dir.starts_with(&point) && !mounted.contains(&point);
        // A container may show a table that is not its own, and be given the folder by another mount.
        (is_awaited && device(&data_dir) == device(&point)).then_some(point)
    })
}

/// The points at which `fstab` mounts something by itself.
fn automatic_mounts(fstab: &[u8]) -> impl Iterator<Item = PathBuf> {
    rows(fstab).filter_map(|row| {
        let [source, point, kind, options, ..] = row[..] else { return None };
        let is_manual = options.split(|&byte| byte == b',').any(|option| option == b"noauto");
        (!source.starts_with(b"#") && kind != b"swap" && !is_manual).then(|| unescaped(point))
    })
}

/// The device on which `path` is, or would be made.
fn device(path: &Path) -> Option<u64> {
    path.ancestors().find_map(|it| Some(it.metadata().ok()?.dev()))
}

/// The fields of each line of a table.
fn rows(table: &[u8]) -> impl Iterator<Item = Vec<&[u8]>> {
    let lines = table.split(|&byte| byte == b'\n');
    lines.map(|line| line.split(u8::is_ascii_whitespace).filter(|it| !it.is_empty()).collect())
}

/// The absolute `path`, which need not exist yet, without symbolic links.
fn resolved(path: &Path) -> Option<PathBuf> {
    let found = path.ancestors().find(|it| it.is_absolute() && it.exists())?;
    Some(found.canonicalize().ok()?.iter().chain(path.iter().skip(found.iter().count())).collect())
}

/// What `file` should hold and does not. A folder's record has a line with the folder's path, two with its place, one with
/// its path without symbolic links, and two each for [the way to it](way_from) from `file`, with and without them.
fn unrecorded(file: &Path, data_dir: &Path) -> Result<Option<Vec<u8>>, StartError> {
    let lost =
        |cause: io::Error| kestrel_store::Error::Io { path: data_dir.into(), cause: cause.into() };
    let path = normalized(data_dir).map_err(lost)?;
    let line = |path: &Path| [path.as_os_str().as_bytes(), b"\n"].concat();
    let place = place(&path).map_err(lost)?.map(|it| line(&it)).concat();
    let unlinked =
        |path: &Path| normalized(path).map(|it| resolved(&it).unwrap_or(it)).map_err(lost);
    let (dir, real) = (file.with_file_name("."), unlinked(&path)?);
    let ways =
        [way_from(&dir, &path).map_err(lost)?, way_from(&unlinked(&dir)?, &real).map_err(lost)?];
    let (given, real, ways) = (line(&path), line(&real), ways.map(|way| way.map(|it| line(&it))));
    let lines = [&given[..], &place, &real, &ways.concat().concat()].concat();
    let recorded = match fs::read(file) {
        // A directory that is absent may be on the data disk, and be made along with the folder.
        Err(error) if error.kind() == ErrorKind::NotFound && file.with_file_name(".").exists() => {
            return Ok(Some(lines));
        }
        recorded => recorded.map_err(|cause| StartError::MountFile(file.into(), cause))?,
    };
    let all_lines = Vec::from_iter(recorded.split_inclusive(|&byte| byte == b'\n'));
    let records = Vec::from_iter(all_lines.split(|&line| line == SEPARATOR));
    let is_same_folder =
        |old: &[&[u8]]| old.first() == Some(&&given[..]) || old.get(3) == Some(&&real[..]);
    let is_same_place = |old: &[&[u8]]| old.get(1..3).is_some_and(|it| it.concat() == place);
    let old = *records.iter().find(|it| is_same_folder(it)).unwrap_or(&records[0]);
    let is_whole = recorded.starts_with(b"/") && recorded.ends_with(b"\n");
    // If the node's whole directory has moved, its folder must have come along.
    let has_changed_mounts = records.iter().any(|old| {
        iter::zip(old.chunks_exact(2).skip(2), &ways)
            .any(|(old, [way, side])| old[0] == way && old[1] != side)
    });
    if old.concat() == lines {
        Ok(None)
    } else if is_whole && (is_same_place(old) || !(is_same_folder(old) || has_changed_mounts)) {
        // The operator has named another folder, or this one by another path.
        let others = records.iter().filter(|it| !is_same_folder(it) && !is_same_place(it));
        let kept = iter::once(lines).chain(others.map(|it| it.concat())).take(MAX_RECORDS);
        Ok(Some(Vec::from_iter(kept).join(SEPARATOR)))
    } else {
        Err(StartError::OtherMount { data_dir: path, mount_file: file.into() })
    }
}

/// The folder's path from `dir`, and where it last leads into another mount or through a link,
/// below the lowest directory that holds both.
fn way_from(dir: &Path, data_dir: &Path) -> io::Result<[PathBuf; 2]> {
    let dir = normalized(dir)?;
    let mut ways = dir.ancestors().enumerate();
    let way = ways.find_map(|(ups, top)| Some((ups, top, data_dir.strip_prefix(top).ok()?)));
    let (ups, top, down) = way.expect("both paths are absolute");
    let mut last_step_out = PathBuf::from("inside");
    for step in down.ancestors() {
        let Some((parent, name)) = step.parent().zip(step.file_name()) else { break };
        let [inner, entry] = place(&top.join(parent))?;
        if place(&top.join(step))? != [inner.join(name), entry] {
            last_step_out = Path::new("outside").join(step);
            break;
        }
    }
    Ok([PathBuf::from("../".repeat(ups)).join(down), last_step_out])
}

/// An absolute path without `..`, so that it is the same from whichever directory the node is started.
fn normalized(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let Some(up) = path.ancestors().find(|it| it.ends_with("..")) else {
        return Ok(path.components().collect());
    };
    Ok(up.canonicalize()?.iter().chain(path.iter().skip(up.iter().count())).collect())
}

/// The place of the absolute `path`, which need not exist yet.
fn place(path: &Path) -> io::Result<[PathBuf; 2]> {
    let found = path.ancestors().find(|it| it.exists()).unwrap_or(path);
    let real = found.canonicalize()?;
    let (point, top) = match listed_mount(&real)? {
        Some(mount) => mount,
        None => (top_of_device(&real)?.into(), "/".into()),
    };
    let below = real.iter().skip(point.iter().count());
    let inner = top.iter().chain(below).chain(path.iter().skip(found.iter().count())).collect();
    Ok([inner, top_of_device(&point)?.into()])
}

/// The mount point above `dir`, and which directory of its file system is mounted there. Only Linux
/// says this, and nothing else shows a bind mount.
fn listed_mount(dir: &Path) -> io::Result<Option<(PathBuf, PathBuf)>> {
    let dir = rustix::fs::open(dir, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
    let about = match fs::read_to_string(format!("/proc/self/fdinfo/{}", dir.as_raw_fd())) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        about => about?,
    };
    let id = about.lines().find_map(|line| Some(line.strip_prefix("mnt_id:")?.trim().as_bytes()));
    Ok(fs::read("/proc/self/mountinfo")?.split(|&byte| byte == b'\n').find_map(|line| {
        match Vec::from_iter(line.split(|&byte| byte == b' '))[..] {
            [mount, _, _, top, point, ..] if Some(mount) == id => {
                Some((unescaped(point), unescaped(top)))
            }
            _ => None,
        }
    }))
}

/// The kernel writes a space or a backslash in a path as a backslash and three octal digits.
fn unescaped(field: &[u8]) -> PathBuf {
    let mut bytes = field.iter().copied();
    let plain = iter::from_fn(|| match bytes.next()? {
        b'\\' => Some(bytes.by_ref().take(3).fold(0, |byte, digit| byte << 3 | digit & 7)),
        byte => Some(byte),
    });
    OsString::from_vec(plain.collect()).into()
}

fn top_of_device(dir: &Path) -> io::Result<&Path> {
    let device = dir.metadata()?.dev();
    let same = dir.ancestors().take_while(|up| up.metadata().is_ok_and(|it| it.dev() == device));
    Ok(same.last().unwrap_or(dir))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_may_be_wiped_or_another_be_named_but_its_path_may_not_lead_elsewhere() {
        let dir = tempfile::tempdir().unwrap();
        let [file, disk, other] = ["mount", "disk", "other"].map(|name| dir.path().join(name));
        let data = disk.join("data");
        record(&file, &data).unwrap();
        fs::create_dir_all(&data).unwrap();
        check(&file, &data).unwrap();

        fs::rename(&disk, &other).unwrap();
        std::os::unix::fs::symlink(&other, &disk).unwrap();
        for path in [data, other.join("../disk/data/")] {
            assert!(matches!(record(&file, &path), Err(StartError::OtherMount { .. })));
        }
        record(&file, &other.join("data")).unwrap();
    }

    #[test]
    fn two_nodes_that_share_the_file_each_notice_that_their_disk_is_gone() {
        let dir = tempfile::tempdir().unwrap();
        let at = |name: &str| dir.path().join(name);
        for name in ["a", "b"] {
            fs::create_dir(at(&format!("disk-{name}"))).unwrap();
            std::os::unix::fs::symlink(format!("disk-{name}"), at(name)).unwrap();
        }
        for data_dir in ["a/data", "b/data", "a/data", "b/data"] {
            record(&at("mount"), &at(data_dir)).unwrap();
        }
        for name in ["a", "b"] {
            fs::remove_file(at(name)).unwrap();
            fs::create_dir(at(name)).unwrap();
            let checked = check(&at("mount"), &at(name).join("data"));
            assert!(matches!(checked, Err(StartError::OtherMount { .. })), "{name}");
        }
    }

    #[test]
    fn a_folder_that_is_reached_by_another_path_must_still_be_in_its_place() {
        let dir = tempfile::tempdir().unwrap();
        let [file, node, link] = ["mount", "node", "link"].map(|name| dir.path().join(name));
        fs::create_dir(&node).unwrap();
        std::os::unix::fs::symlink(&node, &link).unwrap();
        for (first, second) in [(&node, &link), (&link, &node)] {
            let (first, second) = (first.join("data"), second.join("data"));
            record(&file, &first).unwrap();
            check(&file, &second).unwrap();

            // The folder was at the top of a disk, which is not mounted now.
            let recorded = fs::read_to_string(&file).unwrap();
            let mut lines = Vec::from_iter(recorded.split('\n'));
            lines[1] = "/";
            fs::write(&file, lines.join("\n")).unwrap();
            assert!(matches!(check(&file, &second), Err(StartError::OtherMount { .. })));
            fs::remove_file(&file).unwrap();
        }
    }

    #[test]
    fn a_nodes_directory_may_move_but_its_folder_may_not_lose_its_own_mount_meanwhile() {
        let dir = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
        let check_in = |node: &Path| check(&node.join("mount"), &node.join("data"));
        fs::create_dir(&old).unwrap();
        record(&old.join("mount"), &old.join("data")).unwrap();
        fs::rename(&old, &new).unwrap();
        check_in(&new).unwrap();

        // The folder is elsewhere, as on a disk of its own, and then is not.
        std::os::unix::fs::symlink(dir.path(), new.join("data")).unwrap();
        fs::remove_file(new.join("mount")).unwrap();
        record(&new.join("mount"), &new.join("data")).unwrap();
        fs::rename(&new, &old).unwrap();
        check_in(&old).unwrap();
        fs::remove_file(old.join("data")).unwrap();
        assert!(matches!(check_in(&old), Err(StartError::OtherMount { .. })));
    }

    #[test]
    fn a_directory_that_moves_must_bring_its_folders_mount_although_it_once_used_another_folder() {
        let dir = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
        fs::create_dir(&old).unwrap();
        std::os::unix::fs::symlink(dir.path(), old.join("data")).unwrap();
        for name in ["data", "trial", "data"] {
            record(&old.join("mount"), &old.join(name)).unwrap();
        }
        fs::rename(&old, &new).unwrap();
        let check_moved = || check(&new.join("mount"), &new.join("data"));
        check_moved().unwrap();
        fs::remove_file(new.join("data")).unwrap();
        assert!(matches!(check_moved(), Err(StartError::OtherMount { .. })));
    }

    #[test]
    fn a_tree_that_moves_must_bring_the_mount_of_a_folder_beside_the_nodes_directory() {
        let dir = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
        let check_in = |tree: &Path| check(&tree.join("node/mount"), &tree.join("node/../data"));
        fs::create_dir_all(old.join("node")).unwrap();
        std::os::unix::fs::symlink(dir.path(), old.join("data")).unwrap();
        record(&old.join("node/mount"), &old.join("node/../data")).unwrap();
        fs::rename(&old, &new).unwrap();
        check_in(&new).unwrap();
        fs::remove_file(new.join("data")).unwrap();
        assert!(matches!(check_in(&new), Err(StartError::OtherMount { .. })));
    }

    #[test]
    fn a_tree_that_moves_must_bring_the_mount_of_a_folder_that_a_link_leads_to() {
        let dir = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
        ["node", "data"].iter().for_each(|name| fs::create_dir_all(old.join(name)).unwrap());
        std::os::unix::fs::symlink("../data", old.join("node/data")).unwrap();
        record(&old.join("node/mount"), &old.join("node/data")).unwrap();
        fs::rename(&old, &new).unwrap();
        let (file, data_dir) = (new.join("node/mount"), new.join("node/data"));
        check(&file, &data_dir).unwrap();

        // The link led to a disk of its own, which is not mounted now.
        fs::write(&file, fs::read_to_string(&file).unwrap().replace("inside", "outside")).unwrap();
        assert!(matches!(check(&file, &data_dir), Err(StartError::OtherMount { .. })));
    }

    #[test]
    fn a_tree_that_moves_must_bring_a_mount_that_is_inside_another() {
        let dir = tempfile::tempdir().unwrap();
        let [old, new, outer, disk] = ["old", "new", "outer", "disk"].map(|it| dir.path().join(it));
        let check_in = |tree: &Path| check(&tree.join("mount"), &tree.join("vol/data"));
        [&old, &outer, &disk].iter().for_each(|it| fs::create_dir(it).unwrap());
        // Links stand in for the mounts.
        std::os::unix::fs::symlink(&outer, old.join("vol")).unwrap();
        std::os::unix::fs::symlink(&disk, outer.join("data")).unwrap();
        record(&old.join("mount"), &old.join("vol/data")).unwrap();
        fs::rename(&old, &new).unwrap();
        check_in(&new).unwrap();
        fs::remove_file(outer.join("data")).unwrap();
        assert!(matches!(check_in(&new), Err(StartError::OtherMount { .. })));
    }

    #[test]
    fn a_first_start_is_refused_only_under_a_listed_mount_that_has_yet_to_be_made() {
        let dir = tempfile::tempdir().unwrap();
        let top = dir.path().canonicalize().unwrap();
        let (disk, link) = (top.join("a disk"), top.join("link"));
        let point = disk.to_str().unwrap().replace(' ', r"\040");
        let awaited = |fstab: &str, mounts: &str, data_dir: &Path| {
            let [fstab, mounts] = [fstab, mounts].map(|table| table.replace("POINT", &point));
            awaited_mount(fstab.as_bytes(), mounts.as_bytes(), data_dir)
        };
        let listed = "/dev/a / ext4 defaults 0 1\n\n/dev/b\tPOINT/  xfs nofail 0 2\n";
        assert_eq!(awaited(listed, "", &disk), Some(disk.clone()));
        fs::create_dir(&disk).unwrap();
        std::os::unix::fs::symlink(&disk, &link).unwrap();
        assert_eq!(awaited(listed, "", &link.join("data")), Some(disk.clone()));

        assert_eq!(awaited(listed, "30 1 8:16 / POINT rw - xfs /dev/b rw\n", &disk), None);
        assert_eq!(awaited(listed, "", &top.join("a disk too")), None);
        // Only by looking at this mount could the node find that it leads to the disk.
        let share = link.to_str().unwrap().replace(' ', r"\040");
        let (fstab, mounts) = (format!("a:/b {share} nfs hard"), format!("3 1 0:9 / {share} rw"));
        assert_eq!(awaited(&fstab, &mounts, &disk), None, "a mount that is there was looked at");
        for unused in ["#/dev/b POINT xfs rw", "/dev/b POINT xfs rw,noauto", "/dev/b POINT swap sw"]
        {
            assert_eq!(awaited(unused, "", &disk), None);
        }
    }

    // Bug 114.
    #[test]
    fn the_file_may_not_be_directly_in_the_mount_point_unless_the_config_is_on_that_disk() {
        let is_refused = |file: &str, data_dir: &str, config: Option<&str>| {
            let checked = check_apart(file.as_ref(), data_dir.as_ref(), config.map(Path::new));
            matches!(checked, Err(StartError::MountFileInMountPoint(_)))
        };
        // Every system has something mounted on `/dev`.
        assert!(is_refused("/dev/mount", "/dev/kestrel/data", None));
        assert!(is_refused("/dev/mount", "/dev", Some("/etc/node.toml")));
        assert!(!is_refused("/dev/mount", "/dev/data", Some("/dev/node.toml")));
        assert!(!is_refused("/dev/mount", "/srv/data", None));
        assert!(!is_refused("/mount", "/dev/data", None));
    }

    // Bug 151.
    #[test]
    #[should_panic(expected = "a mount can hide the file")]
    fn a_program_that_names_no_config_may_not_keep_the_file_deeper_in_the_data_disk() {
        // Linux has this directory in what it mounts on `/dev`.
        let checked = check_apart("/dev/pts/mount".as_ref(), "/dev/data".as_ref(), None);
        assert!(checked.is_err(), "a mount can hide the file");
    }

    #[test]
    fn the_kernels_escapes_are_undone() {
        assert_eq!(unescaped(br"/a\040b\134"), Path::new(r"/a b\"));
    }
}
