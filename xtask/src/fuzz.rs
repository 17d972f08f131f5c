//! `cargo xtask fuzz`.
//!
//! A target's corpus is committed as one file, and unpacked into a folder for libFuzzer, which adds to it.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};

use crate::{cargo, finish, root};

const CORPORA: &str = "testing/fuzz/corpus";
/// Holds the fuzzer, and a folder for each target.
const SCRATCH: &str = "testing/fuzz/libfuzzer/target";
const OPTIONS: [&str; 4] = ["-use_counters=0", "-max_len=512", "-len_control=0", "-timeout=20"];

#[derive(clap::Args)]
pub struct Args {
    /// Run only this target, which is a file's name in testing/fuzz/corpus. May be repeated.
    #[arg(long)]
    target: Vec<String>,
    /// How long to run. The targets run at once, on a core each.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// Afterwards, replace each committed corpus with the fewest inputs that cover all that was reached.
    #[arg(long)]
    save: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let corpora = match &args.target[..] {
        [] => files_in(&root().join(CORPORA))?,
        names => names.iter().map(|name| root().join(CORPORA).join(name)).collect(),
    };
    let fuzzer = build()?;
    let failures = std::thread::scope(|scope| {
        let runs: Vec<_> = corpora.iter().map(|corpus| scope.spawn(|| fuzz(&fuzzer, corpus, args))).collect();
        let errors = runs.into_iter().filter_map(|run| run.join().expect("a run does not panic").err());
        errors.inspect(|error| eprintln!("{error:#}")).count()
    });
    ensure!(failures == 0, "{failures} failed; copy each input into testing/fuzz/found, and fix its bug");
    Ok(())
}

fn build() -> anyhow::Result<PathBuf> {
    if !cargo().args(["fuzz", "--version"]).output()?.status.success() {
        finish(cargo().args(["install", "cargo-fuzz", "--locked"]))?;
    }
    // So that it is the shipped version of each library that is fuzzed.
    fs::copy(root().join("Cargo.lock"), root().join("testing/fuzz/libfuzzer/Cargo.lock"))?;
    let host = Command::new("rustc").args(["--print", "host-tuple"]).output()?.stdout;
    let host = String::from_utf8(host)?.trim().to_owned();
    // Sanitizers need a nightly compiler. Tracing comparisons halves the speed, and edits gain little by it.
    let build = ["fuzz", "build", "--sanitizer=none", "--no-trace-compares", "--codegen-units=16"];
    finish(
        cargo()
            .args(build)
            .args(["--fuzz-dir", "testing/fuzz/libfuzzer"])
            .args(["--target", &host])
            .arg("--target-dir")
            .arg(root().join(SCRATCH)),
    )?;
    Ok(root().join(SCRATCH).join(host).join("release/fuzz"))
}

fn fuzz(fuzzer: &Path, corpus: &Path, args: &Args) -> anyhow::Result<()> {
    let name = corpus.file_name().unwrap_or_default().to_string_lossy();
    let folder = root().join(SCRATCH).join(&*name);
    let (inputs, log) = (folder.join("inputs"), folder.join("log"));
    unpack(corpus, &inputs).with_context(|| format!("cannot unpack {}", corpus.display()))?;
    let libfuzzer = |log: &Path| -> anyhow::Result<Command> {
        let mut command = Command::new(fuzzer);
        command.env("FUZZ_TARGET", &*name).env("RAYON_NUM_THREADS", "1").env("RUST_BACKTRACE", "1");
        command.args(OPTIONS).arg(format!("-artifact_prefix={}/{name}-", folder.display()));
        command.stderr(File::create(log)?);
        Ok(command)
    };

    let status = libfuzzer(&log)?.arg(format!("-max_total_time={}", args.seconds)).arg(&inputs).status()?;
    ensure!(status.success(), "{name} failed: see the end of {}, and the input beside it", log.display());
    let text = String::from_utf8_lossy(&fs::read(&log)?).into_owned();
    println!("{name}: {}", text.lines().rfind(|line| line.contains("DONE")).unwrap_or_default());

    if args.save {
        let fewest = folder.join("fewest");
        fs::create_dir_all(&fewest)?;
        let mut merge = libfuzzer(&folder.join("merge.log"))?;
        finish(merge.arg("-set_cover_merge=1").args([&fewest, &inputs]))?;
        let packed: Vec<_> = files_in(&fewest)?.iter().map(fs::read).collect::<Result<_, _>>()?;
        fs::write(corpus, postcard::to_stdvec(&packed)?)?;
        fs::remove_dir_all(fewest)?;
    }
    Ok(())
}

fn unpack(corpus: &Path, folder: &Path) -> anyhow::Result<()> {
    let inputs: Vec<Vec<u8>> = postcard::from_bytes(&fs::read(corpus)?)?;
    fs::create_dir_all(folder)?;
    for (number, input) in inputs.iter().enumerate() {
        fs::write(folder.join(number.to_string()), input)?;
    }
    Ok(())
}

fn files_in(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = fs::read_dir(folder)?.map(|file| Ok(file?.path())).collect::<anyhow::Result<Vec<_>>>()?;
    files.sort();
    Ok(files)
}
