//! The stage between the signature check and the operations.
//!
//! `s3s` parses some headers wrongly or too strictly, and a signed header cannot be changed before
//! its signature is verified. So one `S3Service` only authenticates, and routes every request to
//! [`Adapter`]. That passes it to a second service with only [`PARSED_HEADERS`], and the operations
//! read the other headers themselves.

use std::sync::Arc;

use hyper::header::{CONTENT_LENGTH, HeaderName, HeaderValue};
use hyper::http::Extensions;
use hyper::{HeaderMap, Method, Uri};
use s3s::route::S3Route;
use s3s::service::S3Service;
use s3s::{Body, HttpRequest, S3Error, S3Request, S3Response, S3Result, TrailingHeaders, s3_error};

use crate::copy::COPY_SOURCE_HEADER;
use crate::keep_alive::KeepAlive;
use crate::request_body::read_xml_body;
use crate::xml::{escape_carriage_returns, expand_cdata_sections};

/// The headers that the operations take from the input types of `s3s`.
const PARSED_HEADERS: [&str; 5] = [
    "content-length",
    "x-amz-checksum-algorithm",
    "x-amz-copy-source-range",
    "x-amz-metadata-directive",
    "x-amz-mp-object-size",
];
/// The `x-amz-*` query parameters that do not stand for a header.
const SIGNATURE_PARAMETERS: [&str; 5] = [
    "x-amz-algorithm",
    "x-amz-credential",
    "x-amz-expires",
    "x-amz-signature",
    "x-amz-signedheaders",
];
/// The AWS SDK for JavaScript adds the CRC32 of an empty body to every presigned upload URL.
const PLACEHOLDER_CHECKSUM: (&str, &str) = ("x-amz-checksum-crc32", "AAAAAA==");

/// The parts of an authenticated request that bypass the second service, as a request extension.
pub(crate) struct VerifiedRequest {
    pub access_key: String,
    pub headers: HeaderMap,
    pub trailing_headers: Option<TrailingHeaders>,
    pub keep_alive: KeepAlive,
}

impl VerifiedRequest {
    pub fn from_extensions(extensions: &Extensions) -> S3Result<Arc<Self>> {
        extensions.get().cloned().ok_or_else(|| s3_error!(AccessDenied))
    }
}

pub(crate) struct Adapter {
    /// Parses and runs the operations.
    pub operations: S3Service,
}

#[async_trait::async_trait]
impl S3Route for Adapter {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn call(&self, mut request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let credentials = request.credentials.take().ok_or_else(|| s3_error!(AccessDenied))?;
        let uri = move_parameters_to_headers(&request.uri, &mut request.headers)?;
        if request.method == Method::PUT && !request.headers.contains_key(COPY_SOURCE_HEADER) {
            declare_payload_hash(&request.uri, &mut request.headers);
        }
        let mut body = std::mem::take(&mut request.input);
        if request.method == Method::POST && parse_query(&uri).any(|(name, _)| name == "delete") {
            let document = expand_cdata_sections(&read_xml_body(&request, body).await?)?;
            request.headers.insert(CONTENT_LENGTH, document.len().into());
            body = document.into();
        }

        let mut forwarded = HttpRequest::new(body);
        *forwarded.method_mut() = request.method;
        *forwarded.uri_mut() = uri;
        *forwarded.headers_mut() = select_parsed_headers(&request.headers);
        *forwarded.extensions_mut() = request.extensions;
        let keep_alive = KeepAlive::default();
        forwarded.extensions_mut().insert(Arc::new(VerifiedRequest {
            access_key: credentials.access_key,
            headers: request.headers,
            trailing_headers: request.trailing_headers,
            keep_alive: keep_alive.clone(),
        }));
        let operations = self.operations.clone();
        let response = keep_alive.build_response(async move {
            let result = operations.call(forwarded).await;
            result
                .map(escape_carriage_returns)
                .map_err(|error| s3_error!(InternalError, "{error:?}"))
        });
        let (parts, body) = response.await?.into_parts();
        Ok(S3Response { headers: parts.headers, ..S3Response::with_status(body, parts.status) })
    }
}

pub(crate) fn parse_query(uri: &Uri) -> form_urlencoded::Parse<'_> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

/// Returns `uri` without its `x-amz-*` parameters, in which a presigned URL carries headers.
fn move_parameters_to_headers(uri: &Uri, headers: &mut HeaderMap) -> S3Result<Uri> {
    let mut query = form_urlencoded::Serializer::new(String::new());
    for (name, value) in parse_query(uri) {
        let header = name.to_ascii_lowercase();
        if !header.starts_with("x-amz-") {
            query.append_pair(&name, &value);
        } else if !SIGNATURE_PARAMETERS.contains(&&*header)
            && (&*header, &*value) != PLACEHOLDER_CHECKSUM
        {
            let (Ok(header), Ok(value)) = (header.parse::<HeaderName>(), value.parse()) else {
                return Err(s3_error!(InvalidArgument, "the parameter {name:?} is not a header"));
            };
            headers.insert(header, value);
        }
    }
    format!("{}?{}", uri.path(), query.finish()).parse().map_err(S3Error::internal_error)
}

/// Adds the SHA-256 of the body in a presigned `uri` as a checksum. `s3s` verifies only that of a header.
fn declare_payload_hash(uri: &Uri, headers: &mut HeaderMap) {
    let hashes = parse_query(uri).filter(|it| it.0.eq_ignore_ascii_case("x-amz-content-sha256"));
    for hash in hashes.filter_map(|(_, value)| hex_simd::decode_to_vec(&*value).ok()) {
        let value = base64_simd::STANDARD.encode_to_string(hash).parse();
        headers.append("x-amz-checksum-sha256", value.expect("Base64 is a valid header value"));
    }
}

fn select_parsed_headers(headers: &HeaderMap) -> HeaderMap {
    let parsed = headers.iter().filter(|(name, _)| PARSED_HEADERS.contains(&name.as_str()));
    let mut parsed =
        HeaderMap::from_iter(parsed.map(|(name, value)| (name.clone(), value.clone())));
    if headers.contains_key(COPY_SOURCE_HEADER) {
        // Any valid value selects the copy operations.
        parsed.insert(COPY_SOURCE_HEADER, HeaderValue::from_static("bucket/key"));
    }
    parsed
}
