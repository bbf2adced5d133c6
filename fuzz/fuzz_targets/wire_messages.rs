//! Every message type decodes without a panic, and what decodes survives a round trip.

#![no_main]

use std::fmt::Debug;

use heronfs_fuzz::{samples, write_seeds};
use heronfs_namespace::Command;
use heronfs_proto::BlobId;
use heronfs_proto::codec::{Encoded, decode_message, decode_record, encode_message};
use heronfs_proto::consensus::Configuration;
use heronfs_proto::control::{PeerMessage, Request, Response};
use heronfs_proto::path::RemotePath;
use heronfs_proto::read::{ReaderMessage, SourceMessage};
use heronfs_proto::transfer::{UploadFrame, UploadReply};
use libfuzzer_sys::fuzz_target;
use serde::Serialize;
use serde::de::DeserializeOwned;

fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) {
    if let Ok((value, _)) = postcard::take_from_bytes::<T>(bytes) {
        assert_eq!(Encoded::from_value(&value).decode_strictly::<T>().unwrap(), value);
    }
    if let Ok(value) = decode_message::<T>(bytes) {
        assert_eq!(decode_message::<T>(&encode_message(&value)).unwrap(), value);
    }
}

fn check_text(bytes: &[u8]) {
    let text = String::from_utf8_lossy(bytes);
    if let Ok(path) = text.parse::<RemotePath>() {
        assert_eq!(path.to_string().parse(), Ok(path));
    }
    if let Ok(blob_id) = text.parse::<BlobId>() {
        assert_eq!(blob_id.to_string().parse::<BlobId>().unwrap(), blob_id);
    }
}

const CHECKS: [fn(&[u8]); 11] = [
    check_round_trip::<Request>,
    check_round_trip::<Response>,
    check_round_trip::<PeerMessage>,
    check_round_trip::<ReaderMessage>,
    check_round_trip::<SourceMessage>,
    check_round_trip::<UploadFrame>,
    check_round_trip::<UploadReply>,
    check_round_trip::<Command>,
    check_round_trip::<Configuration>,
    check_text,
    |bytes| drop(decode_record::<Vec<u8>>(bytes).map(|payload| Command::decode(&payload))),
];

fuzz_target!(
    init: write_seeds(samples::list_requests().iter().map(|request| encode_message(&(0u8, request)))),
    |input: &[u8]| {
        if let [selector, bytes @ ..] = input {
            CHECKS[usize::from(*selector) % CHECKS.len()](bytes);
        }
    }
);
