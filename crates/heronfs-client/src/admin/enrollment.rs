//! Tokens and enrolled machines. All of it is for administrators.

use std::time::Duration;

use futures::Stream;
use heronfs_net::Token;
use heronfs_proto::enrollment::{
    EnrollmentMutation, EnrollmentQuery, EnrollmentReply, MachineRecord, MachineTerms, TokenId,
    TokenRecord,
};
use heronfs_proto::index::{IndexError, MAX_PAGE_LENGTH, Mutation, Outcome, Query, Reply};
use heronfs_proto::{FeatureLevel, MachineSet};
use heronfs_routing::Group;

use crate::error::expect_reply;
use crate::namespace::flatten_pages;
use crate::{Client, Error, Result};

impl Client {
    /// Creates a token with which `use_count` machines can enroll within `validity`. It also completes
    /// interrupted creations of volumes, whose founders may be among those machines.
    pub async fn create_token(
        &self,
        use_count: u32,
        validity: Duration,
        terms: MachineTerms,
    ) -> Result<(Token, TokenRecord)> {
        let token = Token::generate(&self.network().credential())
            .map_err(|cause| Error::from_io("cannot generate a token".to_owned(), cause))?;
        let token_id = token.get_id();
        let mutation = EnrollmentMutation::CreateToken { token_id, use_count, validity, terms };
        let reply = self.mutate_enrollment(mutation).await?;
        self.complete_creations(|_| true).await;
        expect_reply!(reply, EnrollmentReply::Token(Some(record)) => (token, record))
    }

    /// Makes the cluster refuse the token. The machines that have used it stay enrolled.
    pub async fn cancel_token(&self, token_id: TokenId) -> Result<()> {
        match self.mutate_enrollment(EnrollmentMutation::CancelToken(token_id)).await? {
            EnrollmentReply::Token(Some(_)) => Ok(()),
            _ => Err(IndexError::NotFound(format!("token {token_id}")).into()),
        }
    }

    /// Lists the tokens that have uses left, by ID. Some may have expired.
    pub fn list_tokens(&self) -> impl Stream<Item = Result<TokenRecord>> + Send + use<> {
        let client = self.clone();
        flatten_pages(move |start_after| {
            let client = client.clone();
            let query = EnrollmentQuery::ListTokens { start_after, limit: MAX_PAGE_LENGTH as u32 };
            async move {
                expect_reply!(client.query_enrollment(query).await?, EnrollmentReply::Tokens(page) => page)
            }
        })
    }

    /// Lists every machine that has enrolled, by serial number.
    pub fn list_machines(&self) -> impl Stream<Item = Result<MachineRecord>> + Send + use<> {
        let client = self.clone();
        flatten_pages(move |start_after| {
            let client = client.clone();
            let query =
                EnrollmentQuery::ListMachines { start_after, limit: MAX_PAGE_LENGTH as u32 };
            async move {
                expect_reply!(client.query_enrollment(query).await?, EnrollmentReply::Machines(page) => page)
            }
        })
    }

    /// Returns the machine with `name`, such as `ws123#17`. For `ws123` it is the latest of that name.
    pub async fn find_machine(&self, name: &str) -> Result<Option<MachineRecord>> {
        if !self.has_feature_level(FeatureLevel::LEVEL_3).await? {
            return Ok(None);
        }
        let reply = self.query_enrollment(EnrollmentQuery::FindMachine(name.to_owned())).await?;
        expect_reply!(reply, EnrollmentReply::Machine(record) => record)
    }

    pub(super) async fn list_revoked_machines(&self) -> Result<MachineSet> {
        if !self.has_feature_level(FeatureLevel::LEVEL_3).await? {
            return Ok(MachineSet::default());
        }
        let reply = self.query_enrollment(EnrollmentQuery::ListRevokedMachines).await?;
        expect_reply!(reply, EnrollmentReply::RevokedMachines(machines) => machines)
    }

    async fn query_enrollment(&self, query: EnrollmentQuery) -> Result<EnrollmentReply> {
        self.require_enrollment_level().await?;
        let reply = self.query(Group::Root, Query::Enrollment(query)).await?;
        expect_reply!(reply, Reply::Enrollment(reply) => reply)
    }

    pub(super) async fn mutate_enrollment(
        &self,
        mutation: EnrollmentMutation,
    ) -> Result<EnrollmentReply> {
        self.require_enrollment_level().await?;
        let outcome = self.mutate(Group::Root, Mutation::Enrollment(mutation)).await?;
        expect_reply!(outcome, Outcome::Enrollment(reply) => reply)
    }

    /// A voter of release 0.2.0 would only say that it does not know the request.
    async fn require_enrollment_level(&self) -> Result<()> {
        self.require_admin_role()?;
        self.require_level_3("enrollment").await
    }
}
