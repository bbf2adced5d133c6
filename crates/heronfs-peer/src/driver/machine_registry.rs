//! The calls to the root group with which a peer that has a fleet credential enrolls machines.

use std::time::Duration;

use futures::future::BoxFuture;
use heronfs_net::{CallDriver, ControlPool, MachineRegistry, RegistryError};
use heronfs_proto::enrollment::{
    EnrollmentMutation, EnrollmentQuery, EnrollmentReply, MachineProfile, MachineRecord, TokenId,
};
use heronfs_proto::index::{
    IndexError, IndexRequest, IndexResponse, Mutation, Outcome, Query, Reply, RequestId,
};
use heronfs_proto::{BootTime, FeatureLevel, PeerId};
use heronfs_routing::{Group, IndexCall, Router};

/// An enrollment makes up to three calls, which must fit in its session.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct RootRegistry {
    pub pool: ControlPool,
    pub router: Router,
}

fn describe_failure(cause: impl std::fmt::Display) -> RegistryError {
    RegistryError::Unavailable(format!("the root index: {cause}"))
}

impl RootRegistry {
    /// Returns the sequence number of the root group, and its reply.
    async fn call_root(&self, request: IndexRequest) -> Result<(u64, Reply), RegistryError> {
        let call =
            IndexCall::new(BootTime::now(), &self.router, Group::Root, request, CALL_TIMEOUT);
        let response = CallDriver::new(&self.pool, &self.router).run_procedure(call).await;
        let IndexResponse { sequence, result, .. } = response.map_err(describe_failure)?;
        Ok((sequence, result.map_err(describe_failure)?))
    }

    async fn run_query(
        &self,
        query: EnrollmentQuery,
    ) -> Result<(u64, EnrollmentReply), RegistryError> {
        self.require_feature_level().await?;
        match self.call_root(IndexRequest::from_query(Query::Enrollment(query))).await? {
            (sequence, Reply::Enrollment(reply)) => Ok((sequence, reply)),
            _ => Err(describe_failure("unexpected reply")),
        }
    }

    /// A peer that has just joined may not know the level yet, so the root group decides.
    async fn require_feature_level(&self) -> Result<(), RegistryError> {
        if self.pool.network().get_feature_level() >= FeatureLevel::LEVEL_3 {
            return Ok(());
        }
        match self.call_root(IndexRequest::from_query(Query::GetFeatureLevel)).await? {
            (_, Reply::FeatureLevel(level)) if level >= FeatureLevel::LEVEL_3 => Ok(()),
            _ => Err(RegistryError::Refused(
                "enrollment needs feature level 3; an administrator must run `heronfs upgrade \
                 finalize`"
                    .to_owned(),
            )),
        }
    }

    async fn find_machine(&self, peer_id: PeerId) -> Result<Option<MachineRecord>, RegistryError> {
        match self.run_query(EnrollmentQuery::GetMachine(peer_id)).await? {
            (_, EnrollmentReply::Machine(record)) => Ok(record),
            _ => Err(describe_failure("unexpected reply")),
        }
    }

    async fn find_or_enroll_machine(
        &self,
        token_id: TokenId,
        peer_id: PeerId,
        profile: MachineProfile,
    ) -> Result<MachineRecord, RegistryError> {
        // Anybody can make up a token, so nothing enters the log unless the group knows this one.
        // If it does not, an earlier attempt of this machine may have spent its last use.
        let (sequence, token) = self.run_query(EnrollmentQuery::GetToken(token_id)).await?;
        if token == EnrollmentReply::Token(None) {
            let record = self.find_machine(peer_id).await?;
            return record.ok_or_else(|| RegistryError::Refused(token_id.describe_refusal()));
        }
        let mutation = EnrollmentMutation::Enroll { token_id, peer_id, profile };
        let request = IndexRequest::Mutate {
            request_id: RequestId { sequence, nonce: rand::random() },
            mutations: vec![Mutation::Enrollment(mutation)],
        };
        let (_, Reply::Outcomes(mut outcomes)) = self.call_root(request).await? else {
            return Err(describe_failure("unexpected reply"));
        };
        match outcomes.pop() {
            Some(Ok(Outcome::Enrollment(EnrollmentReply::Machine(Some(record))))) => Ok(record),
            Some(Err(IndexError::InvalidRequest(cause))) => Err(RegistryError::Refused(cause)),
            Some(Err(error)) => Err(RegistryError::Refused(error.to_string())),
            _ => Err(describe_failure("unexpected reply")),
        }
    }
}

impl MachineRegistry for RootRegistry {
    fn get_machine(
        &self,
        peer_id: PeerId,
    ) -> BoxFuture<'_, Result<Option<MachineRecord>, RegistryError>> {
        Box::pin(self.find_machine(peer_id))
    }

    fn enroll_machine(
        &self,
        token_id: TokenId,
        peer_id: PeerId,
        profile: MachineProfile,
    ) -> BoxFuture<'_, Result<MachineRecord, RegistryError>> {
        Box::pin(self.find_or_enroll_machine(token_id, peer_id, profile))
    }
}
