//! Creating, reopening and stopping a local cluster.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::{Command, Stdio};

use heronfs_check::CopyTable;
use heronfs_proto::{ChunkId, MIN_COPIES};
use heronfs_store::StoredChunk;
use heronfs_store::{create_private_directory, write_file_atomically};
use rustix::process::Signal;

use crate::addresses::Addresses;
use crate::error::{IoContext, ignore_not_found};
use crate::process_group::ProcessGroup;
use crate::{ClusterOptions, LocalError, LocalPeer, MAX_PEER_COUNT, VOLUME};

/// Peers are started in groups of this size, so that thousands do not compete for the CPU at once.
const START_BATCH_LENGTH: usize = 64;
/// The exit code of `volume create` for a volume that exists.
const CONFLICT_EXIT_CODE: i32 = 7;
/// Replaces the user's configuration file, which describes another cluster.
const EMPTY_CONFIGURATION: (&str, &str) = ("HERONFS_CONFIG", "/dev/null");

/// Peer processes on loopback with the volume [`VOLUME`]. Dropping it kills them.
#[derive(Debug)]
pub struct LocalCluster {
    options: ClusterOptions,
    peers: Vec<LocalPeer>,
    seeds: Vec<SocketAddr>,
    addresses: Addresses,
    process_group: ProcessGroup,
    _locked_directory: File,
}

impl LocalCluster {
    /// Creates or reopens a cluster, and returns once its volume answers.
    pub fn start(options: ClusterOptions) -> Result<Self, LocalError> {
        let cluster = Self::start_peers(options)?;
        cluster.bootstrap()?;
        Ok(cluster)
    }

    /// Creates the credentials if necessary and starts the peers, without [`Self::bootstrap`].
    pub fn start_peers(mut options: ClusterOptions) -> Result<Self, LocalError> {
        if !(MIN_COPIES.into()..=MAX_PEER_COUNT).contains(&options.peer_count) {
            return Err(LocalError::InvalidOptions(format!(
                "the peer count is {}, expected {MIN_COPIES} to {MAX_PEER_COUNT}",
                options.peer_count
            )));
        }
        let directory =
            path::absolute(&options.directory).with_context("find", &options.directory)?;
        check_own_files(&directory)?;
        create_private_directory(&directory)?;
        let locked_directory = File::open(&directory).with_context("open", &directory)?;
        locked_directory.try_lock().map_err(|_| {
            LocalError::InvalidOptions(format!("a cluster is running in {}", directory.display()))
        })?;
        let addresses = Addresses::reserve(&directory.join("port"))?;
        let peer_count = options.peer_count.max(Self::count_existing_peers(&directory));
        options.directory = directory;
        let mut cluster = Self {
            options,
            peers: Vec::new(),
            seeds: addresses.select_seeds(peer_count),
            addresses,
            process_group: ProcessGroup::create()?,
            _locked_directory: locked_directory,
        };
        cluster.remove_environment_file()?;
        cluster.create_credentials()?;
        cluster.add_peers(peer_count)?;
        Ok(cluster)
    }

    /// Returns the number of peers of the cluster in `directory`; 0 if there is none.
    pub fn count_existing_peers(directory: &Path) -> usize {
        let names = fs::read_dir(directory.join("peers")).into_iter().flatten().flatten();
        let indexes = names.filter_map(|entry| entry.file_name().to_str()?.parse::<u16>().ok());
        indexes.max().map_or(0, |index| usize::from(index) + 1)
    }

    /// Waits for every peer, founds the index and the volume if necessary, and writes `env`.
    pub fn bootstrap(&self) -> Result<(), LocalError> {
        let timeout = format!("--timeout={}s", 120 + self.peers.len() / 10);
        let peer_count = self.peers.len().to_string();
        self.run_setup_command(&["bootstrap", "--min-peers", &peer_count, &timeout])?;
        self.migrate_peers()?;
        self.run_setup_command(&["volume", "create", VOLUME, &timeout])?;
        self.run_setup_command(&["stat", &format!("/{VOLUME}"), &timeout])?;
        let mut script = Vec::new();
        for (name, value) in self.build_client_environment() {
            script.extend([b"export ", name.as_bytes(), b"=", &quote_word(&value), b"\n"].concat());
        }
        Ok(write_file_atomically(&self.environment_path(), &script)?)
    }

    /// Starts `count` new peers, and waits until they listen.
    pub fn add_peers(&mut self, count: usize) -> Result<(), LocalError> {
        let indexes = self.peers.len()..self.peers.len() + count;
        let peers: Vec<_> = indexes.clone().map(|index| self.build_peer(index)).collect();
        self.peers.extend(peers);
        if let Some(lifetime) = self.options.certificate_lifetime
            && self.environment_path().exists()
        {
            self.enroll_peers(&Vec::from_iter(indexes.clone()), lifetime)?;
        }
        // The seeds start first, so that the others join at their first attempt.
        let is_seed = |index: &usize| self.seeds.contains(&self.peers[*index].address());
        let (seeds, others): (Vec<_>, Vec<_>) = indexes.partition(is_seed);
        self.restart_peers(&seeds)?;
        self.restart_peers(&others)
    }

    /// Starts those of the peers at `indexes` that are not running, in that order, and waits until
    /// they listen.
    pub fn restart_peers(&self, indexes: &[usize]) -> Result<(), LocalError> {
        for batch in indexes.chunks(START_BATCH_LENGTH) {
            batch.iter().try_for_each(|index| self.peers[*index].spawn())?;
            batch.iter().try_for_each(|index| self.peers[*index].wait_until_listening())?;
        }
        Ok(())
    }

    /// Sends SIGKILL to all the peers at `indexes`, and then waits for their exits.
    pub fn kill_peers(&self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.peers[*index].send_signal(Signal::KILL));
        indexes.iter().for_each(|index| self.peers[*index].kill());
    }

    /// Returns every peer, running or not.
    pub fn peers(&self) -> &[LocalPeer] {
        &self.peers
    }

    /// Returns the addresses that peers and clients use as seeds.
    pub fn seeds(&self) -> &[SocketAddr] {
        &self.seeds
    }

    /// Returns the cluster's directory, as an absolute path.
    pub fn directory(&self) -> &Path {
        &self.options.directory
    }

    /// Returns the administrator's credential.
    pub fn admin_credential_path(&self) -> PathBuf {
        self.directory().join("credentials/admin.pem")
    }

    /// Returns the file of `export` lines.
    pub fn environment_path(&self) -> PathBuf {
        self.directory().join("env")
    }

    /// Returns the seeds and, if none of them is live, a peer that is: a new client needs one.
    fn list_client_seeds(&self) -> impl Iterator<Item = SocketAddr> {
        let live_addresses = self.peers.iter().filter(|it| it.is_live()).map(LocalPeer::address);
        let fallback = match live_addresses.clone().any(|address| self.seeds.contains(&address)) {
            true => None,
            false => live_addresses.min(),
        };
        self.seeds.iter().copied().chain(fallback)
    }

    /// Returns the environment variables of an administrator's client that starts now.
    pub fn build_client_environment(&self) -> Vec<(&'static str, OsString)> {
        let seeds: Vec<_> = self.list_client_seeds().map(|seed| seed.to_string()).collect();
        vec![
            ("HERONFS_CREDENTIAL", self.admin_credential_path().into()),
            ("HERONFS_SEEDS", seeds.join(",").into()),
            ("HERONFS_CACHE_DIR", self.directory().join("cache").into()),
        ]
    }

    /// Returns a `heronfs` command, without arguments, for an administrator of this cluster.
    pub fn build_client_command(&self) -> Command {
        let mut command = Command::new(&self.options.program);
        command.envs(self.build_client_environment()).envs([EMPTY_CONFIGURATION]);
        command.stdin(Stdio::null());
        command
    }

    /// Counts the copies of each chunk on the disks of the peers that are running and not paused.
    pub fn count_copies(&self) -> Result<BTreeMap<ChunkId, usize>, LocalError> {
        let table = self.scan_copies(|_| true)?;
        Ok(table.list_chunks().map(|chunk_id| (chunk_id, table.count_copies(chunk_id))).collect())
    }

    /// Finds the copies on the disks of the live peers for which `is_counted` holds.
    pub fn scan_copies(
        &self,
        is_counted: impl Fn(&StoredChunk) -> bool,
    ) -> Result<CopyTable, LocalError> {
        let mut table = CopyTable::default();
        for (index, peer) in self.peers().iter().enumerate().filter(|(_, peer)| peer.is_live()) {
            for chunk in peer.list_chunks()?.into_iter().filter(&is_counted) {
                table.add_copies(index, chunk.chunk_id.segment_id(), chunk.chunk_id.bit());
            }
        }
        Ok(table)
    }

    /// Returns the settings.
    pub fn options(&self) -> &ClusterOptions {
        &self.options
    }

    pub(crate) fn get_zone(&self, peer_index: usize) -> Option<String> {
        peer_index.checked_rem(self.options.zone_count).map(|index| format!("zone-{index}"))
    }

    fn build_peer(&self, index: usize) -> LocalPeer {
        let mut command = self.build_client_command();
        command.env("HERONFS_CREDENTIAL", self.directory().join("credentials/peer.pem"));
        // A development machine may have less free space than a workstation reserves.
        command.env("HERONFS_RESERVE", "0");
        command.arg("peer").args(&self.options.peer_arguments);
        command.args(self.get_zone(index).map(|zone| format!("--zone={zone}")));
        if let Some(first_group_id) = self.options.first_group_id {
            command.gid(first_group_id + index as u32);
        }
        command.stdout(Stdio::null()).process_group(self.process_group.id());
        let directory = self.directory().join(format!("peers/{index}"));
        // The data directories of a reopened cluster belong to it, and no peer runs to confirm that.
        if directory.join("data").exists() {
            command.env("HERONFS_ADOPT_DATA_DIR", "true");
        }
        LocalPeer::new(command, self.addresses.get_address(index), directory)
    }

    fn create_credentials(&self) -> Result<(), LocalError> {
        if self.admin_credential_path().exists() {
            return Ok(());
        }
        let parameters = self.options.parameters;
        self.run_setup_command(&[
            "init",
            "credentials",
            &format!("--chunk-size={}", parameters.chunk_size.bytes()),
            &format!("--target-copies={}", parameters.target_copies),
        ])
        .map(drop)
    }

    pub(crate) fn run_setup_command(&self, arguments: &[&str]) -> Result<String, LocalError> {
        self.run_command(self.build_client_command(), arguments)
    }

    /// Runs a subcommand in the cluster's directory, and returns its output. A conflict means that
    /// an earlier run did it.
    pub(crate) fn run_command(
        &self,
        mut command: Command,
        arguments: &[&str],
    ) -> Result<String, LocalError> {
        command.args(arguments).current_dir(self.directory());
        let output = command.output().with_context("run", &self.options.program)?;
        if matches!(output.status.code(), Some(0 | CONFLICT_EXIT_CODE)) {
            return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
        }
        let message = String::from_utf8_lossy(&output.stderr);
        Err(LocalError::Process {
            process: format!("`heronfs {}`", arguments.join(" ")),
            cause: message.lines().last().map_or(output.status.to_string(), str::to_owned),
        })
    }

    fn remove_environment_file(&self) -> Result<(), LocalError> {
        let path = self.environment_path();
        ignore_not_found(fs::remove_file(&path)).with_context("remove", &path)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // A remaining file is harmless: the next start removes it.
        let _ = self.remove_environment_file();
        self.kill_peers(&Vec::from_iter(0..self.peers.len()));
    }
}

/// Fails if `directory` has a file that a cluster would replace or remove, and that none has written.
/// A cluster writes `port`, then its credentials, then the rest.
fn check_own_files(directory: &Path) -> Result<(), LocalError> {
    let port = fs::read_to_string(directory.join("port"));
    let has_port = port.is_ok_and(|text| text.is_empty() || text.parse::<u16>().is_ok());
    let has_cluster = has_port && directory.join("credentials/admin.pem").exists();
    let has_peers = has_cluster || directory.join("peers/0/data/identity").exists();
    let files =
        [("port", has_port), ("env", has_cluster), ("env.tmp", has_cluster), ("peers", has_peers)];
    let foreign_names = files.into_iter().filter(|(_, is_own)| !is_own).map(|(name, _)| name);
    match foreign_names
        .map(|name| directory.join(name))
        .find(|path| path.symlink_metadata().is_ok())
    {
        None => Ok(()),
        Some(path) => Err(LocalError::InvalidOptions(format!(
            "{} exists and is not part of a cluster; choose another directory",
            path.display()
        ))),
    }
}

/// Quotes `word` for a POSIX shell, unless it has no special character.
fn quote_word(word: &OsString) -> Vec<u8> {
    let word = word.as_bytes();
    if word.iter().all(|byte| byte.is_ascii_alphanumeric() || b"/.,:_-".contains(byte)) {
        return word.to_vec();
    }
    let pieces: Vec<_> = word.split(|byte| *byte == b'\'').collect();
    [b"'", pieces.join(br"'\''".as_slice()).as_slice(), b"'"].concat()
}
