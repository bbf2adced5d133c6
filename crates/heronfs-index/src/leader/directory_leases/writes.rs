//! Recalls the leases that a write invalidates, before it is proposed.
//!
//! Its changes are predicted from the applied state. The entries between that state and the write
//! can redirect its paths, so their predictions are added.

use std::collections::VecDeque;

use heronfs_namespace::{Changes, Prediction, Redirection};
use heronfs_proto::index::{IndexRequest, Mutation};
use heronfs_proto::{BootTime, Identity};

use super::{DirectoryLeases, HolderKey};
use crate::context::Context;
use crate::node::RaftNode;
use crate::store::PendingRead;

/// This many applied redirections are kept, so that a prediction outlasts a slow job.
const KEPT_REDIRECTION_COUNT: usize = 256;

/// The progress of one queued write.
#[derive(Debug, Default)]
pub(crate) struct WriteCheck {
    /// The state of the prediction includes at least this entry.
    index: u64,
    job: Option<PendingRead<Prediction>>,
    prediction: Option<Prediction>,
}

/// Whether a write can be proposed now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clearance {
    Clear,
    AwaitPrediction,
    AwaitHolders,
}

/// The recent entries of this term that redirect paths.
#[derive(Debug, Default)]
pub(super) struct Redirections {
    /// Those with [`Redirection::Local`], by index.
    local: VecDeque<(u64, Prediction)>,
    /// A prediction from a state before this entry is void.
    min_index: u64,
}

fn list_mutations(request: &IndexRequest) -> &[Mutation] {
    if let IndexRequest::Mutate { mutations, .. } = request { mutations } else { &[] }
}

impl DirectoryLeases {
    /// Recalls what `request` invalidates. `follows_prediction` says that an earlier write awaits its
    /// prediction, which this one must not void.
    pub(in crate::leader) fn clear_write(
        &mut self,
        context: &mut Context,
        node: &RaftNode,
        (identity, request): (&Identity, &IndexRequest),
        check: &mut WriteCheck,
        follows_prediction: bool,
    ) -> Clearance {
        let (mutations, writer) =
            (list_mutations(request), HolderKey::from_write(identity, request));
        if mutations.iter().all(|it| it.list_changed_paths().is_some_and(|paths| paths.is_empty()))
        {
            return Clearance::Clear;
        }
        if !context.is_due(self.inherited_expiry) {
            return Clearance::AwaitHolders;
        }
        if !self.holders.has_other_holder(context.now, writer) {
            *check = WriteCheck::default();
            return Clearance::Clear;
        }
        let Some(prediction) = self.poll_prediction(context, node, identity, mutations, check)
        else {
            return Clearance::AwaitPrediction;
        };
        if follows_prediction && prediction.redirection == Redirection::Global {
            return Clearance::AwaitPrediction;
        }
        self.holders.recall_leases(context.now, &prediction.changes, writer, u64::MAX);
        match context.is_due(self.holders.get_recall_deadline(&prediction.changes, writer)) {
            true => Clearance::Clear,
            false => Clearance::AwaitHolders,
        }
    }

    /// Returns the prediction for `mutations` at the end of the log, once there is one.
    fn poll_prediction<'a>(
        &self,
        context: &Context,
        node: &RaftNode,
        identity: &Identity,
        mutations: &[Mutation],
        check: &'a mut WriteCheck,
    ) -> Option<&'a Prediction> {
        let (applied_index, min_index) =
            (node.store().summary().index, self.redirections.min_index);
        if check.index < min_index {
            *check = WriteCheck::default();
        }
        if check.prediction.is_none() && applied_index >= min_index {
            let job = check.job.get_or_insert_with(|| {
                let (identity, mutations) = (identity.clone(), mutations.to_vec());
                check.index = applied_index;
                node.store().read_state(&context.host.database, move |transaction, namespace| {
                    namespace.predict_changes(transaction, &identity, &mutations)
                })
            });
            check.prediction = job.take_value().flatten();
        }
        let prediction = check.prediction.as_mut()?;
        let local = &self.redirections.local;
        for (_, earlier) in local.range(local.partition_point(|it| it.0 <= check.index)..) {
            if !earlier.changes.directories.is_disjoint(&prediction.changes.directories) {
                prediction.changes.directories.extend(&earlier.changes.directories);
                prediction.last_id = prediction.last_id.min(earlier.last_id);
            }
        }
        let later_directories = self.holders.list_later_directories(prediction.last_id);
        prediction.changes.directories.extend(later_directories);
        Some(prediction)
    }

    /// Precedes the proposal of `request`, which `check` has cleared.
    pub(in crate::leader) fn record_proposal(
        &mut self,
        node: &RaftNode,
        request: &IndexRequest,
        check: WriteCheck,
    ) {
        let index = node.raft.raft_log.last_index() + 1;
        let Redirections { local, min_index } = &mut self.redirections;
        let prediction = check.prediction.unwrap_or_else(|| Prediction {
            redirection: Redirection::get_bound(list_mutations(request)),
            ..Prediction::default()
        });
        match prediction.redirection {
            Redirection::None => {}
            Redirection::Local => local.push_back((index, prediction)),
            Redirection::Global => *min_index = index,
        }
        while local.len() > KEPT_REDIRECTION_COUNT
            && let Some((index, _)) = local.pop_front_if(|it| it.0 <= node.store().summary().index)
        {
            *min_index = index.max(*min_index);
        }
    }

    /// Recalls the leases that the applied entry `index` has invalidated, which are normally those of
    /// expired sessions. Returns whether its reply must wait for [`Self::get_recall_deadline`].
    pub(in crate::leader) fn record_changes(
        &mut self,
        now: BootTime,
        index: u64,
        changes: &Changes,
        writer: Option<HolderKey>,
    ) -> bool {
        self.holders.recall_leases(now, changes, writer, index)
    }

    /// Returns until when a holder other than `writer` may use a lease from before `changes`.
    pub(in crate::leader) fn get_recall_deadline(
        &self,
        changes: &Changes,
        writer: Option<HolderKey>,
    ) -> BootTime {
        self.holders.get_recall_deadline(changes, writer)
    }
}
