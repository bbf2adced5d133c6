//! For tests: checks message types and stored types against checked-in encodings.
//!
//! A fixture file has a sample of each enum variant that its types can contain. A line has the
//! name of a type, an encoding in hexadecimal and the value's `Debug` text, separated by tabs.
//! `scripts/update-fixtures` writes the files.

mod sampler;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::path::PathBuf;
use std::{env, fs};

use heronfs_proto::FeatureLevel;
use heronfs_proto::codec::{self, Encoded};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

/// `add` appends the missing samples to each file; `replace` also removes the other ones.
const UPDATE_VARIABLE: &str = "HERONFS_UPDATE_FIXTURES";

/// The encoding of the samples in a file, and the changes that it permits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    /// Each sample must decode to the same value, which may have more fields.
    Message,
    /// Each sample must decode to the same value, and encode to the same bytes again.
    Stored,
    /// Like `Stored`, but the file is never updated.
    Released,
    /// Like `Released`, but names may differ.
    EarlierStored,
    /// Each sample is an [`Encoded`], which must decode to the same value and keep its length. An
    /// update rewrites the file of [`FeatureLevel::MAX`], and leaves those of lower levels alone.
    Extensible(FeatureLevel),
}

impl Format {
    fn is_frozen(self) -> bool {
        match self {
            Self::Message | Self::Stored => false,
            Self::Released | Self::EarlierStored => true,
            Self::Extensible(level) => level < FeatureLevel::MAX,
        }
    }

    fn encode<T: Serialize>(self, value: &T) -> Vec<u8> {
        match self {
            Self::Message => codec::encode_message(value),
            Self::Extensible(_) => codec::encode(&Encoded::from_value(value)),
            _ => codec::encode(value),
        }
    }

    fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, codec::DecodeError> {
        match self {
            Self::Message => codec::decode_message(bytes),
            Self::Extensible(_) => codec::decode::<Encoded>(bytes)?.decode(),
            _ => codec::decode(bytes),
        }
    }
}

/// One fixture file, and the results of the types that were checked against it.
pub struct FixtureFile {
    path: PathBuf,
    format: Format,
    lines: Vec<String>,
    generated_lines: Vec<String>,
    errors: Vec<String>,
}

impl FixtureFile {
    /// Reads `tests/fixtures/<name>.tsv` of the package under test.
    pub fn open(name: &str, format: Format) -> Self {
        let path = PathBuf::from(format!("tests/fixtures/{name}.tsv"));
        let text = fs::read_to_string(&path).expect("the fixture file is readable");
        let lines = text.lines().map(str::to_owned).collect();
        Self { path, format, lines, generated_lines: Vec::new(), errors: Vec::new() }
    }

    /// Checks the samples of `type_name` against `T`. `is_possible` receives the names of an enum
    /// and of a variant, and returns false if the variant never occurs in this format.
    pub fn check_type<T: Serialize + DeserializeOwned + Debug>(
        &mut self,
        type_name: &str,
        is_possible: fn(&str, &str) -> bool,
    ) {
        let prefix = format!("{type_name}\t");
        for sample in self.lines.iter().filter_map(|line| line.strip_prefix(&prefix)) {
            let (digits, text) = sample.split_once('\t').expect("a line has three columns");
            if let Err(cause) = check_sample::<T>(self.format, &parse_hexadecimal(digits), text) {
                self.errors.push(format!("{text}\n    {cause}"));
            }
        }
        if self.format.is_frozen() {
            return;
        }
        for value in sampler::generate_samples::<T>(is_possible) {
            let bytes = self.format.encode(&value);
            let digits = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
            self.generated_lines.push(format!("{prefix}{digits}\t{value:?}"));
        }
    }

    /// Returns whether each type and variant within `value` occurs in a sample of `type_name`.
    pub fn has_variants_of(&self, type_name: &str, value: &impl Debug) -> bool {
        let prefix = format!("{type_name}\t");
        let samples = self.lines.iter().filter(|line| line.starts_with(&prefix));
        let known_names = BTreeSet::from_iter(samples.flat_map(|line| split_words(line)));
        split_words(&format!("{value:?}"))
            .filter(|word| word.starts_with(char::is_uppercase) && *word != "None")
            .all(|name| known_names.contains(name))
    }

    /// Panics if a type has changed incompatibly, or if the file lacks a sample.
    pub fn assert_compatible(mut self) {
        let update_mode = env::var(UPDATE_VARIABLE).ok().filter(|_| !self.format.is_frozen());
        let is_extensible = matches!(self.format, Format::Extensible(_));
        if update_mode.as_ref().is_some_and(|mode| is_extensible || mode == "replace") {
            (self.lines, self.errors) = Default::default();
        }
        let (path, error_count) = (self.path.display(), self.errors.len());
        assert!(
            self.errors.is_empty(),
            "{path}: {error_count} samples are incompatible; see Formats in docs/architecture.md. \
             The first is\n{}",
            self.errors[0]
        );
        self.generated_lines.retain(|line| !self.lines.contains(line));
        if update_mode.is_some() {
            let text = [self.lines, self.generated_lines].concat().join("\n") + "\n";
            return fs::write(&self.path, text).expect("the fixture file is writable");
        }
        assert!(
            self.generated_lines.is_empty(),
            "{path} lacks samples; run `scripts/update-fixtures add`. A new variant of a stored \
             type also needs a new FeatureLevel. The first is\n{}",
            self.generated_lines[0]
        );
    }
}

/// Returns a sample of each variant within `T`, in which the fields of levels above `level` are unset.
pub fn generate_samples_at_level<T: DeserializeOwned>(level: FeatureLevel) -> Vec<T> {
    struct Samples<T>(Vec<T>);

    /// Only a running decoder tells the marked fields its level.
    impl<'de, T: DeserializeOwned> Deserialize<'de> for Samples<T> {
        fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
            Ok(Self(sampler::generate_samples(|_, _| true)))
        }
    }

    Encoded { level, bytes: Default::default() }.decode::<Samples<T>>().expect("it reads nothing").0
}

fn check_sample<T: Serialize + DeserializeOwned + Debug>(
    format: Format,
    bytes: &[u8],
    expected_text: &str,
) -> Result<(), String> {
    let value: T = format.decode(bytes).map_err(|error| error.to_string())?;
    let text = format!("{value:?}");
    // The words of added fields are skipped.
    let mut words = split_words(&text);
    let has_same_words =
        split_words(expected_text).all(|expected| words.any(|word| word == expected));
    let is_compatible = match format {
        Format::Message => has_same_words,
        Format::Stored | Format::Released => has_same_words && format.encode(&value) == bytes,
        Format::EarlierStored => format.encode(&value) == bytes,
        Format::Extensible(_) => has_same_words && format.encode(&value).len() == bytes.len(),
    };
    if is_compatible { Ok(()) } else { Err(format!("now decodes as {text}")) }
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

fn parse_hexadecimal(digits: &str) -> Vec<u8> {
    let parse_byte = |offset| u8::from_str_radix(&digits[offset..][..2], 16).expect("two digits");
    (0..digits.len()).step_by(2).map(parse_byte).collect()
}
