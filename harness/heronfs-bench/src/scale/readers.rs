//! The files of a cluster, and a load of reads that compare every byte, or of writes.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use heronfs_check::figures::Report;
use heronfs_local::{LocalCluster, VOLUME};
use heronfs_workload::Content;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::NamedTempFile;

/// Each client pauses for this long between two operations.
const THINK_TIME: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct Files {
    pub file_count: usize,
    pub file_bytes: u64,
}

fn run_command(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output()?;
    let arguments: Vec<_> = command.get_args().collect();
    ensure!(
        output.status.success(),
        "heronfs {arguments:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(output.stdout)
}

fn clone_command(template: &Command) -> Command {
    let mut command = Command::new(template.get_program());
    command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?))));
    command
}

impl Files {
    fn generate_content(self, file_index: usize) -> Vec<u8> {
        Content::new(0, &file_index.to_string(), self.file_bytes).to_vec()
    }

    pub fn upload(self, cluster: &LocalCluster, source_directory: &Path) -> Result<()> {
        fs::create_dir(source_directory)?;
        for file_index in 0..self.file_count {
            fs::write(
                source_directory.join(file_index.to_string()),
                self.generate_content(file_index),
            )?;
        }
        let mut command = cluster.build_client_command();
        run_command(
            command
                .args(["put", "-r", "--timeout=120s"])
                .arg(source_directory)
                .arg(format!("/{VOLUME}/files")),
        )?;
        Ok(fs::remove_dir_all(source_directory)?)
    }

    /// Reads one file with the client environment of `template`.
    pub fn check_file(self, template: &Command, file_index: usize) -> Result<()> {
        let path = format!("/{VOLUME}/files/{file_index}");
        let content = run_command(clone_command(template).args(["cat", &path]))?;
        ensure!(
            content == self.generate_content(file_index),
            "file {file_index} has the wrong content"
        );
        Ok(())
    }

    /// Returns how many of the files in `file_indexes` cannot be read.
    pub fn count_unreadable(
        self,
        template: &Command,
        file_indexes: impl IntoIterator<Item = usize>,
    ) -> usize {
        let results = file_indexes.into_iter().map(|index| self.check_file(template, index));
        results.filter_map(Result::err).inspect(|error| eprintln!("{error}")).count()
    }

    /// Runs `scenario` while `reader_count` readers read random files, and reports their results.
    pub fn run_with_readers(
        self,
        template: &Command,
        reader_count: usize,
        report: &mut Report,
        scenario: impl FnOnce(&mut Report) -> Result<()>,
    ) -> Result<()> {
        let random = Mutex::new(ChaCha8Rng::seed_from_u64(0));
        let read_file = || {
            let file_index = random.lock().random_range(0..self.file_count);
            self.check_file(template, file_index)
        };
        run_under_load("read", read_file, reader_count, report, scenario)
    }

    /// Runs `scenario` while one writer adds files, and then reads those that were acknowledged.
    pub fn run_with_writer(
        self,
        template: &Command,
        report: &mut Report,
        scenario: impl FnOnce(&mut Report) -> Result<()>,
    ) -> Result<()> {
        let source = NamedTempFile::new()?;
        let (next_index, written_indexes) = (AtomicUsize::new(self.file_count), Mutex::new(vec![]));
        let write_file = || {
            let file_index = next_index.fetch_add(1, Ordering::Relaxed);
            fs::write(&source, self.generate_content(file_index))?;
            let path = format!("/{VOLUME}/files/{file_index}");
            run_command(clone_command(template).arg("put").arg(source.path()).arg(path))?;
            written_indexes.lock().push(file_index);
            Ok(())
        };
        run_under_load("write", write_file, 1, report, scenario)?;
        let unreadable_count = self.count_unreadable(template, written_indexes.into_inner());
        report.check_figure("unreadable_new_files", unreadable_count as f64, 0.0);
        Ok(())
    }
}

/// Runs `scenario` while `client_count` threads repeat `operation`, and reports their results.
fn run_under_load(
    operation_name: &str,
    operation: impl Fn() -> Result<()> + Sync,
    client_count: usize,
    report: &mut Report,
    scenario: impl FnOnce(&mut Report) -> Result<()>,
) -> Result<()> {
    let is_finished = AtomicBool::new(false);
    let run_client = || {
        let mut outcomes = Vec::new();
        while !is_finished.load(Ordering::Relaxed) {
            let start_time = Instant::now();
            let is_success = operation().inspect_err(|error| eprintln!("{error}")).is_ok();
            outcomes.push((start_time.elapsed(), is_success));
            std::thread::sleep(THINK_TIME);
        }
        outcomes
    };
    let (result, mut outcomes) = std::thread::scope(|scope| {
        let clients: Vec<_> = (0..client_count).map(|_| scope.spawn(run_client)).collect();
        let result = scenario(report);
        is_finished.store(true, Ordering::Relaxed);
        let outcomes = clients.into_iter().flat_map(|it| it.join().expect("a client panicked"));
        (result, Vec::from_iter(outcomes))
    });
    outcomes.sort();
    report.add_figure(&format!("{operation_name}s"), outcomes.len() as f64);
    let failure_count = outcomes.iter().filter(|(_, is_success)| !is_success).count();
    report.check_figure(&format!("failed_{operation_name}s"), failure_count as f64, 0.0);
    for (name, percent) in [("p50", 50), ("p99", 99), ("max", 100)] {
        let outcome = outcomes.get(outcomes.len().saturating_sub(1) * percent / 100);
        let seconds = outcome.map_or(0.0, |(duration, _)| duration.as_secs_f64());
        report.add_figure(&format!("{operation_name}_{name}_ms"), seconds * 1e3);
    }
    result
}
