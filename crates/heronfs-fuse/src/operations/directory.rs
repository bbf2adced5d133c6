//! Directory listings. Each page is read from the index or from a lease, and the kernel caches none.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use fuser::{Errno, FileType, FopenFlags};
use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use heronfs_client::{Entry, Error, RemotePath, VersionId};
use indexmap::IndexSet;

use super::attributes::get_file_type;
use super::{Descriptor, FileSystem};
use crate::errno::{Result, translate_error};
use crate::inode::Inode;
use crate::inode_table::{ROOT_INODE, derive_inode_number};
use crate::replies::{DirectoryItem, OpenedDirectory, OpenedFile};

/// About as many short names as fit in the kernel's buffer.
const MAX_REPLY_ITEM_COUNT: usize = 512;

/// The sort key of an item. A listing can continue after it, whether or not the item still exists.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Position {
    /// `.` or `..`.
    Link(&'static str),
    /// The name of a file that awaited its first commit at the start of the listing.
    NewFile(String),
    /// A key of the index: the name, followed by `/` for a directory.
    Key(String),
}

struct Item {
    position: Position,
    file_type: FileType,
    inode_number: u64,
}

/// One listing in progress.
#[derive(Default)]
pub(super) struct OpenDirectory {
    /// The offset of an item is its index here plus one, for as long as the handle exists.
    positions: IndexSet<Position>,
    new_files: Arc<BTreeMap<String, Arc<Inode>>>,
    /// `None` before the first read and after an error.
    remaining: Option<BoxStream<'static, Result<Item>>>,
    /// The items that follow `offset`. The kernel may not have taken all of the last reply.
    buffered: VecDeque<DirectoryItem>,
    offset: u64,
}

impl OpenDirectory {
    fn buffer_item(&mut self, Item { position, file_type, inode_number }: Item) {
        let name = match &position {
            Position::Link(name) => name,
            Position::NewFile(name) | Position::Key(name) => name.trim_end_matches('/'),
        };
        let (name, offset) = (name.into(), self.positions.insert_full(position).0 as u64 + 1);
        self.buffered.push_back(DirectoryItem { name, file_type, inode_number, offset });
    }
}

impl FileSystem {
    pub(crate) fn open_directory(&self, inode_number: u64, thread_id: u32) -> OpenedDirectory {
        self.finish_lookups(thread_id);
        let handle_id = self.allocate_handle_id();
        self.directories.lock().insert(handle_id, Arc::default());
        self.directory_users.lock().handles.insert(handle_id, inode_number);
        let descriptor = Descriptor { inode_number, handle_id };
        OpenedDirectory(OpenedFile { descriptor, flags: FopenFlags::empty() })
    }

    pub(crate) fn release_directory(&self, Descriptor { handle_id, .. }: Descriptor) {
        self.directories.lock().remove(&handle_id);
        self.directory_users.lock().handles.remove(&handle_id);
    }

    /// Returns the next items after `offset`, which is 0 or the offset of an earlier item.
    pub(crate) async fn read_directory(
        self: &Arc<Self>,
        Descriptor { inode_number, handle_id }: Descriptor,
        offset: u64,
    ) -> Result<Vec<DirectoryItem>> {
        let handle = self.directories.lock().get(&handle_id).cloned().ok_or(Errno::EBADF)?;
        let directory = &mut *handle.lock().await;
        if let Some(index) = directory.buffered.iter().position(|item| item.offset == offset) {
            directory.buffered.drain(..=index);
            directory.offset = offset;
        }
        let can_continue = offset != 0 && offset == directory.offset;
        let mut remaining = match directory.remaining.take().filter(|_| can_continue) {
            Some(remaining) => remaining,
            None => self.restart_listing(inode_number, directory, offset)?,
        };
        while directory.buffered.len() < MAX_REPLY_ITEM_COUNT
            && let Some(item) = remaining.try_next().await?
        {
            // An offset from another handle counts the items from the start.
            let is_skipped = (directory.positions.len() as u64) < offset;
            directory.buffer_item(item);
            directory.buffered.pop_back_if(|_| is_skipped);
        }
        directory.remaining = Some(remaining);
        Ok(directory.buffered.iter().cloned().collect())
    }

    fn restart_listing(
        self: &Arc<Self>,
        inode_number: u64,
        directory: &mut OpenDirectory,
        offset: u64,
    ) -> Result<BoxStream<'static, Result<Item>>> {
        (directory.offset, directory.buffered) = (offset, VecDeque::new());
        let start = directory.positions.get_index((offset as usize).wrapping_sub(1)).cloned();
        if start.is_none() {
            directory.new_files = Arc::new(self.lock_inodes().list_new_files(inode_number));
        }
        let start_key =
            if let Some(Position::Key(key)) = &start { Some(key.clone()) } else { None };
        let (parent_number, remote_items) = match inode_number {
            _ if self.is_volume_list(inode_number) => (ROOT_INODE, self.list_volumes()),
            _ => {
                let path = self.get_inode(inode_number)?.get_path();
                let parent_number = self.lock_inodes().get_location(inode_number)?.parent;
                // The mount point has no parent here.
                (parent_number.max(ROOT_INODE), self.list_children(path, start_key))
            }
        };
        let links = [(".", inode_number), ("..", parent_number)].map(|(name, inode_number)| Item {
            position: Position::Link(name),
            file_type: FileType::Directory,
            inode_number,
        });
        let new_files = directory.new_files.clone();
        let linked_files = new_files.iter().filter(|(_, inode)| !inode.lock_state().is_unlinked());
        let new_items = linked_files.map(|(name, inode)| Item {
            position: Position::NewFile(name.clone()),
            file_type: FileType::RegularFile,
            inode_number: inode.number,
        });
        let local_items = Vec::from_iter(links.into_iter().chain(new_items).map(Ok));
        let items = stream::iter(local_items).chain(remote_items).try_filter(move |item| {
            let is_repeated =
                matches!(&item.position, Position::Key(key) if new_files.contains_key(key));
            ready(!is_repeated && Some(&item.position) > start.as_ref())
        });
        Ok(items.fuse().boxed())
    }

    /// A page can show a commit of this mount before its reply arrives. That version would be taken
    /// for another client's replacement, and so get another inode number.
    async fn wait_for_listed_commits(&self, directory: &RemotePath, items: &[(String, Entry)]) {
        for (_, entry) in items {
            let inode = self.lock_inodes().find_by_node(&directory.volume, entry);
            if let Some(inode) =
                inode.filter(|inode| inode.lock_state().entry().version < entry.version)
            {
                drop(inode.lock_content().await);
            }
        }
    }

    fn list_volumes(&self) -> BoxStream<'static, Result<Item>> {
        let volumes = self.client.list_volumes().try_filter(|volume| ready(volume.is_founded));
        let items = volumes.map_ok(|volume| Item {
            position: Position::Key(volume.name.to_string()),
            file_type: FileType::Directory,
            inode_number: derive_inode_number(&volume.name, VersionId::ROOT_DIRECTORY),
        });
        items.map_err(translate_error).boxed()
    }

    fn list_children(
        self: &Arc<Self>,
        directory: RemotePath,
        start_key: Option<String>,
    ) -> BoxStream<'static, Result<Item>> {
        let file_system = self.clone();
        let pages = stream::try_unfold(Some(start_key), move |cursor| {
            let (file_system, directory) = (file_system.clone(), directory.clone());
            async move {
                let Some(start_after) = cursor else { return Ok::<_, Error>(None) };
                file_system.client.wait_for_earlier_holders(&directory.volume).await?;
                file_system.wait_for_queued_children(&directory).await?;
                let page = file_system.client.list_names(&directory, start_after).await?;
                file_system.wait_for_listed_commits(&directory, &page.items).await;
                let inodes = file_system.lock_inodes();
                let items = Vec::from_iter(page.items.into_iter().map(|(key, entry)| {
                    Ok(Item {
                        position: Position::Key(key),
                        file_type: get_file_type(&entry),
                        inode_number: inodes.predict_number(&directory.volume, &entry),
                    })
                }));
                Ok(Some((stream::iter(items), page.next.map(Some))))
            }
        });
        pages.try_flatten().map_err(|error: Error| translate_error(error)).boxed()
    }
}
