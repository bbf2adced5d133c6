//! TOML files that users write. An error names the file, the line and the key.

use std::env;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::UsageError;

/// Enough for an S3 key file with 20,000 keys.
const MAX_TOML_FILE_BYTES: u64 = 4 << 20;

fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(MAX_TOML_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64
        > MAX_TOML_FILE_BYTES
    {
        return Err(io::Error::other(format!("it is longer than {MAX_TOML_FILE_BYTES} bytes")));
    }
    String::from_utf8(bytes).map_err(|error| io::Error::other(format!("it is not UTF-8: {error}")))
}

/// Reads the file at `path`. No error quotes a line, because it may contain a secret.
pub fn load_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, UsageError> {
    let text = read_text(path)
        .map_err(|error| UsageError(format!("cannot read {}: {error}", path.display())))?;
    toml::from_str(&text).map_err(|error| {
        let location = error.span().map(|span| describe_location(&text, span.start));
        let location = location.unwrap_or_default();
        UsageError(format!("{}{location}: {}", path.display(), error.message()))
    })
}

/// Resolves `value`, a path in the file at `file_path`, against that file's directory or `~`.
pub fn resolve_path(file_path: &Path, value: &Path) -> PathBuf {
    match (value.strip_prefix("~"), env::home_dir()) {
        (Ok(rest), Some(home_directory)) => home_directory.join(rest),
        _ => file_path.parent().unwrap_or(file_path).join(value),
    }
}

fn describe_location(text: &str, offset: usize) -> String {
    let line_index = text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    let parsed_key = DeTable::parse(text).ok().and_then(|table| find_key(table.get_ref(), offset));
    // In `secret-key: "c2VjcmV0=="`, the text before the `=` is not a key.
    let is_bare_key = |key: &&str| key.chars().all(|it| it.is_alphanumeric() || "-_.".contains(it));
    let line_key = || {
        let key = text.lines().nth(line_index)?.split_once('=')?.0.trim();
        Some(key).filter(is_bare_key).map(str::to_owned)
    };
    let key = parsed_key.or_else(line_key).map(|key| format!(": `{key:.80}`"));
    format!(", line {}{}", line_index + 1, key.unwrap_or_default())
}

/// Returns the dotted name of the innermost key whose text or value includes `offset`.
fn find_key(table: &DeTable<'_>, offset: usize) -> Option<String> {
    table.iter().find_map(|(key, value)| match find_inner_key(value, offset) {
        Some(inner_key) => Some(format!("{key}.{inner_key}")),
        None => (key.span().contains(&offset) || value.span().contains(&offset))
            .then(|| key.to_string()),
    })
}

fn find_inner_key(value: &Spanned<DeValue<'_>>, offset: usize) -> Option<String> {
    match value.get_ref() {
        DeValue::Table(table) => find_key(table, offset),
        DeValue::Array(items) => items.iter().find_map(|item| find_inner_key(item, offset)),
        _ => None,
    }
}
