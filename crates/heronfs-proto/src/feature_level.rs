//! Feature levels: which log commands and stored formats a cluster may use.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::codec::Encoded;
use crate::index::{IndexRequest, Mutation, RemoveMode, UploadRequest};

/// A set of log commands, of their effects, and of stored formats. A release that adds any raises
/// [`Self::MAX`], and uses them only after an administrator has finalized that level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeatureLevel(pub u32);

type RequestPredicate = fn(&IndexRequest) -> bool;

/// The levels that have added variants to requests, each with a predicate for those requests.
const INTRODUCED_REQUESTS: &[(FeatureLevel, RequestPredicate)] = &[
    (FeatureLevel::LEVEL_2, has_level_2_mutation),
    (FeatureLevel::LEVEL_3, is_level_3_request),
    (FeatureLevel::LEVEL_4, is_level_4_request),
];

fn has_level_2_mutation(request: &IndexRequest) -> bool {
    let IndexRequest::Mutate { mutations, .. } = request else { return false };
    mutations.iter().any(|mutation| {
        matches!(
            mutation,
            Mutation::Remove { mode: RemoveMode::EmptyTree | RemoveMode::Marker, .. }
                | Mutation::SetMarker { .. }
        )
    })
}

fn is_level_3_request(request: &IndexRequest) -> bool {
    match request {
        IndexRequest::Mutate { mutations, .. } => mutations.iter().any(|mutation| {
            matches!(
                mutation,
                Mutation::Enrollment(_)
                    | Mutation::ReplaceBlob { .. }
                    | Mutation::GrantOwnership { .. }
                    | Mutation::CreateSnapshot { .. }
                    | Mutation::DeleteSnapshot { .. }
                    | Mutation::SetProtection { .. }
                    | Mutation::Purge { .. }
                    | Mutation::ReserveAllNames { .. }
                    | Mutation::ReleaseAllNames { .. }
            )
        }),
        request => matches!(request, IndexRequest::Upload(UploadRequest::BeginPacked { .. })),
    }
}

fn is_level_4_request(request: &IndexRequest) -> bool {
    match request {
        IndexRequest::Mutate { mutations, .. } => {
            mutations.iter().any(|mutation| matches!(mutation, Mutation::RetainExported { .. }))
        }
        request => matches!(request, IndexRequest::Upload(UploadRequest::ExtendTimeout { .. })),
    }
}

impl FeatureLevel {
    /// The level of a cluster that was never finalized.
    pub const MIN: Self = Self(1);
    /// The level of release 0.2.0.
    pub const LEVEL_2: Self = Self(2);
    /// The level of release 0.3.0.
    pub const LEVEL_3: Self = Self(3);
    /// The level of release 0.4.0.
    pub const LEVEL_4: Self = Self(4);
    /// The highest level that this release supports.
    pub const MAX: Self = Self(4);

    /// Returns the level at which every voter can decode `request` and applies it alike.
    pub fn get_required_by(request: &IndexRequest) -> Self {
        let matching = INTRODUCED_REQUESTS.iter().filter(|(_, is_match)| is_match(request));
        let field_level = Some(Encoded::from_value(request).level).filter(|it| *it > Self::LEVEL_2);
        matching.map(|(level, _)| *level).chain(field_level).max().unwrap_or(Self::MIN)
    }
}

impl fmt::Display for FeatureLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The feature levels of one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeatureLevels {
    /// The highest level that the peer knows the root group has committed.
    pub finalized: FeatureLevel,
    /// The [`FeatureLevel::MAX`] of its release.
    pub supported: FeatureLevel,
}
