//! Old and corrupt disks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;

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

/// Flips a bit in, truncates or removes about half of the chunks of the running `peer`.
pub(super) fn corrupt_chunks(peer: &LocalPeer, random: &mut impl Rng) -> Result<()> {
    for chunk in peer.list_chunks()? {
        let offset = random.random_range(..u64::from(chunk.length));
        let Ok(file) = File::options().read(true).write(true).open(&chunk.path) else {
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
            4 => drop(fs::remove_file(&chunk.path)),
            _ => {}
        }
    }
    Ok(())
}
