//! `loopback`: the rate, CPU cost and latency of one client on an idle cluster.

use std::fs::{self, File};
use std::io::{self, Write};
use std::process::{self, Command, Stdio};
use std::time::Instant;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::Args;
use heronfs_client::{Client, ClientConfig, Credential, OpenOptions, WriteOptions};
use heronfs_local::LocalCluster;
use heronfs_workload::{CommandRunner, Content, DataFile, Percentiles, derive_number};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::counters::{read_process_counters, read_traffic_bytes};
use crate::local_job::ClusterArguments;

const RANGE_BYTES: u64 = 256 << 10;
const SMALL_FILE_BYTES: u64 = 16 << 10;
const INDEX_REQUEST_COUNT: usize = 1000;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Size of the large file
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    size: ByteSize,
    /// Number of reads of the whole file
    #[arg(long, value_name = "N", default_value_t = 5)]
    repeats: usize,
    /// Number of writes of the whole file from a local file; each takes its size for every copy
    #[arg(long, value_name = "N", default_value_t = 1)]
    put_repeats: usize,
    /// Number of range reads of each kind
    #[arg(long, value_name = "N", default_value_t = 200)]
    range_reads: usize,
    /// Number of 16 KiB files for put -r and get -r
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    small_files: usize,
    /// Print one JSON object per figure
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let length = arguments.size.as_u64();
    ensure!(length > RANGE_BYTES, "--size must exceed {RANGE_BYTES} bytes");
    arguments.cluster.run_with_cluster(|cluster| {
        let file =
            DataFile { path: "/data/large".to_owned(), content: Content::new(0, "large", length) };
        let bench = Bench {
            arguments: &arguments,
            cluster,
            runner: CommandRunner::for_cluster(cluster),
            file,
        };
        bench.measure_large_file()?;
        bench.measure_library_ranges()?;
        bench.measure_process_ranges()?;
        bench.measure_library_writes()?;
        bench.measure_small_files()?;
        bench.measure_index_requests()
    })
}

struct Bench<'a> {
    arguments: &'a Arguments,
    cluster: &'a LocalCluster,
    runner: CommandRunner,
    file: DataFile,
}

/// Runs `command`, and returns its standard output.
fn run_checked(command: &mut Command) -> anyhow::Result<Vec<u8>> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}

impl Bench<'_> {
    fn print_figure(
        &self,
        name: &str,
        unit: &str,
        values: impl IntoIterator<Item = f64>,
    ) -> io::Result<()> {
        let values = Vec::from_iter(values);
        let (count, min) = (values.len(), values.iter().copied().fold(f64::INFINITY, f64::min));
        let Some(Percentiles { p50, p99, max, .. }) = Percentiles::compute(values) else {
            return Ok(());
        };
        if self.arguments.json {
            let figure = json!({"name": name, "unit": unit, "count": count, "min": min, "p50": p50, "p99": p99, "max": max});
            return writeln!(io::stdout(), "{figure}");
        }
        writeln!(
            io::stdout(),
            "{name:38}{p50:9.3} {unit:10} min {min:.3}, p99 {p99:.3}, max {max:.3}, n = {count}"
        )
    }

    /// Returns the CPU time so far of the finished client processes, and of all peers.
    fn read_cpu_seconds(&self) -> anyhow::Result<(f64, f64)> {
        let own = read_process_counters(process::id()).context("cannot read /proc")?;
        let peers = self
            .cluster
            .peers()
            .iter()
            .filter_map(|peer| read_process_counters(peer.get_process_id()?));
        Ok((own.child_cpu_seconds, peers.map(|peer| peer.cpu_seconds).sum()))
    }

    /// Prints the rate of `transfer`, which moves the large file, and its CPU cost at each end.
    fn measure_transfer(
        &self,
        name: &str,
        count: usize,
        mut transfer: impl FnMut() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let gigabytes = self.file.content.length as f64 / 1e9;
        let mut runs = Vec::new();
        for _ in 0..count {
            let (before, start) = (self.read_cpu_seconds()?, Instant::now());
            transfer()?;
            let (seconds, after) = (start.elapsed().as_secs_f64(), self.read_cpu_seconds()?);
            runs.push([
                gigabytes / seconds,
                (after.0 - before.0) / gigabytes,
                (after.1 - before.1) / gigabytes,
            ]);
        }
        let columns = [("rate", "GB/s"), ("client CPU", "core-s/GB"), ("peer CPU", "core-s/GB")];
        for (index, (column, unit)) in columns.into_iter().enumerate() {
            self.print_figure(
                &format!("{name}: {column}"),
                unit,
                runs.iter().map(|run| run[index]),
            )?;
        }
        Ok(())
    }

    fn measure_large_file(&self) -> anyhow::Result<()> {
        let Self { runner, file, .. } = self;
        self.measure_transfer("put from a pipe", 1, || {
            let outcome = runner.write_file(file)?.0.outcome;
            ensure!(outcome.is_ok(), "cannot store the file: {outcome:?}");
            Ok(())
        })?;
        let source = self.cluster.directory().join("large");
        io::copy(&mut file.content.open(), &mut File::create(&source)?)?;
        rustix::fs::syncfs(File::open(&source)?)?;
        self.measure_transfer("put from a file", self.arguments.put_repeats, || {
            run_checked(runner.build_command(&["put"]).arg(&source).arg(&file.path)).map(drop)
        })?;
        fs::remove_file(source)?;
        let mut first_bytes = Vec::new();
        self.measure_transfer("cat to a checking pipe", self.arguments.repeats, || {
            let read = runner.read_file(file)?;
            ensure!(read.outcome.is_ok(), "cannot read the file: {:?}", read.outcome);
            first_bytes.extend(read.first_byte.map(|seconds| seconds * 1e3));
            Ok(())
        })?;
        self.print_figure("cat: first byte", "ms", first_bytes)?;
        self.measure_transfer("cat to /dev/null", self.arguments.repeats, || {
            run_checked(runner.build_command(&["cat", &file.path]).stdout(Stdio::null())).map(drop)
        })
    }

    /// Prints the time of `read_range` at unaligned offsets, and the traffic that it causes.
    fn measure_ranges(
        &self,
        name: &str,
        mut read_range: impl FnMut(u64) -> anyhow::Result<Vec<u8>>,
    ) -> anyhow::Result<()> {
        let read_loopback_bytes = || read_traffic_bytes(|name| name == "lo").map(|bytes| bytes.0);
        let (mut milliseconds, mut ratios) = (Vec::new(), Vec::new());
        for index in 0..self.arguments.range_reads {
            let offset =
                derive_number(index as u64, name) % (self.file.content.length - RANGE_BYTES);
            let (loopback_bytes, start) = (read_loopback_bytes()?, Instant::now());
            let bytes = read_range(offset)?;
            milliseconds.push(start.elapsed().as_secs_f64() * 1e3);
            ratios.push((read_loopback_bytes()? - loopback_bytes) as f64 / RANGE_BYTES as f64);
            let is_correct =
                bytes.len() as u64 == RANGE_BYTES && self.file.content.matches(offset, &bytes);
            ensure!(is_correct, "{name}: wrong bytes at offset {offset}");
        }
        self.print_figure(&format!("{name}: time"), "ms", milliseconds)?;
        Ok(self.print_figure(&format!("{name}: traffic"), "x range", ratios)?)
    }

    fn connect_client(&self) -> anyhow::Result<(Runtime, Client)> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let _guard = runtime.enter();
        let credential = Credential::load(self.cluster.admin_credential_path())?;
        let client = Client::new(&credential, ClientConfig::new(self.cluster.seeds().to_vec()))?;
        Ok((runtime, client))
    }

    fn measure_library_ranges(&self) -> anyhow::Result<()> {
        let ((runtime, client), path) = (self.connect_client()?, self.file.path.parse()?);
        self.measure_ranges("256 KiB library open and read", |offset| {
            runtime.block_on(async {
                let options =
                    OpenOptions { range: offset..offset + RANGE_BYTES, ..OpenOptions::default() };
                let (mut stream, mut bytes) = (client.read(&path, options).await?, Vec::new());
                while let Some(block) = stream.next().await? {
                    bytes.extend_from_slice(&block);
                }
                Ok(bytes)
            })
        })
    }

    /// Prints the latency of small files that are written one at a time, and then read.
    fn measure_library_writes(&self) -> anyhow::Result<()> {
        let (runtime, client) = self.connect_client()?;
        for is_write in [true, false] {
            let mut milliseconds = Vec::new();
            for index in 0..self.arguments.range_reads {
                let name = format!("/data/single/{index}");
                let (path, content) = (name.parse()?, Content::new(0, &name, SMALL_FILE_BYTES));
                let (expected, start) = (content.to_vec(), Instant::now());
                runtime.block_on(async {
                    if is_write {
                        client.put(&path, expected.as_slice(), WriteOptions::default()).await?;
                    } else {
                        let mut stream = client.read(&path, OpenOptions::default()).await?;
                        ensure!(stream.next_batch().await? == [expected], "{name} has wrong bytes");
                    }
                    Ok(())
                })?;
                milliseconds.push(start.elapsed().as_secs_f64() * 1e3);
            }
            let operation = if is_write { "put" } else { "open and read" };
            self.print_figure(&format!("16 KiB library {operation}: time"), "ms", milliseconds)?;
        }
        Ok(())
    }

    /// Prints the latency of warm index requests that transfer no chunk.
    fn measure_index_requests(&self) -> anyhow::Result<()> {
        let (runtime, client) = self.connect_client()?;
        for is_write in [true, false] {
            let mut milliseconds = Vec::new();
            for index in 0..INDEX_REQUEST_COUNT {
                let (path, start) = (format!("/data/links/{index}").parse()?, Instant::now());
                if is_write {
                    let (target, options) = ("target".to_owned(), WriteOptions::default());
                    runtime.block_on(client.create_symlink(&path, target, options))?;
                } else {
                    runtime.block_on(client.stat(&path))?;
                }
                milliseconds.push(start.elapsed().as_secs_f64() * 1e3);
            }
            let operation = if is_write { "symlink" } else { "stat" };
            self.print_figure(&format!("library {operation}: time"), "ms", milliseconds)?;
        }
        Ok(())
    }

    fn measure_process_ranges(&self) -> anyhow::Result<()> {
        self.measure_ranges("256 KiB cat process", |offset| {
            let range = [format!("--offset={offset}"), format!("--length={RANGE_BYTES}")];
            run_checked(&mut self.runner.build_command(&[
                "cat",
                &self.file.path,
                &range[0],
                &range[1],
            ]))
        })
    }

    fn measure_small_files(&self) -> anyhow::Result<()> {
        let directory = self.cluster.directory();
        let names = Vec::from_iter(
            (0..self.arguments.small_files).map(|index| format!("{}/{index}", index / 100)),
        );
        let get_content = |name| Content::new(0, name, SMALL_FILE_BYTES).to_vec();
        fs::create_dir(directory.join("source"))?;
        for name in &names {
            let path = directory.join("source").join(name);
            fs::create_dir_all(path.with_file_name(""))?;
            fs::write(path, get_content(name))?;
        }
        // Otherwise the peers' first fsyncs would also wait for the source tree.
        rustix::fs::syncfs(File::open(directory)?)?;
        for arguments in
            [["put", "-r", "source", "/data/tree"], ["get", "-r", "/data/tree", "copy"]]
        {
            let start = Instant::now();
            run_checked(self.runner.build_command(&arguments).current_dir(directory))?;
            let name = format!("{} -r of {} files of 16 KiB", arguments[0], names.len());
            self.print_figure(&name, "s", [start.elapsed().as_secs_f64()])?;
        }
        for name in &names {
            ensure!(
                fs::read(directory.join("copy").join(name))? == get_content(name),
                "{name} has wrong bytes"
            );
        }
        let start = Instant::now();
        run_checked(&mut self.runner.build_command(&["fsck", "/data/tree"]))?;
        let name = format!("fsck of {} files", names.len());
        Ok(self.print_figure(&name, "s", [start.elapsed().as_secs_f64()])?)
    }
}
