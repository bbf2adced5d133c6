//! Builds values of any type through its `Deserialize` implementation.
//!
//! Each option is present, each collection has one item, and neighboring fields have different
//! values that use their type's full width, so that moving or narrowing a field is noticed.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use heronfs_proto::ChunkSize;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// Returns values that together contain each possible variant of each enum within `T`.
pub(crate) fn generate_samples<T: DeserializeOwned>(is_possible: fn(&str, &str) -> bool) -> Vec<T> {
    let mut sampler = Sampler {
        is_possible,
        visited_enums: BTreeSet::new(),
        pending_choices: VecDeque::from([Vec::new()]),
        choices: Vec::new(),
        enum_count: 0,
        value_count: 0,
        field_name: "",
        byte_lengths: BTreeMap::new(),
    };
    let mut samples = Vec::new();
    while let Some(choices) = sampler.pending_choices.pop_front() {
        (sampler.choices, sampler.enum_count, sampler.value_count) = (choices.clone(), 0, 0);
        let error = match T::deserialize(&mut sampler) {
            Ok(sample) => {
                samples.push(sample);
                continue;
            }
            Err(error) => error,
        };
        // In postbag, an ID and a hash are byte strings of a fixed length.
        let length = sampler.byte_lengths.entry(sampler.field_name).or_insert(8);
        *length *= 2;
        assert!(
            *length <= 32,
            "the sampler has no valid value for field {:?}: {error}",
            sampler.field_name
        );
        sampler.pending_choices.push_front(choices);
    }
    samples
}

struct Sampler {
    is_possible: fn(&str, &str) -> bool,
    /// The enums whose variants are all in `pending_choices` or already sampled.
    visited_enums: BTreeSet<&'static str>,
    pending_choices: VecDeque<Vec<u32>>,
    /// The variant index of each enum in the current sample, in the order of their occurrence.
    choices: Vec<u32>,
    enum_count: usize,
    value_count: u8,
    field_name: &'static str,
    /// The length of the byte string of each field that does not accept 2 bytes.
    byte_lengths: BTreeMap<&'static str, usize>,
}

impl Sampler {
    /// Returns a number from 1 to 100 that differs from the previous one.
    fn take_number(&mut self) -> u8 {
        self.value_count = self.value_count % 100 + 1;
        self.value_count
    }

    fn visit_items<'de, V: Visitor<'de>>(
        &mut self,
        field_names: &[&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items { sampler: self, field_names })
    }
}

/// Implements methods that pass a function of [`Sampler::take_number`] to the visitor.
macro_rules! implement_primitives {
    ($($method:ident => $visit:ident($convert:expr),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($convert(self.take_number()))
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler {
    type Error = Error;

    fn is_human_readable(&self) -> bool {
        false
    }

    implement_primitives! {
        deserialize_any => visit_u8(std::convert::identity),
        deserialize_bool => visit_bool(|number| number % 2 == 1),
        deserialize_u8 => visit_u8(|number| u8::MAX - number),
        deserialize_u16 => visit_u16(|number| u16::from(number) << 8),
        // Below 10^9, which is the limit of the nanoseconds of a `Duration`.
        deserialize_u32 => visit_u32(|number| u32::from(number) << 20),
        deserialize_u128 => visit_u128(|number| u128::from(number) << 120),
        deserialize_i64 => visit_i64(|number| i64::from(number) << 56),
        deserialize_str => visit_string(|number| format!("text{number}")),
        deserialize_string => visit_string(|number| format!("text{number}")),
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.byte_lengths.get(self.field_name).copied().unwrap_or(2);
        visitor.visit_byte_buf(vec![self.take_number(); length])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i128 f32 f64 char unit_struct identifier ignored_any
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u64(match self.field_name {
            "chunk_size" => ChunkSize::MIN.bytes(),
            _ => u64::from(self.take_number()) * 10_000_000_000,
        })
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_items(&vec![self.field_name; length], visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _name: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items { field_names: &[self.field_name], sampler: self })
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _name: &str,
        fields: &[&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_items(fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.enum_count == self.choices.len() {
            let mut indexes = (0..variants.len() as u32)
                .filter(|&index| (self.is_possible)(name, variants[index as usize]));
            let first_index = indexes.next().expect("an enum has a possible variant");
            if self.visited_enums.insert(type_name::<V::Value>()) {
                self.pending_choices
                    .extend(indexes.map(|index| [&self.choices[..], &[index]].concat()));
            }
            self.choices.push(first_index);
        }
        visitor.visit_enum(self)
    }
}

impl<'de> EnumAccess<'de> for &mut Sampler {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let variant_index = self.choices[self.enum_count];
        self.enum_count += 1;
        Ok((seed.deserialize(U32Deserializer::new(variant_index))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Sampler {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_items(fields, visitor)
    }
}

/// The fields of a struct or the items of a collection: one for each of `field_names`.
struct Items<'a> {
    sampler: &'a mut Sampler,
    field_names: &'a [&'static str],
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(field_name) = self.field_names.split_off_first() else { return Ok(None) };
        self.sampler.field_name = field_name;
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}
