//! The files of a cluster, and readers that compare every byte.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use heronfs_local::{LocalCluster, VOLUME};
use heronfs_workload::Content;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::report::Report;

/// Each reader pauses for this long between two reads.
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
        let mut command = Command::new(template.get_program());
        command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let content = run_command(command.args(["cat", &format!("/{VOLUME}/files/{file_index}")]))?;
        ensure!(
            content == self.generate_content(file_index),
            "file {file_index} has the wrong content"
        );
        Ok(())
    }

    /// Runs `scenario` while `reader_count` readers read random files, and reports their results.
    pub fn run_under_load(
        self,
        template: &Command,
        reader_count: usize,
        report: &mut Report,
        scenario: impl FnOnce(&mut Report) -> Result<()>,
    ) -> Result<()> {
        let is_finished = &AtomicBool::new(false);
        let run_reader = move |seed| {
            let (mut random, mut reads) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
            while !is_finished.load(Ordering::Relaxed) {
                let start_time = Instant::now();
                let result = self.check_file(template, random.random_range(0..self.file_count));
                reads.push((
                    start_time.elapsed(),
                    result.inspect_err(|error| eprintln!("{error}")).is_ok(),
                ));
                std::thread::sleep(THINK_TIME);
            }
            reads
        };
        let (result, mut reads) = std::thread::scope(|scope| {
            let readers: Vec<_> = (0..reader_count as u64)
                .map(|seed| scope.spawn(move || run_reader(seed)))
                .collect();
            let result = scenario(report);
            is_finished.store(true, Ordering::Relaxed);
            let reads: Vec<_> = readers
                .into_iter()
                .flat_map(|reader| reader.join().expect("a reader panicked"))
                .collect();
            (result, reads)
        });
        reads.sort();
        report.add_figure("reads", reads.len() as f64);
        report.check_figure(
            "failed_reads",
            reads.iter().filter(|(_, is_success)| !is_success).count() as f64,
            0.0,
        );
        for (name, percent) in [("read_p50_ms", 50), ("read_p99_ms", 99), ("read_max_ms", 100)] {
            let read = reads.get(reads.len().saturating_sub(1) * percent / 100);
            report.add_figure(name, read.map_or(0.0, |(duration, _)| duration.as_secs_f64() * 1e3));
        }
        result
    }
}
