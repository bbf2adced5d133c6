//! The pages that accompany directory leases.

use heronfs_proto::index::{
    DirectoryRead, Entry, IndexError, LeasedChild, LeasedPage, MAX_PAGE_LENGTH, NodeId, Page,
    is_leasable_name,
};
use heronfs_proto::path::{MAX_NAME_BYTES, VolumePath, validate_path_size};
use heronfs_proto::{Access, Capability, Identity};

use crate::error::{Result, check_argument};
use crate::state::{State, Table};

impl<T: Table> State<T> {
    pub fn read_leased_page(
        &self,
        identity: &Identity,
        read: &DirectoryRead,
    ) -> Result<LeasedPage> {
        self.check_access(identity, Access::Read)?;
        check_argument(!read.directory.is_in_snapshot(), "a directory in a snapshot has no lease")?;
        let (location, node) = self.resolve_path(&VolumePath::from_node(read.directory))?;
        let path = &location.path;
        if !node.entry.is_directory() {
            return Err(self.refuse(IndexError::NotADirectory, path));
        }
        check_argument(path.names().all(is_leasable_name), "this directory has no lease")?;
        // A holder would report a name as absent for which the path is too long.
        validate_path_size(path.as_str().len() + 1 + MAX_NAME_BYTES, location.ancestors.len() + 1)?;
        let Page { items, next } = match read.limit.min(MAX_PAGE_LENGTH as u32) {
            0 => Page { items: Vec::new(), next: None },
            limit => self.list_directory(path, "", &read.start_after, false, limit)?,
        };
        let mut entries = Vec::from_iter(
            items
                .into_iter()
                .map(|it| (it.path.file_name().unwrap_or_default().to_owned(), it.entry)),
        );
        if let Some(name) =
            read.name.as_ref().filter(|name| entries.iter().all(|it| it.0 != **name))
        {
            check_argument(!name.is_empty() && !name.contains('/'), "`name` is not one name")?;
            let child = self.find_node(&location.join(node.entry.version, name)?)?;
            entries.extend(child.map(|child| (name.clone(), child.entry)));
        }
        let children =
            entries.into_iter().map(|(name, entry)| Ok((name, self.lease_child(entry)?)));
        Ok(LeasedPage {
            link: location
                .split_name()
                .ok()
                .map(|(parent, name)| (NodeId(parent.0), name.to_owned())),
            directory: node.entry,
            children: children.collect::<Result<_>>()?,
            next,
            capability: Capability::from_restrictions(&[]),
        })
    }

    fn lease_child(&self, mut entry: Entry) -> Result<LeasedChild> {
        self.substitute_blobs(&mut entry.blobs)?;
        if !entry.is_opened_by_lease(self.get_volume()?.chunk_size) {
            return Ok(LeasedChild::Entry(entry));
        }
        Ok(LeasedChild::Opened(self.open_node(entry.into(), &(0..u64::MAX))?))
    }
}
