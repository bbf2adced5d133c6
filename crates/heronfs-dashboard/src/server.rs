//! The HTTP routes.

use std::net::IpAddr;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::Serialize;

use crate::files::{FileRow, FileTotals};
use crate::ring::RingReport;
use crate::survey::{Survey, read_clock};
use crate::volumes::VolumeRow;
use crate::{ClusterState, SharedState};

/// The path, the content type and the text of each static file.
const ASSETS: [(&str, &str, &str); 7] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/style.css", "text/css", include_str!("../assets/style.css")),
    ("/page.js", "text/javascript", include_str!("../assets/page.js")),
    ("/health.js", "text/javascript", include_str!("../assets/health.js")),
    ("/peers.js", "text/javascript", include_str!("../assets/peers.js")),
    ("/charts.js", "text/javascript", include_str!("../assets/charts.js")),
    ("/format.js", "text/javascript", include_str!("../assets/format.js")),
];

const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

#[derive(Serialize)]
struct StateResponse<'a> {
    now: f64,
    target_copies: u8,
    is_administrator: bool,
    credential_warning: Option<&'a str>,
    has_refusing_index: bool,
    ring: &'a Survey<RingReport>,
    volumes: Survey<Vec<VolumeRow>>,
    files: Survey<FileTotals>,
    files_at_risk: Option<Vec<&'a FileRow>>,
}

impl<'a> StateResponse<'a> {
    /// Only a caller that `has_token` gets the names of files and volumes.
    fn new(state: &'a ClusterState, has_token: bool) -> Self {
        let ClusterState { ring, volumes, files, .. } = state;
        let mut volume_rows = volumes.report.clone();
        if !has_token {
            volume_rows.iter_mut().for_each(VolumeRow::hide_name);
        }
        Self {
            now: read_clock(),
            target_copies: state.target_copies,
            is_administrator: state.is_administrator,
            credential_warning: state.credential_warning.as_deref(),
            has_refusing_index: state.has_refusing_index,
            ring,
            volumes: volumes.with_report(volume_rows),
            files: files.with_report(files.report.compute_totals(
                &ring.report,
                &volumes.report,
                has_token,
            )),
            files_at_risk: has_token.then(|| files.report.list_files_at_risk()),
        }
    }
}

pub(crate) fn build_router(state: SharedState, token: &str) -> Router {
    // Hashes compare in constant time.
    let expected_hash = blake3::hash(format!("Bearer {token}").as_bytes());
    let get_state = async move |headers: HeaderMap| {
        let has_token = (headers.get(header::AUTHORIZATION))
            .is_some_and(|value| blake3::hash(value.as_bytes()) == expected_hash);
        Json(StateResponse::new(&state.lock(), has_token)).into_response()
    };
    let mut router = Router::new().route("/state.json", get(get_state));
    for (path, content_type, text) in ASSETS {
        router = router.route(path, get(([(header::CONTENT_TYPE, content_type)], text)));
    }
    router.layer(middleware::from_fn(guard_request))
}

/// Refuses other host names, so that a web site cannot read the page by DNS rebinding.
async fn guard_request(request: Request, next: Next) -> Response {
    let host_header = request.headers().get(header::HOST);
    let authority = host_header.and_then(|value| Authority::try_from(value.as_bytes()).ok());
    if !authority.is_some_and(|authority| is_loopback_host(authority.host())) {
        return (StatusCode::FORBIDDEN, "the Host header must name localhost\n").into_response();
    }
    let headers = [
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, next.run(request).await).into_response()
}

fn is_loopback_host(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}
