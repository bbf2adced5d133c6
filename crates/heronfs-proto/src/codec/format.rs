//! The format that this thread is encoding or decoding. serde has no other way to tell it to a type.

use std::cell::Cell;

use crate::FeatureLevel;

#[derive(Clone, Copy)]
pub(crate) enum Format {
    /// A format outside this module, such as JSON.
    Foreign,
    /// postcard, without the fields that feature levels above 2 have added.
    Base,
    /// Like `Base`, but it fails for a field that level 2 can store only in another representation.
    BaseWithoutConversion,
    /// postbag, with the fields of this feature level and earlier ones.
    Extended(FeatureLevel),
    /// postbag, with all fields.
    Message,
}

thread_local! {
    static CURRENT_FORMAT: Cell<Format> = const { Cell::new(Format::Foreign) };
}

/// Restores the previous format when it is dropped.
pub(crate) struct FormatGuard(Format);

impl Drop for FormatGuard {
    fn drop(&mut self) {
        CURRENT_FORMAT.set(self.0);
    }
}

impl Format {
    pub fn get_current() -> Self {
        CURRENT_FORMAT.get()
    }

    /// Makes this the current format until the result is dropped.
    pub fn enter(self) -> FormatGuard {
        FormatGuard(CURRENT_FORMAT.replace(self))
    }

    pub fn is_postbag(self) -> bool {
        matches!(self, Self::Extended(_) | Self::Message)
    }

    /// Returns whether the format has the fields that `level` has added.
    pub fn has_fields_of(self, level: FeatureLevel) -> bool {
        match self {
            Self::Base | Self::BaseWithoutConversion => false,
            Self::Extended(max_level) => level <= max_level,
            Self::Foreign | Self::Message => true,
        }
    }
}
