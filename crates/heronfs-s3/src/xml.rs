//! Corrections of the XML that `s3s` reads and writes, which would otherwise change keys.

use bytes::Bytes;
use hyper::header::CONTENT_TYPE;
use s3s::{Body, HttpResponse, S3Result, s3_error};

/// Replaces each CDATA section of `document`, which `s3s` would drop, by escaped text.
pub(crate) fn expand_cdata_sections(document: &[u8]) -> S3Result<Bytes> {
    let build_error = || s3_error!(MalformedXML, "the body is not well-formed XML in UTF-8");
    let mut rest = str::from_utf8(document).map_err(|_| build_error())?;
    let mut expanded = String::with_capacity(rest.len());
    while let Some(index) = rest.find('<') {
        expanded.push_str(&rest[..index]);
        rest = &rest[index..];
        if let Some(section) = rest.strip_prefix("<![CDATA[") {
            let text;
            (text, rest) = section.split_once("]]>").ok_or_else(build_error)?;
            expanded.push_str(&text.replace('&', "&amp;").replace('<', "&lt;"));
            continue;
        }
        // A comment or a processing instruction may contain the start of a section as text.
        let (start, end) = [("<!--", "-->"), ("<?", "?>")]
            .into_iter()
            .find(|(start, _)| rest.starts_with(start))
            .unwrap_or(("<", ""));
        let length =
            start.len() + rest[start.len()..].find(end).ok_or_else(build_error)? + end.len();
        expanded.push_str(&rest[..length]);
        rest = &rest[length..];
    }
    Ok((expanded + rest).into())
}

/// Escapes each carriage return in an XML `response`, which a parser would turn into a line feed.
/// The content of an object is a stream, so it is never changed.
pub(crate) fn escape_carriage_returns(mut response: HttpResponse) -> HttpResponse {
    if response.headers().get(CONTENT_TYPE).is_some_and(|value| value == "application/xml")
        && let Some(document) = response.body().bytes().filter(|bytes| bytes.contains(&b'\r'))
    {
        let lines = Vec::from_iter(document.split(|byte| *byte == b'\r'));
        *response.body_mut() = Body::from(lines.join(b"&#13;".as_slice()));
    }
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_cdata_sections_are_expanded() {
        for (document, expected) in [
            ("<a>R<![CDATA[&<D]]>.<![CDATA[]]></a>", "<a>R&amp;&lt;D.</a>"),
            (
                "<?x <![CDATA[?><!--><![CDATA[--><a>]]></a>",
                "<?x <![CDATA[?><!--><![CDATA[--><a>]]></a>",
            ),
        ] {
            assert_eq!(expand_cdata_sections(document.as_bytes()).unwrap(), expected);
        }
        assert!(expand_cdata_sections(b"<a><![CDATA[x</a>").is_err());
    }
}
