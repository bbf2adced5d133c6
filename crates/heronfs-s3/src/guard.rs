//! The refusals that precede `s3s`, which accepts more forms of authentication than is safe.

use std::collections::BTreeMap;

use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper::{HeaderMap, Method, Uri};
use s3s::{S3Result, s3_error};

use crate::adapter::parse_query;

const SIGNATURE_ALGORITHM: &str = "AWS4-HMAC-SHA256";
const MAX_PRESIGNED_SECONDS: u32 = 7 * 86_400;

pub(crate) fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name).and_then(|value| value.to_str().ok())
}

pub(crate) fn check_request(method: &Method, uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
    let content_type = get_header(headers, CONTENT_TYPE.as_str()).unwrap_or_default();
    if method == Method::POST && content_type.to_ascii_lowercase().contains("multipart/form-data") {
        return Err(s3_error!(NotImplemented, "browser form uploads are not supported"));
    }
    let signed_headers = find_signed_headers(uri, headers)?;
    check_dates(uri, headers)?;
    let is_signed = |name: &str| signed_headers.split(';').any(|signed| signed == name);
    if !is_signed("host") {
        return Err(s3_error!(AccessDenied, "the host header is not signed"));
    }
    for name in headers.keys() {
        let name = name.as_str();
        // The signature covers the payload hash whether or not it is listed.
        if name.starts_with("x-amz-") && name != "x-amz-content-sha256" && !is_signed(name) {
            return Err(s3_error!(AccessDenied, "the header {name} is not signed"));
        }
    }
    Ok(())
}

/// Refuses a date with a byte below `0`. `s3s` refuses it too, but subtracts first, which panics in
/// a build with overflow checks.
fn check_dates(uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
    let is_valid = |date: &str| date.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let has_valid_date = |credential: &str| credential.split('/').nth(1).is_none_or(is_valid);
    let list_values =
        |name| headers.get_all(name).iter().flat_map(|value| str::from_utf8(value.as_bytes()));
    let mut query = parse_query(uri);
    let list_credentials =
        |text| str::match_indices(text, "Credential=").map(move |(start, _)| &text[start..]);
    let are_valid = list_values("x-amz-date").all(is_valid)
        && list_values("authorization").flat_map(list_credentials).all(has_valid_date)
        && query.all(|(name, value)| match &*name {
            "X-Amz-Date" => is_valid(&value),
            "X-Amz-Credential" => has_valid_date(&value),
            _ => true,
        });
    are_valid
        .then_some(())
        .ok_or_else(|| s3_error!(InvalidRequest, "a date of the signature is malformed"))
}

/// Returns the header list of the Signature Version 4 that `s3s` will verify.
fn find_signed_headers(uri: &Uri, headers: &HeaderMap) -> S3Result<String> {
    let query: BTreeMap<_, _> = parse_query(uri).collect();
    let authorization = headers.get(AUTHORIZATION).map(|value| value.to_str().unwrap_or_default());
    if query.contains_key("Signature")
        || authorization.is_some_and(|text| !text.starts_with(SIGNATURE_ALGORITHM))
    {
        return Err(s3_error!(
            InvalidRequest,
            "The authorization mechanism you have provided is not supported. Please use {SIGNATURE_ALGORITHM}."
        ));
    }
    let signed_headers = if query.contains_key("X-Amz-Signature") {
        let seconds = query.get("X-Amz-Expires").and_then(|text| text.parse::<u32>().ok());
        if seconds.is_none_or(|seconds| seconds > MAX_PRESIGNED_SECONDS) {
            return Err(s3_error!(
                AuthorizationQueryParametersError,
                "X-Amz-Expires must be at most {MAX_PRESIGNED_SECONDS} seconds"
            ));
        }
        query.get("X-Amz-SignedHeaders").map(AsRef::as_ref)
    } else {
        // A second list, inside the credential's region, must not stand in for the verified one.
        match authorization.unwrap_or_default().split("SignedHeaders=").collect::<Vec<_>>()[..] {
            [_, rest] => rest.split(',').next(),
            _ => None,
        }
    };
    signed_headers
        .map(str::to_owned)
        .ok_or_else(|| s3_error!(AccessDenied, "the request is not signed"))
}

#[cfg(test)]
mod tests {
    use s3s::S3ErrorCode::{self, *};

    use super::*;

    const SIGNED: (&str, &str) = (
        "authorization",
        "AWS4-HMAC-SHA256 Credential=a, SignedHeaders=host;x-amz-acl, Signature=0",
    );
    const PRESIGNED: &str = "/b/k?X-Amz-Signature=0&X-Amz-SignedHeaders=host&X-Amz-Expires=";

    fn get_refusal(uri: &str, pairs: &[(&'static str, &str)]) -> Option<S3ErrorCode> {
        let headers =
            pairs.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
        let result = check_request(&Method::POST, &uri.parse().unwrap(), &headers.collect());
        result.err().map(|error| error.code().clone())
    }

    #[test]
    fn only_signature_version_4_is_accepted() {
        assert_eq!(get_refusal("/b/k", &[SIGNED]), None);
        assert_eq!(get_refusal("/b/k", &[]), Some(AccessDenied));
        assert_eq!(get_refusal("/b/k", &[("authorization", "AWS key:0")]), Some(InvalidRequest));
        assert_eq!(get_refusal("/b/k?%53ignature=0", &[SIGNED]), Some(InvalidRequest));
        let form = ("content-type", "Multipart/Form-Data; boundary=a");
        assert_eq!(get_refusal("/b", &[SIGNED, form]), Some(NotImplemented));
    }

    #[test]
    fn presigned_url_is_limited_in_time_and_to_its_signed_headers() {
        assert_eq!(get_refusal(&format!("{PRESIGNED}604800"), &[]), None);
        assert_eq!(
            get_refusal(&format!("{PRESIGNED}604801"), &[]),
            Some(AuthorizationQueryParametersError)
        );
        let copy = ("x-amz-copy-source", "b/secret");
        assert_eq!(get_refusal(&format!("{PRESIGNED}60"), &[copy]), Some(AccessDenied));
        let decoy = ("authorization", "AWS4-HMAC-SHA256 SignedHeaders=host;x-amz-copy-source");
        assert_eq!(get_refusal(&format!("{PRESIGNED}60"), &[copy, decoy]), Some(AccessDenied));
    }

    #[test]
    fn date_with_a_byte_below_the_digits_is_refused() {
        for (date, expected) in [("20270101", None), ("202701'1", Some(InvalidRequest))] {
            for parameter in [format!("Credential=k%2F{date}%2Fr"), format!("Date={date}T000000Z")]
            {
                assert_eq!(get_refusal(&format!("{PRESIGNED}60&X-Amz-{parameter}"), &[]), expected);
            }
            let signed = SIGNED.1.replace("=a,", &format!("=k/{date}/r,"));
            assert_eq!(get_refusal("/b/k", &[(SIGNED.0, &signed)]), expected);
            let signed = SIGNED.1.replace("acl", "date");
            assert_eq!(get_refusal("/b/k", &[(SIGNED.0, &signed), ("x-amz-date", date)]), expected);
        }
    }
}
