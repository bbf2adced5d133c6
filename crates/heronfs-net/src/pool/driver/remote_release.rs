//! Finds the feature level that the other end of a connection supports, before it is served.
//!
//! A peer first sends [`Frame::Levels`], and a client [`Frame::ClientLevel`]. A client of release
//! 0.2.0 or earlier sends neither. It is asked, and its requests wait for that round trip.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use heronfs_proto::codec::encode_message;
use heronfs_proto::control::{Request, Response, Subject};
use heronfs_proto::index::{IndexRequest, Mutation};
use heronfs_proto::{FeatureLevel, Role};
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::pool::link::Link;
use crate::pool::wire::{Frame, FrameReader, UnknownFrame};

pub(super) const UPGRADE_STEP: &str = "release 0.1.0 cannot run beside release 0.3.0 or later; \
    stop every heronfs program of 0.1.0, upgrade it, and start it again";
const PACK_UPGRADE_STEP: &str = "a file is stored in a format of feature level 3, but this client \
    supports level 2; upgrade the client to heronfs 0.3.0 or later";
const GRANT_UPGRADE_STEP: &str = "grants need a client of feature level 3, but this one supports \
    level 2; upgrade the client to heronfs 0.3.0 or later";

pub(super) struct RemoteRelease {
    /// It is known once [`Self::read_frame`] has returned a request.
    pub supported_level: Option<FeatureLevel>,
    waiting_requests: VecDeque<(Frame, OwnedSemaphorePermit)>,
    memory_budget: Arc<Semaphore>,
}

impl RemoteRelease {
    pub fn new(role: Role, memory_budget: Arc<Semaphore>) -> Self {
        let supported_level = (role == Role::Peer).then_some(FeatureLevel::MAX);
        Self { supported_level, waiting_requests: VecDeque::new(), memory_budget }
    }

    pub fn is_below(&self, level: FeatureLevel) -> bool {
        self.supported_level.is_some_and(|supported| supported.min(FeatureLevel::MAX) < level)
    }

    /// Returns why the release is too old for `request` at the cluster's `finalized_level`, if it is.
    pub fn find_denial_cause(
        &self,
        request: &Request,
        finalized_level: FeatureLevel,
    ) -> Option<&'static str> {
        match request {
            _ if self.is_below(FeatureLevel::LEVEL_2) => Some(UPGRADE_STEP),
            // Release 0.2.0 asks for the wrong segment, and would report the file as lost.
            Request::Locate(Subject::Holders(segment_id))
            | Request::Resolve(Subject::Holders(segment_id))
                if segment_id.blob_id.is_packed() && self.is_below(FeatureLevel::LEVEL_3) =>
            {
                Some(PACK_UPGRADE_STEP)
            }
            // Its list of a volume's users would replace the recorded one, and has no owners.
            Request::Index { request: IndexRequest::Mutate { mutations, .. }, .. }
                if self.is_below(finalized_level.min(FeatureLevel::LEVEL_3))
                    && mutations.iter().any(|it| {
                        matches!(it, Mutation::Grant { .. } | Mutation::SetVolumeUsers { .. })
                    }) =>
            {
                Some(GRANT_UPGRADE_STEP)
            }
            _ => None,
        }
    }

    /// Like [`FrameReader::read_frame`], but it returns no request while the level is unknown.
    pub async fn read_frame(
        &mut self,
        reader: &mut FrameReader<impl AsyncRead + Unpin>,
        link: &Link,
    ) -> io::Result<Option<Result<Frame, UnknownFrame>>> {
        while self.supported_level.is_none() {
            match reader.read_frame().await? {
                Some(Ok(Frame::ClientLevel(level))) => self.supported_level = Some(level),
                Some(Ok(Frame::Response { response: Response::FeatureLevels(levels), .. })) => {
                    self.supported_level = Some(levels.supported);
                }
                Some(Ok(frame @ Frame::Request { .. })) => self.defer_request(frame, link)?,
                frame => return Ok(frame),
            }
        }
        match self.waiting_requests.pop_front() {
            Some((frame, _)) => Ok(Some(Ok(frame))),
            None => reader.read_frame().await,
        }
    }

    fn defer_request(&mut self, frame: Frame, link: &Link) -> io::Result<()> {
        if self.waiting_requests.is_empty() {
            let request = Frame::Request { call_id: 0, request: Request::GetFeatureLevels };
            request.encode().and_then(|it| link.queue_frame(it)).map_err(io::Error::other)?;
        }
        let byte_count = size_of::<Frame>() + encode_message(&frame).len();
        let permit = self.memory_budget.clone().try_acquire_many_owned(byte_count as u32);
        let cause = "the requests of clients of unknown releases exceed the memory limit";
        let permit = permit.map_err(|_| io::Error::new(io::ErrorKind::QuotaExceeded, cause))?;
        self.waiting_requests.push_back((frame, permit));
        Ok(())
    }
}
