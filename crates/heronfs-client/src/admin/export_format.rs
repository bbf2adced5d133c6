//! The plaintext of an index export: a signature, and then frames, each after its length in 4 bytes.
//! The first is the summary, the others are pages of records, and an empty one ends the file.

use std::io::{self, Read, Write};

use bytes::Bytes;
use heronfs_proto::codec::{decode_message, encode_message};
use heronfs_proto::consensus::ExportSummary;

const SIGNATURE: &[u8; 23] = b"heronfs index export 1\n";
/// A page has 1 MiB, or one longer record.
const MAX_FRAME_BYTES: u32 = 8 << 20;

pub(super) fn write_header(output: &mut impl Write, summary: &ExportSummary) -> io::Result<()> {
    output.write_all(SIGNATURE)?;
    write_page(output, &encode_message(summary))
}

pub(super) fn write_page(output: &mut impl Write, data: &[u8]) -> io::Result<()> {
    output.write_all(&check_length(data.len() as u64)?.to_le_bytes())?;
    output.write_all(data)
}

pub(super) fn write_end(output: &mut impl Write) -> io::Result<()> {
    write_page(output, &[])
}

fn describe_defect(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

fn check_length(length: u64) -> io::Result<u32> {
    u32::try_from(length).ok().filter(|&length| length <= MAX_FRAME_BYTES).ok_or_else(|| {
        describe_defect(format!("a page has {length} bytes, the limit is {MAX_FRAME_BYTES}"))
    })
}

fn read_frame(input: &mut impl Read) -> io::Result<Bytes> {
    let mut length = [0; 4];
    input.read_exact(&mut length)?;
    let mut data = vec![0; check_length(u32::from_le_bytes(length).into())? as usize];
    input.read_exact(&mut data)?;
    Ok(data.into())
}

/// Parses the output of [`crate::Client::export_index`].
pub struct ExportReader<R> {
    input: R,
    summary: ExportSummary,
    /// It is empty at the end.
    next_page: Bytes,
}

impl<R: Read> ExportReader<R> {
    /// Reads the start of `input`.
    pub fn new(mut input: R) -> io::Result<Self> {
        let mut signature = [0; SIGNATURE.len()];
        input.read_exact(&mut signature)?;
        if signature != *SIGNATURE {
            return Err(describe_defect("it is not an index export in a format of this release"));
        }
        let summary: ExportSummary =
            decode_message(&read_frame(&mut input)?).map_err(describe_defect)?;
        summary.validate().map_err(describe_defect)?;
        let next_page = read_frame(&mut input)?;
        if next_page.is_empty() {
            return Err(describe_defect("it has no records"));
        }
        Ok(Self { input, summary, next_page })
    }

    /// Returns the description of the exported state.
    pub fn summary(&self) -> &ExportSummary {
        &self.summary
    }

    /// Returns the next page and whether it is the last, which it returns only after the end of `input`.
    pub fn read_page(&mut self) -> io::Result<Option<(Bytes, bool)>> {
        if self.next_page.is_empty() {
            return Ok(None);
        }
        let following_page = read_frame(&mut self.input)?;
        let is_last = following_page.is_empty();
        if is_last && self.input.read(&mut [0])? > 0 {
            return Err(describe_defect("it has bytes after its end"));
        }
        Ok(Some((std::mem::replace(&mut self.next_page, following_page), is_last)))
    }
}

#[cfg(test)]
mod tests {
    use heronfs_proto::VolumeId;
    use heronfs_proto::consensus::LogPosition;

    use super::*;

    fn read_pages(input: &[u8]) -> io::Result<Vec<(Bytes, bool)>> {
        let mut reader = ExportReader::new(input)?;
        std::iter::from_fn(|| reader.read_page().transpose()).collect()
    }

    #[test]
    fn only_a_whole_export_has_a_last_page() {
        let summary = ExportSummary {
            group_id: VolumeId::new("data", 1),
            name: "data".parse().ok(),
            position: LogPosition { term: 1, index: 1 },
            sequence: 1,
            time: Default::default(),
            record_count: 2,
            cluster_id: None,
        };
        let mut file = Vec::new();
        write_header(&mut file, &summary).unwrap();
        [b"first", b"other"].iter().for_each(|page| write_page(&mut file, *page).unwrap());
        write_end(&mut file).unwrap();
        assert_eq!(read_pages(&file).unwrap(), [("first".into(), false), ("other".into(), true)]);
        assert!((0..file.len()).all(|length| read_pages(&file[..length]).is_err()));
        assert!(read_pages(&[&file[..], &[0]].concat()).is_err());
    }
}
