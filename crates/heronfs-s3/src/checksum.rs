//! The MD5 that becomes the ETag, and the checksums that a client declares.

use bytes::Bytes;
use heronfs_proto::hash_tree::hash_content;
use heronfs_proto::index::MAX_ETAG_BYTES;
use hex_simd::AsciiCase;
use hyper::HeaderMap;
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum as _, Md5};
use s3s::dto::Checksum;
use s3s::{S3Error, S3Result, s3_error};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use crate::guard::get_header;

/// MD5 is the slowest stage of an upload, so it runs beside the transfer, in batches of this size.
const BATCH_BYTES: usize = 512 << 10;
/// The transfer is ahead by up to this many batches, so that its pauses do not idle the hasher.
const MAX_QUEUED_BATCHES: usize = 8;
/// The hasher returns its thread to the pool after this many. It idles until it has another.
const MAX_BATCHES_PER_TASK: usize = 64;
const HEADER_PREFIX: &str = "x-amz-checksum-";

/// The hashes of some content.
pub(crate) struct Digests {
    md5: [u8; 16],
    pub checksum: Checksum,
}

impl Digests {
    pub fn format_etag(&self) -> String {
        hex_simd::encode_to_string(self.md5, AsciiCase::Lower)
    }

    /// Returns each hash in Base64, and in hexadecimal of both cases.
    pub fn list_encodings(&self) -> Vec<String> {
        let checksums = list_checksums(&self.checksum)
            .flat_map(|(_, value)| base64_simd::STANDARD.decode_to_vec(value));
        let list_encodings = |hash: Vec<u8>| {
            [
                base64_simd::STANDARD.encode_to_string(&hash),
                hex_simd::encode_to_string(&hash, AsciiCase::Lower),
                hex_simd::encode_to_string(&hash, AsciiCase::Upper),
            ]
        };
        checksums.chain([self.md5.to_vec()]).flat_map(list_encodings).collect()
    }
}

/// Returns the header name and the value of each checksum that was computed.
fn list_checksums(checksum: &Checksum) -> impl Iterator<Item = (String, &str)> {
    let values = [
        ("crc32", &checksum.checksum_crc32),
        ("crc32c", &checksum.checksum_crc32c),
        ("crc64nvme", &checksum.checksum_crc64nvme),
        ("sha1", &checksum.checksum_sha1),
        ("sha256", &checksum.checksum_sha256),
    ];
    values.into_iter().filter_map(|(algorithm, value)| {
        Some((format!("{HEADER_PREFIX}{algorithm}"), value.as_deref()?))
    })
}

/// Returns a short digest of the algorithm and the value in `checksum`, which may have none. It is
/// `None` for several, since a later request may name only some of them.
pub(crate) fn compute_fingerprint(checksum: &Checksum) -> Option<String> {
    /// With the MD5 and a separator, it fills the ETag of a stored part.
    const DIGIT_COUNT: usize = MAX_ETAG_BYTES - 33;
    let values = Vec::from_iter(list_checksums(checksum).map(|(name, value)| name + value));
    let digest = hash_content(values.concat().as_bytes()).to_string();
    (values.len() <= 1).then(|| digest[..DIGIT_COUNT].to_owned())
}

/// Returns the algorithms whose checksums the request carries in headers or announces as trailers.
pub(crate) fn list_declared_algorithms(headers: &HeaderMap) -> Vec<String> {
    let trailer_names =
        get_header(headers, "x-amz-trailer").unwrap_or_default().to_ascii_lowercase();
    let names = headers.keys().map(|name| name.as_str()).chain(trailer_names.split(','));
    names
        .filter_map(|name| name.trim().strip_prefix(HEADER_PREFIX))
        .filter(|algorithm| !["algorithm", "mode", "type"].contains(algorithm))
        .map(str::to_owned)
        .collect()
}

/// Returns the response headers that confirm `checksum`.
pub(crate) fn build_checksum_headers(checksum: &Checksum) -> HeaderMap {
    list_checksums(checksum)
        .filter_map(|(name, value)| Some((name.parse().ok()?, value.parse().ok()?)))
        .collect()
}

/// Compares `digests` with `Content-MD5` and with every declared checksum.
pub(crate) fn verify_checksums(
    digests: &Digests,
    headers: &HeaderMap,
    trailers: &HeaderMap,
) -> S3Result<()> {
    let md5 = base64_simd::STANDARD.encode_to_string(digests.md5);
    if headers.get_all("content-md5").iter().any(|expected| *expected != md5) {
        return Err(s3_error!(
            BadDigest,
            "Content-MD5 does not match the body, whose MD5 is {md5}"
        ));
    }
    for (name, actual) in list_checksums(&digests.checksum) {
        let mut declared = headers.get_all(&name).iter().chain(trailers.get_all(&name)).peekable();
        if declared.peek().is_none() {
            return Err(s3_error!(IncompleteBody, "the announced trailer {name} is missing"));
        }
        if declared.any(|expected| expected != actual) {
            return Err(s3_error!(
                BadDigest,
                "{name} does not match the body, whose checksum is {actual}"
            ));
        }
    }
    Ok(())
}

/// Returns S3's ETag of a multipart upload: the MD5 of the MD5s of the parts, and their number.
pub(crate) fn compute_multipart_etag<'a>(
    parts: impl ExactSizeIterator<Item = (u32, &'a str)>,
) -> S3Result<String> {
    let (mut md5, part_count) = (Md5::new(), parts.len());
    for (number, etag) in parts {
        md5.update(
            &hex_simd::decode_to_vec(etag)
                .map_err(|_| s3_error!(InvalidPart, "the ETag of part {number} is not an MD5"))?,
        );
    }
    Ok(format!("{}-{}", hex_simd::encode_to_string(md5.finalize(), AsciiCase::Lower), part_count))
}

/// Hashes the batches on the blocking pool, and keeps its thread while more are queued.
async fn hash_batches(
    checksum_hasher: ChecksumHasher,
    mut batches: mpsc::Receiver<Vec<Bytes>>,
) -> S3Result<Digests> {
    let mut hashers = Box::new((Md5::new(), checksum_hasher));
    while let Some(first_batch) = batches.recv().await {
        let task = spawn_blocking(move || {
            let queued = std::iter::from_fn(|| batches.try_recv().ok()).take(MAX_BATCHES_PER_TASK);
            for data in first_batch.into_iter().chain(queued.flatten()) {
                hashers.0.update(&data);
                hashers.1.update(&data);
            }
            (hashers, batches)
        });
        (hashers, batches) = task.await.map_err(S3Error::internal_error)?;
    }
    Ok(Digests { md5: hashers.0.finalize(), checksum: hashers.1.finalize() })
}

/// Hashes a stream beside its caller.
pub(crate) struct ContentHasher {
    batches: mpsc::Sender<Vec<Bytes>>,
    task: AbortOnDropHandle<S3Result<Digests>>,
    batch: Vec<Bytes>,
    batch_bytes: usize,
}

impl ContentHasher {
    /// Computes MD5 and the checksums that `headers` declare.
    pub fn from_headers(headers: &HeaderMap) -> S3Result<Self> {
        Self::from_algorithms(&list_declared_algorithms(headers))
    }

    /// Computes MD5 and the checksums of `algorithms`.
    pub fn from_algorithms(algorithms: &[impl AsRef<str>]) -> S3Result<Self> {
        let mut hasher = ChecksumHasher::default();
        for algorithm in algorithms.iter().map(AsRef::as_ref) {
            match algorithm {
                "crc32" => hasher.crc32 = Some(Default::default()),
                "crc32c" => hasher.crc32c = Some(Default::default()),
                "crc64nvme" => hasher.crc64nvme = Some(Default::default()),
                "sha1" => hasher.sha1 = Some(Default::default()),
                "sha256" => hasher.sha256 = Some(Default::default()),
                _ => {
                    return Err(s3_error!(
                        NotImplemented,
                        "the checksum algorithm {algorithm} is not supported"
                    ));
                }
            }
        }
        let (batches, receiver) = mpsc::channel(MAX_QUEUED_BATCHES);
        let task = AbortOnDropHandle::new(tokio::spawn(hash_batches(hasher, receiver)));
        Ok(Self { batches, task, batch: Vec::new(), batch_bytes: 0 })
    }

    pub async fn update(&mut self, data: Bytes) -> S3Result<()> {
        self.batch_bytes += data.len();
        self.batch.push(data);
        if self.batch_bytes >= BATCH_BYTES { self.send_batch().await } else { Ok(()) }
    }

    async fn send_batch(&mut self) -> S3Result<()> {
        self.batch_bytes = 0;
        self.batches.send(std::mem::take(&mut self.batch)).await.map_err(S3Error::internal_error)
    }

    pub async fn finish(mut self) -> S3Result<Digests> {
        self.send_batch().await?;
        drop(self.batches);
        self.task.await.map_err(S3Error::internal_error)?
    }
}
