//! The tokens and the enrolled machines of the root group.

use std::time::Duration;

use heronfs_proto::enrollment::{
    EnrollmentMutation, EnrollmentQuery, EnrollmentReply, MAX_MACHINE_LABEL_BYTES, MAX_TOKEN_COUNT,
    MachineClaims, MachineProfile, MachineRecord, MachineTerms, TokenId, TokenRecord,
};
use heronfs_proto::index::IndexError;
use heronfs_proto::{Identity, MAX_MACHINE_COUNT, MachineName, MachineSet, PeerId, Role};

use crate::error::{Result, StorageError, check_argument, check_limit};
use crate::keys::{self, Key};
use crate::listing::collect_page;
use crate::state::{State, Table, WritableState};
use crate::validation::validate_credential_name;

/// A shorter certificate could expire before its first renewal.
const MIN_CERTIFICATE_LIFETIME: Duration = Duration::from_secs(5);

/// The first byte after the tag of [`keys::enrollment`] gives the type of a record.
fn build_key<V>(kind: &str) -> Key<V> {
    keys::enrollment().with_text(kind)
}

fn build_token_prefix() -> Key<TokenRecord> {
    build_key("t")
}

fn build_token_key(token_id: TokenId) -> Key<TokenRecord> {
    build_token_prefix().with_text(&token_id.to_string())
}

fn build_machine_prefix() -> Key<MachineRecord> {
    build_key("m")
}

fn build_machine_key(serial: u32) -> Key<MachineRecord> {
    build_machine_prefix().with_number(serial.into())
}

/// The serial of the machine with this key.
fn build_peer_key(peer_id: PeerId) -> Key<u32> {
    build_key("p").with_text(&peer_id.to_string())
}

/// The serial of the latest machine with this name.
fn build_name_key(name: &str) -> Key<u32> {
    build_key("n").with_text(name)
}

fn build_last_serial_key() -> Key<u32> {
    build_key("s")
}

/// The words of the [`MachineSet`] of revoked machines, each with its index.
fn build_revoked_prefix() -> Key<(u32, u64)> {
    build_key("r")
}

fn build_revoked_key(index: u32) -> Key<(u32, u64)> {
    build_revoked_prefix().with_number(index.into())
}

fn check_caller(identity: &Identity, is_permitted: bool) -> Result<()> {
    if is_permitted { Ok(()) } else { Err(IndexError::RoleDenied(identity.name.clone()).into()) }
}

pub(crate) fn authorize_enrollment_query(
    identity: &Identity,
    query: &EnrollmentQuery,
) -> Result<()> {
    let is_for_issuers =
        matches!(query, EnrollmentQuery::GetMachine(_) | EnrollmentQuery::GetToken(_));
    let is_issuer = is_for_issuers && identity.is_index_peer();
    check_caller(identity, is_issuer || identity.role == Role::Admin)
}

pub(crate) fn authorize_enrollment_mutation(
    identity: &Identity,
    mutation: &EnrollmentMutation,
) -> Result<()> {
    let is_permitted = match mutation {
        EnrollmentMutation::Enroll { .. } => identity.is_index_peer(),
        _ => identity.role == Role::Admin,
    };
    check_caller(identity, is_permitted)
}

impl<T: Table> State<T> {
    pub fn answer_enrollment_query(&self, query: &EnrollmentQuery) -> Result<EnrollmentReply> {
        Ok(match query {
            EnrollmentQuery::GetMachine(peer_id) => {
                EnrollmentReply::Machine(self.follow_serial(&build_peer_key(*peer_id))?)
            }
            EnrollmentQuery::GetToken(token_id) => {
                EnrollmentReply::Token(self.get_valid_token(*token_id)?)
            }
            EnrollmentQuery::FindMachine(text) => {
                EnrollmentReply::Machine(match MachineName::parse(text) {
                    Some(name) => (self.get(&build_machine_key(name.serial))?)
                        .filter(|record| record.claims.get_name() == name),
                    None => self.follow_serial(&build_name_key(text))?,
                })
            }
            EnrollmentQuery::ListMachines { start_after, limit } => {
                let start_after = start_after.map_or_else(build_machine_prefix, build_machine_key);
                let records = self.scan(build_machine_prefix(), &start_after.bytes)?;
                let page = collect_page(records, *limit, |_, it| Ok((it.claims.serial, it)))?;
                EnrollmentReply::Machines(page)
            }
            EnrollmentQuery::ListTokens { start_after, limit } => {
                let start_after = start_after.map_or_else(build_token_prefix, build_token_key);
                let records = self.scan(build_token_prefix(), &start_after.bytes)?;
                EnrollmentReply::Tokens(collect_page(records, *limit, |_, it| {
                    Ok((it.token_id, it))
                })?)
            }
            EnrollmentQuery::ListRevokedMachines => {
                EnrollmentReply::RevokedMachines(self.list_revoked_machines()?)
            }
        })
    }

    pub fn list_revoked_machines(&self) -> Result<MachineSet, StorageError> {
        Ok(MachineSet::from_words(self.list_values(build_revoked_prefix())?))
    }

    /// Fails if a machine that is not revoked has `name`.
    pub fn check_no_machine(&self, name: &str) -> Result<()> {
        let record = self.follow_serial(&build_name_key(name))?;
        Ok(check_argument(
            record.is_none_or(|record| record.revoked.is_some()),
            "an enrolled machine has this name and is not revoked; upgrade heronfs on this host",
        )?)
    }

    /// Returns the token unless it had expired at the time of the last command.
    fn get_valid_token(&self, token_id: TokenId) -> Result<Option<TokenRecord>> {
        let record = self.get(&build_token_key(token_id))?;
        Ok(record.filter(|token| self.header.wall_time < token.expires))
    }

    fn follow_serial(&self, key: &Key<u32>) -> Result<Option<MachineRecord>> {
        let get_record = |serial| self.get_required(&build_machine_key(serial));
        Ok(self.get(key)?.map(get_record).transpose()?)
    }
}

impl WritableState<'_> {
    pub fn apply_enrollment_mutation(
        &mut self,
        identity: &Identity,
        mutation: &EnrollmentMutation,
    ) -> Result<EnrollmentReply> {
        Ok(match mutation {
            EnrollmentMutation::CreateToken { token_id, use_count, validity, terms } => {
                let record = TokenRecord {
                    token_id: *token_id,
                    remaining_use_count: *use_count,
                    expires: self.header.wall_time.add_duration(*validity),
                    creator: identity.name.clone(),
                    terms: terms.clone(),
                };
                self.create_token(&record)?;
                EnrollmentReply::Token(Some(record))
            }
            EnrollmentMutation::CancelToken(token_id) => {
                let record = self.get(&build_token_key(*token_id))?;
                self.delete(build_token_key(*token_id))?;
                EnrollmentReply::Token(record)
            }
            EnrollmentMutation::Enroll { token_id, peer_id, profile } => {
                let record = match self.follow_serial(&build_peer_key(*peer_id))? {
                    Some(record) => record,
                    None => self.enroll_machine(*token_id, *peer_id, profile)?,
                };
                EnrollmentReply::Machine(Some(record))
            }
            EnrollmentMutation::RevokeMachine { serial } => {
                EnrollmentReply::Machine(self.revoke_machine(*serial)?)
            }
        })
    }

    fn create_token(&mut self, record: &TokenRecord) -> Result<()> {
        let MachineTerms { max_ring_positions, certificate_lifetime, .. } = record.terms;
        check_argument(record.remaining_use_count > 0, "use_count is 0, expected at least 1")?;
        check_argument(max_ring_positions > 0, "max_ring_positions is 0, expected at least 1")?;
        check_argument(
            certificate_lifetime >= MIN_CERTIFICATE_LIFETIME,
            "certificate_lifetime is below the minimum of 5 s",
        )?;
        let mut token_count = 1;
        for TokenRecord { token_id, expires, .. } in self.list_values(build_token_prefix())? {
            if expires <= self.header.wall_time {
                self.delete(build_token_key(token_id))?;
            } else {
                token_count += 1;
            }
        }
        check_limit("the number of tokens", token_count, MAX_TOKEN_COUNT as u64)?;
        Ok(self.put(build_token_key(record.token_id), record)?)
    }

    fn enroll_machine(
        &mut self,
        token_id: TokenId,
        peer_id: PeerId,
        profile: &MachineProfile,
    ) -> Result<MachineRecord> {
        let terms = self.spend_token(token_id)?;
        validate_credential_name(&profile.name)?;
        check_argument(!profile.name.contains('#'), "name contains '#', which precedes a serial")?;
        for (subject, label) in
            [("the length of host", &profile.host), ("the length of zone", &profile.zone)]
        {
            check_limit(subject, label.len() as u64, MAX_MACHINE_LABEL_BYTES as u64)?;
        }
        let name_key = build_name_key(&profile.name);
        if let Some(other) = self.follow_serial(&name_key)?.filter(|it| it.revoked.is_none()) {
            let name = other.claims.get_name();
            return Err(IndexError::InvalidRequest(format!(
                "machine {name} has this name and another key; choose another --name, or have an \
                 administrator run `heronfs credential revoke {name}`"
            ))
            .into());
        }
        let serial = self.select_serial()?;
        let record = MachineRecord {
            peer_id,
            claims: MachineClaims { serial, profile: profile.clone(), terms },
            token_id,
            enrolled: self.header.wall_time,
            revoked: None,
        };
        for key in [build_last_serial_key(), build_peer_key(peer_id), name_key] {
            self.put(key, &serial)?;
        }
        self.put(build_machine_key(serial), &record)?;
        Ok(record)
    }

    /// Continues the serials at a random one. A new generation may lack the last enrollments, and a
    /// machine that got the serial of one of those would be revoked together with it.
    pub fn randomize_next_serial(&mut self, nonce: u64) -> Result<(), StorageError> {
        let serial = (nonce % u64::from(MAX_MACHINE_COUNT)) as u32;
        self.put(build_last_serial_key(), &serial)
    }

    /// Deletes every token, because a forced recovery can lose its uses or its cancellation.
    pub fn cancel_all_tokens(&mut self) -> Result<(), StorageError> {
        while let Some((key, _)) = self.get_first(build_token_prefix())? {
            self.delete(key)?;
        }
        Ok(())
    }

    /// Returns the next serial that has no record and is not revoked. The last one is followed by 0.
    fn select_serial(&self) -> Result<u32> {
        let serial = self.get(&build_last_serial_key())?.unwrap_or(0) + 1;
        for candidate in (serial..MAX_MACHINE_COUNT).chain(0..serial) {
            let (index, bit) = MachineSet::locate_bit(candidate);
            if self.get_revoked_word(index)? & bit == 0
                && self.get(&build_machine_key(candidate))?.is_none()
            {
                return Ok(candidate);
            }
        }
        let cause = format!("all {MAX_MACHINE_COUNT} serial numbers of machines are used");
        Err(IndexError::InvalidRequest(cause).into())
    }

    fn get_revoked_word(&self, index: u32) -> Result<u64> {
        Ok(self.get(&build_revoked_key(index))?.map_or(0, |(_, word)| word))
    }

    /// A later failure of the mutation restores the use.
    fn spend_token(&mut self, token_id: TokenId) -> Result<MachineTerms> {
        let key = build_token_key(token_id);
        let mut token = self
            .get_valid_token(token_id)?
            .ok_or_else(|| IndexError::InvalidRequest(token_id.describe_refusal()))?;
        token.remaining_use_count -= 1;
        match token.remaining_use_count {
            0 => self.delete(key)?,
            _ => self.put(key, &token)?,
        }
        Ok(token.terms)
    }

    /// The serial is revoked also if its record was lost in a forced recovery.
    fn revoke_machine(&mut self, serial: u32) -> Result<Option<MachineRecord>> {
        let (index, bit) = MachineSet::locate_bit(serial);
        self.put(build_revoked_key(index), &(index, self.get_revoked_word(index)? | bit))?;
        let Some(mut record) = self.get(&build_machine_key(serial))? else { return Ok(None) };
        record.revoked.get_or_insert(self.header.wall_time);
        self.put(build_machine_key(serial), &record)?;
        Ok(Some(record))
    }
}
