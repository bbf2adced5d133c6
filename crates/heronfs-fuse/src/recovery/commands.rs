//! Listing, storing and discarding the files that mounts have not committed.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use heronfs_client::{Client, Entry, Error, ErrorKind, RemotePath, Result};
use heronfs_proto::index::{IndexError, UnixTime};
use rangemap::RangeSet;

use super::{Origin, RECOVERY_DIRECTORY_NAME, get_list_path, get_origin_path};
use crate::draft_content::{DraftContent, open_version};
use crate::inode_state::DraftKind;
use crate::private_directory::list_private_directories;
use crate::queue::description::{DraftDescription, Expectation};
use crate::queue::orphans::collect_orphans;
use crate::queue::record::{Part, STATUS_BYTES, SentRequest, decode_frame, encode_status};
use crate::queue::replay::replay_commit;
use crate::spool::Spool;
use crate::spool_directory::{DraftRecord, Owner, SPOOL_DIRECTORY_NAME, SpoolDirectory};

/// The writes to one file that are only on this host.
pub struct UnsavedFile {
    /// Identifies it among those of its directory.
    pub name: String,
    /// The local file with the bytes, each at its offset.
    pub local_path: PathBuf,
    /// The path that it last had in the mount, if that is recorded.
    pub remote_path: Option<String>,
    /// The length of the file, with these writes.
    pub length: u64,
    /// The time at which its commit began or failed.
    pub time: UnixTime,
    /// Whether the local file has all the bytes, and not only ranges of them.
    pub is_complete: bool,
    /// Why its commit has failed, if that is recorded.
    pub reason: Option<String>,
    source: Source,
}

enum Source {
    Queue(Arc<DraftRecord>),
    /// With the path of the origin.
    Recovery(Option<(Box<Origin>, PathBuf)>),
}

/// This user's [`UnsavedFile`]s in one cache directory.
pub struct UnsavedFiles(Arc<SpoolDirectory>);

fn describe_error(path: &Path) -> impl Fn(io::Error) -> Error {
    move |cause| Error::from_io(format!("cannot use {path:?}"), cause)
}

/// Parses the lines of offset and length in `text`, for a file of `file_length` bytes.
fn parse_ranges(text: &str, file_length: u64) -> Result<Vec<Range<u64>>, &str> {
    let parse_line = |line: &str| {
        let (offset, length) = line.split_once(char::is_whitespace)?;
        let (start, length) = (offset.parse::<u64>().ok()?, length.trim().parse().ok()?);
        Some(start..start.checked_add(length)?).filter(|it| !it.is_empty() && it.end <= file_length)
    };
    let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
    let ranges: Result<RangeSet<_>, _> = lines.map(|line| parse_line(line).ok_or(line)).collect();
    Ok(ranges?.into_iter().collect())
}

impl UnsavedFile {
    /// Returns whether a mount will still commit it.
    pub fn is_queued(&self) -> bool {
        matches!(self.source, Source::Queue(_))
    }

    /// Returns the valid ranges of a recovery file, or `None` if it is complete.
    fn read_ranges(&self) -> Result<Option<Vec<Range<u64>>>> {
        let path = get_list_path(&self.local_path);
        match fs::read_to_string(&path) {
            Ok(text) => parse_ranges(&text, self.length).map(Some).map_err(|line| {
                Error::InvalidArgument(format!(
                    "{path:?} has the line {line:?}, expected an offset and a length within {} bytes",
                    self.length
                ))
            }),
            Err(_) if self.is_complete => Ok(None),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(Error::InvalidArgument(format!(
                "no file lists the valid ranges of {:?}, but the log of the mount may; write them to {path:?}, as lines of offset and length",
                self.name
            ))),
            Err(error) => Err(describe_error(&path)(error)),
        }
    }
}

impl UnsavedFiles {
    /// Opens those in `cache_directory`, which must exist.
    pub fn open(cache_directory: &Path) -> io::Result<Self> {
        cache_directory.metadata()?;
        SpoolDirectory::open(cache_directory, u64::MAX, Owner::default(), Path::new("")).map(Self)
    }

    /// Returns them, oldest first. The drafts that were open in a crash first become recovery files.
    /// The error of each draft that cannot be read goes to `on_error`.
    pub fn list_files(&self, on_error: impl FnMut(io::Error)) -> io::Result<Vec<UnsavedFile>> {
        let mut files = Vec::new();
        for (description, record) in collect_orphans(&self.0, |_| true, |_, _| {}, on_error)? {
            let layout = &description.layout;
            let ranges = RangeSet::from_iter(layout.ranges.iter().cloned());
            files.push(UnsavedFile {
                name: format!("{}-{}", description.described_at.0, description.get_file_name()),
                local_path: record.disk.get_path(Part::Data),
                length: description.length,
                time: description.described_at,
                is_complete: ranges.gaps(&(0..layout.base_length)).all(|gap| gap.is_empty()),
                remote_path: Some(description.display_path),
                reason: None,
                source: Source::Queue(record),
            });
        }
        let spool_directories = list_private_directories(&self.0.parent, SPOOL_DIRECTORY_NAME)?;
        for directory in list_private_directories(&self.0.parent, RECOVERY_DIRECTORY_NAME)? {
            for entry in fs::read_dir(directory)? {
                files.extend(inspect_recovery_file(entry?.path(), &spool_directories));
            }
        }
        files.sort_by_key(|file| file.time);
        Ok(files)
    }

    /// Removes `file`. The mount that is attempting a queued commit makes this wait.
    pub fn discard_file(&self, file: &UnsavedFile) -> io::Result<()> {
        if let Source::Queue(record) = &file.source {
            let _lock_file = record.disk.wait_for_lock(Part::Commit)?;
            record.load()?;
            return record.remove();
        }
        fs::remove_file(&file.local_path)?;
        let _ = fs::remove_file(get_list_path(&file.local_path));
        self.0.recovery.remove_unused_origins();
        Ok(())
    }

    /// Commits the recovery file `file`, removes it, and returns the version.
    ///
    /// Without `destination` it is the change that its mount could not commit, under the same condition.
    /// With one, it is a new file. If `is_forced`, it replaces whatever is there.
    pub async fn store_file(
        &self,
        client: &Client,
        file: &UnsavedFile,
        destination: Option<RemotePath>,
        is_forced: bool,
    ) -> Result<Entry> {
        let (description, ranges) = plan_commit(client, file, destination, is_forced).await?;
        let mut spool = Spool::new(self.0.clone());
        spool.set_file(
            lock_file(&file.local_path).map_err(describe_error(&file.local_path))?,
            &ranges,
        );
        let mut content = DraftContent::from_spool(client.clone(), spool, &description);
        let replay = replay_commit(client, &description, &mut content);
        let entry = match &file.source {
            Source::Recovery(Some((_, origin_path))) if description.is_append() => {
                append_once(client, &description, origin_path, is_forced, replay).await?
            }
            _ => replay.await?,
        };
        self.discard_file(file).map_err(describe_error(&file.local_path))?;
        Ok(entry.expect("a draft with writes is not superseded"))
    }
}

/// Opens the recovery file `path`, once no other process is storing it.
fn lock_file(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    file.lock()?;
    path.metadata().map(|_| file)
}

/// Runs `replay`, unless the index has applied the request that an earlier call has left in `origin_path`.
async fn append_once(
    client: &Client,
    description: &DraftDescription,
    origin_path: &Path,
    is_forced: bool,
    replay: impl Future<Output = Result<Option<Entry>>>,
) -> Result<Option<Entry>> {
    let (key_id, mut status) = (client.network().identity().key_id, [0; STATUS_BYTES]);
    let origin_file = File::options().read(true).write(true).open(origin_path);
    let origin_file = origin_file.map_err(describe_error(origin_path))?;
    origin_file.read_exact_at(&mut status, 0).map_err(describe_error(origin_path))?;
    let outcome = match decode_frame(&status).map(postcard::from_bytes::<Option<SentRequest>>) {
        Some(Ok(None)) => Ok(None),
        Some(Ok(Some(request))) if request.key_id == key_id => {
            client.settle_commit(&description.target.volume, request.request_id).await
        }
        _ => Err(Error::OutcomeUnknown("the request of this append is not known".to_owned())),
    };
    match outcome {
        Ok(None) => {}
        Ok(Some(entry)) if client.has_required_copies(&entry).await => return Ok(Some(entry)),
        Ok(Some(_)) => {
            let message = "it is appended, but its copies are not confirmed";
            return Err(Error::OutcomeUnknown(message.to_owned()));
        }
        Err(Error::OutcomeUnknown(_)) if is_forced => {}
        Err(Error::OutcomeUnknown(_)) => {
            let message = "an earlier command may have appended it; --force appends it again";
            return Err(Error::OutcomeUnknown(message.to_owned()));
        }
        Err(error) => return Err(error),
    }
    let origin_file = Arc::new(origin_file);
    let set_request = move |request: Option<SentRequest>| {
        origin_file.write_all_at(&encode_status(&request), 0)?;
        origin_file.sync_data()
    };
    let recorder = set_request.clone();
    let record_request = move |request_id| recorder(Some(SentRequest { key_id, request_id }));
    let result = Client::record_commits(record_request, replay).await;
    // The index will forget that it has not applied the request.
    if result.as_ref().is_err_and(|error| error.kind() != ErrorKind::OutcomeUnknown) {
        let _ = set_request(None);
    }
    result
}

/// Returns `None` if `local_path` is the list of another file, or is gone.
fn inspect_recovery_file(
    local_path: PathBuf,
    spool_directories: &[PathBuf],
) -> Option<UnsavedFile> {
    let has_extension = |extension: &str| local_path.extension().is_some_and(|it| it == extension);
    if has_extension("ranges") && local_path.with_extension("").exists() {
        return None;
    }
    let metadata = local_path.metadata().ok().filter(|metadata| metadata.is_file())?;
    let origin = spool_directories.iter().find_map(|directory| {
        let path = get_origin_path(directory, &local_path);
        let bytes = fs::read(&path).ok()?;
        let frame = decode_frame(bytes.get(STATUS_BYTES..)?)?;
        Some((postcard::from_bytes::<Box<Origin>>(frame).ok()?, path))
    });
    let name = local_path.file_name()?.to_string_lossy().into_owned();
    let (time, file_name) = name.split_once('-').unwrap_or_default();
    let has_own_name =
        origin.as_ref().is_some_and(|(it, _)| it.description.get_file_name() == file_name);
    let is_partial = has_extension("partial") && !has_own_name;
    Some(UnsavedFile {
        time: time.parse().map(UnixTime).or(metadata.modified().map(Into::into)).ok()?,
        remote_path: origin.as_ref().map(|(origin, _)| origin.description.display_path.clone()),
        length: metadata.len(),
        is_complete: !is_partial && !get_list_path(&local_path).exists(),
        reason: origin.as_ref().map(|(origin, _)| origin.reason.clone()),
        source: Source::Recovery(origin),
        name,
        local_path,
    })
}

/// Returns whether the index no longer has the version that supplies the unwritten bytes of `description`.
async fn is_base_discarded(client: &Client, description: &DraftDescription) -> Result<bool> {
    let DraftDescription { target, layout, .. } = description;
    let ranges = RangeSet::from_iter(layout.ranges.iter().cloned());
    if ranges.gaps(&(0..layout.base_length)).all(|gap| gap.is_empty()) {
        return Ok(false);
    }
    match open_version(client, &target.volume, layout.base_version).await {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(true),
        result => result.map(|_| false),
    }
}

/// Returns the commit for [`UnsavedFiles::store_file`], and the ranges that it takes from `file`.
async fn plan_commit(
    client: &Client,
    file: &UnsavedFile,
    destination: Option<RemotePath>,
    is_forced: bool,
) -> Result<(DraftDescription, Vec<Range<u64>>)> {
    let refuse = |problem: &str| Err(Error::InvalidArgument(format!("{:?} {problem}", file.name)));
    let Source::Recovery(origin) = &file.source else {
        return refuse("is queued; a mount with its credential commits it");
    };
    let (cluster, origin) = (Owner::from_client(client).cluster, origin.as_ref().map(|it| &it.0));
    let original = origin.filter(|it| it.cluster == cluster).map(|it| &it.description);
    let listed_ranges = file.read_ranges()?;
    let is_damaged = original
        .zip(listed_ranges.as_ref())
        .is_some_and(|(it, listed)| it.layout.ranges != *listed);
    if is_damaged && !is_forced {
        return refuse("lacks some of its writes; --force stores the rest");
    }
    let mut description = match (original, destination) {
        (_, Some(destination)) => DraftDescription::for_file(destination, file.length),
        (Some(original), None) => DraftDescription { has_writes: true, ..original.clone() },
        (None, None) if origin.is_some() => {
            return refuse("is from another cluster; give a destination");
        }
        (None, None) => return refuse("has no recorded path; give a destination"),
    };
    if description.is_append() {
        if description.may_be_applied && !is_forced {
            return refuse(
                "may be appended already; compare the file, and discard it or use --force",
            );
        }
        if is_damaged || description.length != file.length {
            return refuse("is an append that has been changed or damaged; give a destination");
        }
        let ranges = description.layout.ranges.clone();
        return Ok((description, ranges));
    }
    let current = match client.stat(&description.target).await {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        result => Some(result?),
    };
    description.length = file.length;
    if let Some(current) = current.as_ref().filter(|_| is_forced) {
        description.expectation = Expectation::Version(current.version);
    }
    let has_discarded_base = match original.filter(|_| listed_ranges.is_some()) {
        Some(original) => is_base_discarded(client, original).await?,
        None => false,
    };
    let layout = &mut description.layout;
    match (&listed_ranges, original, current) {
        (None, ..) => layout.base_length = 0,
        // A description that has preceded the first write has neither a length nor a base.
        (Some(_), Some(original), Some(current))
            if original.layout.ranges.is_empty() && original.kind != DraftKind::Replacement =>
        {
            (layout.base_version, layout.base_length) = (current.version, current.size);
            description.length = current.size.max(file.length);
        }
        (Some(_), _, Some(current)) if has_discarded_base && is_forced => {
            (layout.base_version, layout.base_length) =
                (current.version, current.size.min(file.length));
        }
        (Some(_), ..) if has_discarded_base => {
            return refuse(
                "has only ranges of a discarded version; --force writes them over an existing file",
            );
        }
        (Some(_), Some(original), _) if original.target.volume == description.target.volume => {
            (layout.base_version, layout.base_length) =
                (original.layout.base_version, original.layout.base_length.min(file.length));
        }
        (Some(_), Some(_), _) => {
            return refuse("has only ranges of a file; store it in that volume");
        }
        (Some(_), None, Some(current)) if is_forced => {
            (layout.base_version, layout.base_length) =
                (current.version, current.size.min(file.length));
        }
        (Some(_), None, Some(_)) => {
            return refuse(
                "has only ranges of an unknown version; --force writes them over the current one",
            );
        }
        (Some(_), None, None) => return Err(IndexError::NotFound(description.display_path).into()),
    }
    if let Some(original) = original {
        (description.mode, description.creation_mode) = (original.mode, original.creation_mode);
    }
    let whole_file = Some(0..file.length).filter(|range| !range.is_empty());
    Ok((description, listed_ranges.unwrap_or(Vec::from_iter(whole_file))))
}
