//! Backups in a bucket of a real S3 server, `rclone serve s3`, which checks every signature.

use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::{env, fs};

use harness::rig::Harness;

use crate::support::{CommandLine, clockwork_with, eventually};

/// `cargo xtask test` installs the program, and names it here.
const VARIABLE: &str = "CLOCKWORK_RCLONE";

/// It keeps the bucket `vault` in `buckets/vault` of a folder.
pub struct Server {
    child: Child,
    endpoint: String,
}

impl Server {
    pub fn start(folder: &Path) -> Self {
        let buckets = folder.join("buckets");
        fs::create_dir_all(buckets.join("vault")).unwrap();
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let mut rclone = Command::new(env::var_os(VARIABLE).unwrap_or("rclone".into()));
        rclone
            .args(["serve", "s3", "--auth-key", "ours,secret", "--addr", &address.to_string()])
            .arg(&buckets);
        let child = rclone.stderr(Stdio::null()).spawn().expect("`cargo xtask test` obtains rclone");
        let server = Self { child, endpoint: format!("http://{address}") };
        eventually("the server", || TcpStream::connect(address).ok());
        server
    }

    /// The right `secret` is "secret".
    pub fn variables<'a>(&'a self, secret: &'a str) -> [(&'a str, &'a str); 4] {
        [
            ("AWS_ACCESS_KEY_ID", "ours"),
            ("AWS_SECRET_ACCESS_KEY", secret),
            ("AWS_ENDPOINT", &self.endpoint),
            ("AWS_ALLOW_HTTP", "true"),
        ]
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

#[test]
fn a_backup_goes_to_a_bucket_and_comes_back_only_with_the_right_keys() {
    let harness = Harness::serving();
    let server = Server::start(harness.path());
    let run = |secret, line: &str| clockwork_with(harness.path(), line, &server.variables(secret));
    // Enough for a checkpoint of many parts.
    let ledger = "--accounts 3000 --opening-balance 1000 --limit 0 --profile-bytes 4000";
    harness.run(&format!("load {ledger} --gateways 2 --rate 2000 --seconds 1")).exits(0);
    run("wrong", "backup --to s3://vault/monday").fails_with("SignatureDoesNotMatch");
    run("secret", "backup --to s3://absent/monday").fails_with("NoSuchBucket");
    run("secret", "backup --to s3://vault/monday").exits(0);
    run("secret", "backup --to s3://vault/monday").fails_with("not empty");
    run("secret", "backup --verify s3://vault/tuesday").fails_with("no manifest");
    run("wrong", "backup --verify s3://vault/monday").fails_with("SignatureDoesNotMatch");

    let verified = run("secret", "backup --verify s3://vault/monday --json").exits(0).json();
    assert_eq!(harness.run("backup --verify buckets/vault/monday --json").exits(0).json(), verified);
    let restore = "restore --from s3://vault/monday --dir new --set log_bytes=32MiB --json";
    let restored = run("secret", restore).exits(0).json();
    for count in ["accounts", "profiles", "idempotency_entries"] {
        assert_eq!(restored["rebuilt"][0][count], verified["rebuilt"][0][count]);
    }
    assert_eq!(restored["rebuilt"][0]["accounts"], 3_000);
}
