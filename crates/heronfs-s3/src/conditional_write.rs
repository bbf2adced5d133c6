//! The conditions of a write. The index checks versions and not ETags, so the headers are evaluated
//! on an entry, the commit requires that entry, and both are repeated if it has changed.

use heronfs_client::{Client, Error, StoredContent, WriteOptions};
use heronfs_proto::BootTime;
use heronfs_proto::index::{Attributes, Condition, Entry, IndexError, VersionId};
use hyper::HeaderMap;
use s3s::dto::{ETag, ETagCondition};
use s3s::{S3Error, S3Result, s3_error};

use crate::conditions::ETagList;
use crate::directories::{Obstacle, REMOVAL_RETRY_DELAY, resolve_directory};
use crate::error::{convert_error, is_missing_object};
use crate::object::ObjectKey;
use crate::write_order::{WriteOrder, WriteTicket};

/// The requirement of a request on the object that it replaces or removes.
pub(crate) enum Precondition {
    None,
    IfMatch(ETagList),
    IfAbsent,
}

impl Precondition {
    pub fn from_headers(headers: &HeaderMap) -> S3Result<Self> {
        let if_match = ETagList::from_header(headers, "if-match");
        match (if_match, ETagList::from_header(headers, "if-none-match")) {
            (if_match, None) => Ok(if_match.map_or(Self::None, Self::IfMatch)),
            (None, Some(etags)) if etags.0 == [ETagCondition::Any] => Ok(Self::IfAbsent),
            _ => Err(s3_error!(
                NotImplemented,
                "a write supports If-None-Match only as '*' and without If-Match"
            )),
        }
    }
}

fn build_existence_error(key: &ObjectKey) -> S3Error {
    s3_error!(PreconditionFailed, "the object {:?} exists", key.path.to_string())
}

/// The attempts of one request to change `key`. Only an attempt that the index refused is repeated.
pub(crate) struct ConditionalWrite<'a> {
    pub client: &'a Client,
    pub key: &'a ObjectKey,
    pub precondition: Precondition,
    ticket: WriteTicket,
    /// It starts at the first refusal.
    deadline: Option<BootTime>,
    /// Whether the last attempt failed because an entry exists.
    is_name_taken: bool,
    /// The directory that the next attempt replaces.
    empty_tree: Option<VersionId>,
}

impl<'a> ConditionalWrite<'a> {
    /// Call this at the arrival of the request.
    pub fn new(
        client: &'a Client,
        order: &WriteOrder,
        key: &'a ObjectKey,
        precondition: Precondition,
    ) -> Self {
        let ticket = order.register_write(&key.path);
        Self {
            client,
            key,
            precondition,
            ticket,
            deadline: None,
            is_name_taken: false,
            empty_tree: None,
        }
    }

    /// Evaluates the precondition on `entry`, the current object, and returns the condition that
    /// it is still current.
    pub fn require_entry(&self, entry: &Entry) -> S3Result<Condition> {
        match &self.precondition {
            Precondition::IfAbsent => Err(build_existence_error(self.key)),
            Precondition::IfMatch(etags) if !etags.matches_entry(entry, ETag::strong_cmp) => {
                Err(s3_error!(PreconditionFailed, "If-Match does not match the object's ETag"))
            }
            _ => Ok(Condition::Version(entry.version)),
        }
    }

    /// Call this once the content is stored, and before each attempt.
    pub async fn wait_for_earlier_writes(&self) -> S3Result<()> {
        let (client, path) = (self.client, &self.key.path);
        // A request that will be refused cancels no other.
        let authorization = async {
            client.check_writable(&path.volume).await.map_err(convert_error)?;
            if matches!(self.precondition, Precondition::None) {
                return Ok(());
            }
            match self.key.find_entry(client).await? {
                Some(entry) => self.require_entry(&entry).map(drop),
                None => self.evaluate_precondition().await.map(drop),
            }
        };
        let result =
            tokio::time::timeout(client.timeout(), self.ticket.wait_for_commit(authorization))
                .await;
        result.map_err(|_| {
            s3_error!(
                ServiceUnavailable,
                "an earlier write of {:?} is still running",
                path.to_string()
            )
        })?
    }

    /// Returns the condition of the next attempt, once that may start.
    pub async fn resolve_condition(&self) -> S3Result<Condition> {
        self.wait_for_earlier_writes().await?;
        self.evaluate_precondition().await
    }

    pub async fn evaluate_precondition(&self) -> S3Result<Condition> {
        match self.precondition {
            _ if let Some(version) = self.empty_tree => Ok(Condition::Version(version)),
            Precondition::None => Ok(Condition::Always),
            Precondition::IfMatch(_) => self.require_entry(&self.key.get_entry(self.client).await?),
            Precondition::IfAbsent if !self.is_name_taken => Ok(Condition::Absent),
            // The entry that made an attempt fail need not be an object.
            Precondition::IfAbsent => match self.client.stat(&self.key.path).await {
                Ok(entry) if self.key.is_object(&entry) => Err(build_existence_error(self.key)),
                Ok(entry) => Ok(Condition::Version(entry.version)),
                // The name is reserved by a mount, or the object was removed after the refusal.
                Err(error) if is_missing_object(&error) => Err(build_existence_error(self.key)),
                Err(error) => Err(convert_error(error)),
            },
        }
    }

    /// Returns `Ok` if the attempt that failed with `error` is to be repeated.
    pub async fn handle_failure(&mut self, error: Error) -> S3Result<()> {
        let is_exclusive = matches!(self.precondition, Precondition::IfAbsent);
        self.is_name_taken = matches!(error, Error::Index(IndexError::AlreadyExists(_)));
        let refused_tree = self.empty_tree.take();
        match &error {
            Error::Index(IndexError::VersionMismatch { .. } | IndexError::NoSuchVersion { .. }) => {
            }
            Error::Index(IndexError::AlreadyExists(_)) if is_exclusive => {}
            Error::Index(IndexError::IsADirectory(_)) => {
                match resolve_directory(self.client, &self.key.path).await.map_err(convert_error)? {
                    Obstacle::Objects => return Err(convert_error(error)),
                    Obstacle::EmptyTree(version) => self.empty_tree = Some(version),
                    Obstacle::None => {}
                }
                // A name in the tree is reserved for a file.
                if refused_tree.is_some() {
                    tokio::time::sleep(REMOVAL_RETRY_DELAY).await;
                }
            }
            _ => return Err(convert_error(error)),
        }
        self.check_deadline()
    }

    /// Fails if attempts have been refused for the client's timeout.
    fn check_deadline(&mut self) -> S3Result<()> {
        let (now, timeout) = (BootTime::now(), self.client.timeout());
        if now < *self.deadline.get_or_insert(now + timeout) {
            return Ok(());
        }
        let path = self.key.path.to_string();
        Err(s3_error!(
            ServiceUnavailable,
            "other clients were changing {path:?} or writing below it for {timeout:?}"
        ))
    }

    /// Commits `content` as the file at the key.
    pub async fn commit_content(
        &mut self,
        mut content: StoredContent,
        attributes: Attributes,
    ) -> S3Result<Entry> {
        loop {
            let options = build_options(self.resolve_condition().await?, &attributes);
            match self.client.try_commit(&self.key.path, &mut content, options).await {
                Ok(entry) => return Ok(entry),
                Err(error) => self.handle_failure(error).await?,
            }
        }
    }
}

pub(crate) fn build_options(condition: Condition, attributes: &Attributes) -> WriteOptions {
    WriteOptions {
        condition,
        create_parents: true,
        attributes: attributes.clone(),
        open_file: None,
    }
}
