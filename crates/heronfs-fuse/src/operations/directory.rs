//! Directory listings. Each one is read from the index, page by page, and is never cached.

use std::collections::{BTreeMap, VecDeque};

use fuser::{FileType, INodeNo, ReplyDirectory};
use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use heronfs_client::{Error, RemotePath, VersionId};
use heronfs_proto::BootTime;

use super::FileSystem;
use super::lookup::get_file_type;
use crate::errno::{Result, translate_error};
use crate::inodes::ROOT_INODE;

/// One listing in progress. The offset of an item is its index plus one.
#[derive(Default)]
pub(super) struct OpenDirectory {
    /// `None` before the first read and after an error.
    remaining: Option<BoxStream<'static, Result<Item>>>,
    /// The items of the last reply, of which the kernel may ask for some again.
    buffered: VecDeque<Item>,
    first_buffered_index: u64,
}

struct Item {
    name: String,
    file_type: FileType,
    identity: Identity,
}

enum Identity {
    Inode(u64),
    Version(RemotePath, VersionId),
}

impl FileSystem {
    pub(crate) fn open_directory(&self) -> u64 {
        self.directories.insert_handle(Default::default())
    }

    pub(crate) fn release_directory(&self, inode_number: u64, handle_id: u64) -> Result<()> {
        self.listed_entries.lock().remove_directory(inode_number);
        self.directories.remove_handle(handle_id).map(drop)
    }

    /// Fills `reply` with the items from `start_index` on.
    pub(crate) async fn read_directory(
        &self,
        inode_number: u64,
        handle_id: u64,
        start_index: u64,
        reply: &mut ReplyDirectory,
    ) -> Result<()> {
        let handle = self.directories.get_handle(handle_id)?;
        let directory = &mut *handle.lock().await;
        let can_continue = start_index > 0 && start_index >= directory.first_buffered_index;
        let mut remaining = match directory.remaining.take().filter(|_| can_continue) {
            Some(remaining) => remaining,
            None => {
                *directory = OpenDirectory::default();
                self.listed_entries.lock().remove_directory(inode_number);
                self.start_listing(inode_number)?
            }
        };
        let mut index = directory.first_buffered_index;
        loop {
            let position = (index - directory.first_buffered_index) as usize;
            if position == directory.buffered.len() {
                let Some(item) = remaining.try_next().await? else { break };
                directory.buffered.push_back(item);
            }
            index += 1;
            if index <= start_index {
                directory.buffered.pop_front();
                directory.first_buffered_index = index;
                continue;
            }
            let Item { name, file_type, identity } = &directory.buffered[position];
            let number = match identity {
                Identity::Inode(number) => *number,
                Identity::Version(path, version) => {
                    self.lock_inodes().predict_number(path, *version)
                }
            };
            if reply.add(INodeNo(number), index, *file_type, name) {
                break;
            }
        }
        directory.remaining = Some(remaining);
        Ok(())
    }

    fn start_listing(&self, inode_number: u64) -> Result<BoxStream<'static, Result<Item>>> {
        let (parent_number, children) = match inode_number {
            ROOT_INODE => (ROOT_INODE, self.list_volumes()),
            _ => {
                let path = self.get_path(inode_number)?;
                let parent = path.path.parent().map(|parent| path.with_path(parent));
                let find_number = |parent| Some(self.lock_inodes().find_inode(&parent)?.0);
                (
                    parent.and_then(find_number).unwrap_or(ROOT_INODE),
                    self.list_children(inode_number, path),
                )
            }
        };
        let links = [(".", inode_number), ("..", parent_number)].map(|(name, number)| {
            let identity = Identity::Inode(number);
            Ok(Item { name: name.to_owned(), file_type: FileType::Directory, identity })
        });
        Ok(stream::iter(links).chain(children).fuse().boxed())
    }

    fn list_volumes(&self) -> BoxStream<'static, Result<Item>> {
        let volumes = self.client.list_volumes().try_filter(|volume| ready(volume.is_founded));
        let items = volumes.map_ok(|volume| Item {
            name: volume.name.to_string(),
            file_type: FileType::Directory,
            identity: Identity::Version(
                RemotePath::from_volume(volume.name),
                VersionId::ROOT_DIRECTORY,
            ),
        });
        items.map_err(translate_error).boxed()
    }

    fn list_children(
        &self,
        inode_number: u64,
        directory: RemotePath,
    ) -> BoxStream<'static, Result<Item>> {
        let uncommitted = self.list_uncommitted_files(&directory);
        let local_items = uncommitted.clone().into_iter().map(|(name, number)| {
            Ok(Item { name, file_type: FileType::RegularFile, identity: Identity::Inode(number) })
        });
        let (client, listed_entries) = (self.client.clone(), self.listed_entries.clone());
        let pages = stream::try_unfold(Some(None), move |cursor| {
            let (client, listed_entries) = (client.clone(), listed_entries.clone());
            let directory = directory.clone();
            async move {
                let Some(start_after) = cursor else { return Ok::<_, Error>(None) };
                let requested_at = BootTime::now();
                let page = client.list_page(&directory, false, start_after).await?;
                listed_entries.lock().insert_page(inode_number, requested_at, &page.items);
                let items = page.items.into_iter().map(move |listed| {
                    Ok(Item {
                        name: listed.path.file_name().unwrap_or_default().to_owned(),
                        file_type: get_file_type(&listed.entry),
                        identity: Identity::Version(
                            directory.with_path(listed.path),
                            listed.entry.version,
                        ),
                    })
                });
                Ok(Some((stream::iter(items), page.next.map(Some))))
            }
        });
        let remote_items = pages.try_flatten().map_err(|error: Error| translate_error(error));
        let remote_items =
            remote_items.try_filter(move |item| ready(!uncommitted.contains_key(&item.name)));
        stream::iter(local_items).chain(remote_items).boxed()
    }

    /// Returns the names and inodes of the open files in `directory` that have no version yet.
    pub(super) fn list_uncommitted_files(&self, directory: &RemotePath) -> BTreeMap<String, u64> {
        let open_files = self.files.list_handles();
        let inodes = self.lock_inodes();
        let numbers = open_files.iter().map(|file| file.inode_number);
        numbers
            .filter_map(|number| {
                Some((inodes.get_uncommitted_name(number, directory)?.to_owned(), number))
            })
            .collect()
    }
}
