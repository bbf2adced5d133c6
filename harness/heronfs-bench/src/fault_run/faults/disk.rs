//! Old and corrupt disks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use heronfs_local::LocalPeer;
use rand::{Rng, RngExt};

fn get_backup_path(peer: &LocalPeer) -> PathBuf {
    peer.data_directory().with_extension("backup")
}

/// Copies the data directory of `peer` while it is paused, unless it has an unused backup.
pub(super) fn create_backup(peer: &LocalPeer) -> Result<()> {
    let backup_path = get_backup_path(peer);
    if backup_path.exists() {
        return Ok(());
    }
    peer.pause();
    let output = Command::new("cp").arg("-a").arg(peer.data_directory()).arg(&backup_path).output();
    peer.resume();
    // A rename that was running at the pause can fail the copy of one file, which is then lost.
    let message = output?.stderr;
    ensure!(backup_path.join("identity").exists(), "cp: {}", String::from_utf8_lossy(&message));
    Ok(())
}

/// Kills `peer` and replaces its data directory with its backup.
pub(super) fn restore_backup(peer: &LocalPeer) -> Result<()> {
    peer.kill();
    fs::remove_dir_all(peer.data_directory())?;
    Ok(fs::rename(get_backup_path(peer), peer.data_directory())?)
}

/// Returns when the cache of `peer` last gained or lost a file. The clients use the latest one.
pub(super) fn get_cache_change_time(peer: &LocalPeer) -> Option<SystemTime> {
    list_cache_files(peer).next()?;
    peer.data_directory().join("cache").metadata().ok()?.modified().ok()
}

/// Returns the path and the length of each file in the cache of `peer` that is not empty.
fn list_cache_files(peer: &LocalPeer) -> impl Iterator<Item = (PathBuf, u64)> {
    let entries = fs::read_dir(peer.data_directory().join("cache")).into_iter().flatten().flatten();
    let files = entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len())));
    files.filter(|(_, length)| *length > 0)
}

/// Flips a bit in, truncates or removes about half of the chunks and cache files of the running `peer`.
pub(super) fn corrupt_chunks(peer: &LocalPeer, random: &mut impl Rng) -> Result<()> {
    let chunks = peer.list_chunks()?.into_iter().map(|chunk| (chunk.path, chunk.length.into()));
    for (path, length) in chunks.chain(list_cache_files(peer)) {
        let offset = random.random_range(..length);
        let Ok(file) = File::options().read(true).write(true).open(&path) else {
            // The peer has reclaimed the chunk.
            continue;
        };
        match random.random_range(0..10) {
            0..3 => {
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ 1], offset)?;
            }
            3 => file.set_len(offset)?,
            4 => drop(fs::remove_file(&path)),
            _ => {}
        }
    }
    Ok(())
}
