//! A bound on the memory that decoding a batch allocates.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Deserialize, Deserializer, Error, SeqAccess, Visitor};

use super::MAX_BATCH_LENGTH;

/// A batch slightly over [`MAX_BATCH_LENGTH`] still decodes, so that the index can name the limit.
const MAX_DECODED_LENGTH: usize = 4 * MAX_BATCH_LENGTH;

struct BatchVisitor<Item>(PhantomData<Item>);

impl<'de, Item: Deserialize<'de>> Visitor<'de> for BatchVisitor<Item> {
    type Value = Vec<Item>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "at most {MAX_DECODED_LENGTH} items")
    }

    fn visit_seq<Access: SeqAccess<'de>>(
        self,
        mut access: Access,
    ) -> Result<Vec<Item>, Access::Error> {
        let mut items = Vec::new();
        while let Some(item) = access.next_element()? {
            if items.len() == MAX_DECODED_LENGTH {
                return Err(Error::invalid_length(items.len() + 1, &self));
            }
            items.push(item);
        }
        Ok(items)
    }
}

/// A mutation or an outcome takes as little as one byte on the wire and over 100 in memory, so the
/// size of a message does not bound its decoded size.
pub(super) fn deserialize_batch<'de, Input: Deserializer<'de>, Item: Deserialize<'de>>(
    input: Input,
) -> Result<Vec<Item>, Input::Error> {
    input.deserialize_seq(BatchVisitor(PhantomData))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{decode, encode};
    use crate::index::{IndexRequest, Mutation, Outcome, Reply, RequestId};

    #[test]
    fn long_batch_of_one_byte_items_does_not_decode() {
        for (length, is_accepted) in [(MAX_DECODED_LENGTH, true), (MAX_DECODED_LENGTH + 1, false)] {
            let request_id = RequestId { sequence: 1, nonce: 1 };
            let request = IndexRequest::Mutate {
                request_id,
                mutations: vec![Mutation::ConfirmRecovery; length],
            };
            assert_eq!(decode::<IndexRequest>(&encode(&request)).is_ok(), is_accepted);
            let reply = Reply::Outcomes(vec![Ok(Outcome::Done); length]);
            assert_eq!(decode::<Reply>(&encode(&reply)).is_ok(), is_accepted);
        }
    }

    #[test]
    #[should_panic(expected = "the list is decoded")]
    fn long_list_of_empty_strings_does_not_decode() {
        let mutation = Mutation::SetVolumeUsers {
            name: "data".parse().unwrap(),
            volume_id: crate::VolumeId::new("data", 1),
            sequence: 1,
            users: vec![String::new(); 1_000_000],
            owners: Vec::new(),
        };
        assert!(decode::<Mutation>(&encode(&mutation)).is_err(), "the list is decoded");
    }
}
