//! Results on standard output, as text or JSON lines, and messages on standard error.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, BufWriter, IsTerminal, Stdout, Write};

use heronfs_proto::index::{Entry, EntryKind, UnixTime};
use heronfs_proto::path::RemotePath;
use serde::Serialize;
use serde_json::{Value, json};

/// Standard output is closed or full.
#[derive(Debug, thiserror::Error)]
#[error("cannot write to standard output")]
pub struct OutputError(#[from] io::Error);

impl OutputError {
    /// Returns whether the reader has closed the pipe, as `head` does.
    pub fn is_broken_pipe(&self) -> bool {
        self.0.kind() == io::ErrorKind::BrokenPipe
    }
}

/// Buffered standard output.
pub struct Output {
    writer: BufWriter<Stdout>,
    is_json: bool,
    is_terminal: bool,
}

impl Output {
    /// Opens standard output for JSON lines or for text.
    pub fn open(is_json: bool) -> Self {
        Self {
            writer: BufWriter::new(io::stdout()),
            is_json,
            is_terminal: io::stdout().is_terminal(),
        }
    }

    /// Writes `record` as one JSON line with `--json`, and otherwise `text` and a line end. No control
    /// character of `text` but a line feed reaches a terminal.
    pub fn write_record(
        &mut self,
        record: &impl Serialize,
        text: impl Display,
    ) -> Result<(), OutputError> {
        if self.is_json {
            serde_json::to_writer(&mut self.writer, record).map_err(io::Error::from)?;
            Ok(writeln!(self.writer)?)
        } else if self.is_terminal {
            Ok(writeln!(self.writer, "{}", escape_lines(text))?)
        } else {
            Ok(writeln!(self.writer, "{text}")?)
        }
    }

    /// Flushes the buffer.
    pub fn finish(mut self) -> Result<(), OutputError> {
        Ok(self.writer.flush()?)
    }
}

/// Prints one line on standard error, in one write.
pub fn print_message(message: impl Display) {
    let line_start = if crate::progress::is_bar_visible() { "\r\x1b[K" } else { "" };
    let message = escape_lines(message);
    // There is nowhere else to report a failure of standard error.
    let _ = io::stderr().write_all(format!("{line_start}heronfs: {message}\n").as_bytes());
}

/// Escapes control characters, so that a name stays on one line and cannot control a terminal.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    if !text.contains(char::is_control) {
        return text.into();
    }
    let escape_character = |character: char| {
        if character.is_control() { character.escape_debug().to_string() } else { character.into() }
    };
    text.chars().map(escape_character).collect::<String>().into()
}

fn escape_lines(text: impl Display) -> String {
    Vec::from_iter(text.to_string().split('\n').map(escape_text)).join("\n")
}

/// Formats `time` as RFC 3339 in UTC, to the second.
pub fn format_time(time: UnixTime) -> String {
    let seconds = time.0.div_euclid(1_000_000_000);
    let time = time::OffsetDateTime::UNIX_EPOCH + time::Duration::seconds(seconds);
    format!("{}T{:02}:{:02}:{:02}Z", time.date(), time.hour(), time.minute(), time.second())
}

/// Returns the name of the type of `entry`.
pub fn get_type_name(entry: &Entry) -> &'static str {
    match entry.kind {
        EntryKind::File | EntryKind::SplicedFile { .. } => "file",
        EntryKind::Directory => "directory",
        EntryKind::Symlink { .. } => "symlink",
    }
}

/// Returns the JSON object of the `entry` at `path`.
pub fn describe_entry(path: &RemotePath, entry: &Entry) -> Value {
    let mut record = json!({
        "path": path.to_string(),
        "type": get_type_name(entry),
        "size": entry.size,
        "version": entry.version.0,
        "mode": format!("{:04o}", entry.mode),
        "modified": format_time(entry.modified),
        "created": format_time(entry.created),
    });
    if let Some(author) = entry.author.as_deref() {
        record["author"] = author.into();
    }
    match &entry.kind {
        EntryKind::File | EntryKind::SplicedFile { .. } => {
            record["blobs"] = entry.blobs.iter().map(|blob| blob.blob_id.to_string()).collect();
            let widths = entry.blobs.iter().map(|blob| blob.striping.compute_width());
            if let Some(width) = widths.max().filter(|&width| width > 1) {
                record["stripe_width"] = width.into();
            }
            record["blake3"] = entry.blake3.map(|hash| hash.to_string()).into();
        }
        EntryKind::Symlink { target } => record["target"] = target.as_str().into(),
        EntryKind::Directory => {}
    }
    record
}

/// Formats the fields of the JSON object `record` as aligned lines of text.
pub fn format_fields(record: &Value) -> String {
    let fields = || record.as_object().into_iter().flatten();
    let width = fields().map(|(name, _)| name.len()).max().unwrap_or(0);
    let lines = fields().map(|(name, value)| format!("{name:width$}  {}", format_value(value)));
    Vec::from_iter(lines).join("\n")
}

fn format_value(value: &Value) -> String {
    match value {
        Value::String(text) => escape_text(text).into_owned(),
        Value::Array(items) => Vec::from_iter(items.iter().map(format_value)).join(", "),
        Value::Null => "-".to_owned(),
        _ => value.to_string(),
    }
}
