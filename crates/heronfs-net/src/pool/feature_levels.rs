//! The finalized feature level of a process, and the requests that depend on it.
//!
//! Peers send [`super::wire::Frame::Levels`] before any other frame, and again before the first
//! frame after a change. So a peer learns a level before it receives a log entry of that level.

use heronfs_proto::control::{Request, Response};
use heronfs_proto::{FeatureLevel, FeatureLevels, Identity, Role};
use tokio::sync::watch;

use crate::network::Network;

/// Makes `request` a [`Request::IndexAtLevel`] if it needs a level above 2.
pub(super) fn attach_required_level(request: Request) -> Request {
    let Request::Index { group, request, timeout } = request else { return request };
    match FeatureLevel::get_required_by(&request) {
        level if level > FeatureLevel::LEVEL_2 => {
            Request::IndexAtLevel(level, group, request, timeout)
        }
        _ => Request::Index { group, request, timeout },
    }
}

/// Reverts [`attach_required_level`], and returns the level that `request` needs.
pub(super) fn detach_required_level(request: Request) -> (FeatureLevel, Request) {
    let (stated_level, group, request, timeout) = match request {
        Request::Index { group, request, timeout } => (FeatureLevel::MIN, group, request, timeout),
        Request::IndexAtLevel(level, group, request, timeout) => (level, group, request, timeout),
        request => return (FeatureLevel::MIN, request),
    };
    let level = FeatureLevel::get_required_by(&request).max(stated_level);
    (level, Request::Index { group, request, timeout })
}

fn build_denial(finalized_level: FeatureLevel) -> Response {
    Response::Denied(format!(
        "the request needs a feature level above {finalized_level}; an administrator must run \
         `heronfs upgrade finalize`"
    ))
}

impl Network {
    /// Returns the highest level that this process knows to be finalized. It exceeds
    /// [`FeatureLevel::MAX`] if this release is too old for the cluster.
    pub fn get_feature_level(&self) -> FeatureLevel {
        *self.feature_level().borrow()
    }

    /// Returns a receiver of each increase of [`Self::get_feature_level`].
    pub fn watch_feature_level(&self) -> watch::Receiver<FeatureLevel> {
        self.feature_level().subscribe()
    }

    /// Records that `level` is finalized. A lower level than the known one has no effect.
    pub fn raise_feature_level(&self, level: FeatureLevel) {
        self.feature_level()
            .send_if_modified(|known| std::mem::replace(known, level.max(*known)) < level);
    }

    /// Returns what this process tells others. It spreads no level that it does not support.
    pub(super) fn get_announced_levels(&self) -> FeatureLevels {
        let supported = FeatureLevel::MAX;
        FeatureLevels { finalized: self.get_feature_level().min(supported), supported }
    }

    /// Returns the result of a request that needs more than the `remote_level` of its receiver. It is
    /// final unless this process knows of a higher level, which that peer is about to learn.
    pub(super) fn build_level_refusal(&self, remote_level: FeatureLevel) -> Response {
        match self.get_feature_level() {
            level if level > remote_level => {
                Response::Failed(format!("the peer has not learned of feature level {level}"))
            }
            _ => build_denial(remote_level),
        }
    }

    /// Returns the response to `request` if it concerns feature levels, or needs a higher one.
    pub(super) fn answer_by_feature_level(
        &self,
        caller: &Identity,
        request: &Request,
        required_level: FeatureLevel,
    ) -> Option<Response> {
        Some(match request {
            _ if required_level > self.get_announced_levels().finalized => {
                if required_level > FeatureLevel::LEVEL_2 {
                    // The caller passes this to `build_level_refusal`.
                    Response::FeatureLevels(self.get_announced_levels())
                } else {
                    build_denial(self.get_feature_level())
                }
            }
            Request::GetFeatureLevels => Response::FeatureLevels(self.get_announced_levels()),
            Request::RaiseFeatureLevel(_) if caller.role != Role::Admin => Response::Denied(
                format!("credential {:?} may not finalize an upgrade", caller.name),
            ),
            Request::RaiseFeatureLevel(level) if *level > FeatureLevel::MAX => {
                Response::Failed(format!("the peer does not support feature level {level}"))
            }
            Request::RaiseFeatureLevel(level) => {
                self.raise_feature_level(*level);
                Response::FeatureLevels(self.get_announced_levels())
            }
            _ => return None,
        })
    }
}
