//! The destination argument of `put`, `cp` and `mv`.

use std::str::FromStr;

use heronfs_client::Error;
use heronfs_proto::path::{PathError, RemotePath};

/// A remote path, which names the containing directory if it ends in `/` or is a volume.
#[derive(Clone, Debug)]
pub struct RemoteTarget {
    /// The path as given.
    pub path: RemotePath,
    is_directory: bool,
}

impl FromStr for RemoteTarget {
    type Err = PathError;

    fn from_str(text: &str) -> Result<Self, PathError> {
        let path: RemotePath = text.parse()?;
        Ok(Self { is_directory: text.ends_with('/') || path.path.is_root(), path })
    }
}

impl RemoteTarget {
    /// Returns the destination of a source whose last name is `source_name`.
    pub fn resolve(&self, source_name: Option<&str>) -> Result<RemotePath, Error> {
        match (self.is_directory, source_name) {
            (false, _) => Ok(self.path.clone()),
            (true, Some(name)) => Ok(self.path.join(name)?),
            (true, None) => Err(Error::InvalidArgument(format!(
                "add a file name to the directory {}",
                self.path
            ))),
        }
    }
}
