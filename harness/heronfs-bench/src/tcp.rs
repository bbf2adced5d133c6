//! `tcp-serve` and `tcp-read`: a plain TCP transfer, with no TLS, hashing or disk.
//!
//! The reader sends a length as 8 little-endian bytes, and the server sends that many zeros.

use std::io::{self, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use clap::Args;
use heronfs_workload::{Event, Outcome, Stopwatch, sleep_while};

use crate::host::HostArguments;

const BUFFER_BYTES: usize = 256 << 10;
/// A transfer fails after this long without progress, as a read does.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct ServeArguments {
    #[command(flatten)]
    host: HostArguments,
    /// Address to listen on; the bound address is printed on standard error
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
}

pub fn serve_transfers(ServeArguments { host, listen }: ServeArguments) -> anyhow::Result<()> {
    let listener =
        TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
    eprintln!("{}", listener.local_addr()?);
    let session = host.start_session()?;
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            // The reader records a failed transfer.
            thread::spawn(move || send_zeros(stream).ok());
        }
    });
    sleep_while(Duration::MAX, &|| session.should_continue());
    Ok(())
}

fn send_zeros(mut stream: TcpStream) -> io::Result<()> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    let mut length = [0; 8];
    stream.read_exact(&mut length)?;
    let zeros = vec![0; BUFFER_BYTES];
    let length = u64::from_le_bytes(length);
    let mut offsets = (0..length).step_by(BUFFER_BYTES);
    offsets.try_for_each(|offset| {
        stream.write_all(&zeros[..(length - offset).min(BUFFER_BYTES as u64) as usize])
    })
}

#[derive(Args)]
pub struct ReadArguments {
    #[command(flatten)]
    host: HostArguments,
    /// Address of `tcp-serve`
    #[arg(long, value_name = "HOST:PORT")]
    from: String,
    /// Bytes in each transfer
    #[arg(long, value_name = "SIZE")]
    size: ByteSize,
    /// Number of consecutive transfers
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: usize,
}

pub fn run_transfers(
    ReadArguments { host, from, size, count }: ReadArguments,
) -> anyhow::Result<()> {
    let session = host.start_session()?;
    for _ in (0..count).take_while(|_| session.should_continue()) {
        let stopwatch = Stopwatch::start();
        let outcome = match receive_bytes(&from, size.as_u64()) {
            Ok(byte_count) if byte_count == size.as_u64() => Outcome::Ok,
            Ok(byte_count) => Outcome::Failed(format!("closed after {byte_count} bytes")),
            Err(error) => Outcome::Failed(error.to_string()),
        };
        session.recorder.record(Event::Transfer(stopwatch.finish(
            &from,
            size.as_u64(),
            outcome,
        )))?;
    }
    Ok(())
}

fn receive_bytes(address: &str, length: u64) -> io::Result<u64> {
    let mut stream = TcpStream::connect(address)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(&length.to_le_bytes())?;
    io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, stream), &mut io::sink())
}
