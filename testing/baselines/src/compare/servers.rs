//! Starts Debian's etcd and PostgreSQL on the loopback, with their data in a trial's folder.

use std::fs::{self, File, Permissions};
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::database::SCHEMA;

const ETCD_MEMBERS: usize = 5;
const TIME_TO_START: Duration = Duration::from_secs(60);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

const ETCD_FLAGS: [&str; 5] = [
    "--max-txn-ops=100000",
    "--max-request-bytes=10485760",
    "--quota-backend-bytes=8589934592",
    "--logger=zap",
    "--log-level=error",
];

/// Everything fits in memory, and no checkpoint is forced. The statistics of new tables would suggest scans.
const POSTGRES_SETTINGS: &str = "
    listen_addresses = '127.0.0.1'
    unix_socket_directories = ''
    shared_buffers = 4GB
    wal_buffers = 64MB
    max_wal_size = 16GB
    jit = off
    enable_seqscan = off
    enable_bitmapscan = off
    plan_cache_mode = force_generic_plan
    fsync = on
    synchronous_commit = on
    synchronous_standby_names = '*'
";

/// Dropping it ends them.
pub struct Servers {
    folder: PathBuf,
    running: Vec<(Child, PathBuf)>,
}

impl Servers {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), running: Vec::new() }
    }

    /// Returns the members' ports for clients.
    pub fn start_etcd(&mut self) -> anyhow::Result<Vec<u16>> {
        let ports = free_ports(2 * ETCD_MEMBERS)?;
        let (clients, peers) = ports.split_at(ETCD_MEMBERS);
        let url = |port: u16| format!("http://127.0.0.1:{port}");
        let members: Vec<_> = peers.iter().map(|&port| format!("etcd-{port}={}", url(port))).collect();
        for (&client, &peer) in clients.iter().zip(peers) {
            let name = format!("etcd-{peer}");
            let mut etcd = self.command("etcd".as_ref(), &[]);
            etcd.args(ETCD_FLAGS).args(["--name", &name, "--initial-cluster", &members.join(",")]);
            etcd.args(["--listen-client-urls", &url(client), "--advertise-client-urls", &url(client)]);
            etcd.args(["--listen-peer-urls", &url(peer), "--initial-advertise-peer-urls", &url(peer)]);
            // Memory is plentiful, and collecting it less often is etcd's cheapest gain.
            etcd.env("GOGC", "400");
            self.spawn(&name, etcd)?;
        }
        let endpoints: Vec<_> = clients.iter().map(|&port| url(port)).collect();
        let mut health = Command::new("etcdctl");
        self.retry(health.args(["endpoint", "health", "--endpoints", &endpoints.join(",")]))?;
        Ok(clients.into())
    }

    /// Returns the primary's port, once a commit has reached the standby's disk.
    pub fn start_postgres(&mut self) -> anyhow::Result<u16> {
        let ports = free_ports(2)?;
        let [primary, standby] = [ports[0], ports[1]].map(|port| port.to_string());
        let connection = ["--host", "127.0.0.1", "--username", "postgres", "--port", &primary];
        // Its own user makes its folders here.
        fs::set_permissions(&self.folder, Permissions::from_mode(0o1777))?;

        let initdb = ["--pgdata", "primary", "--username", "postgres", "--auth", "trust", "--no-locale"];
        succeed(self.postgres("initdb")?.args(initdb))?;
        fs::write(self.folder.join("primary/postgresql.conf"), POSTGRES_SETTINGS)?;
        self.spawn_postgres("primary", &primary)?;
        self.retry(self.postgres("pg_isready")?.args(connection))?;
        let backup = ["--pgdata", "standby", "--write-recovery-conf", "--checkpoint", "fast"];
        succeed(self.postgres("pg_basebackup")?.args(connection).args(backup))?;
        self.spawn_postgres("standby", &standby)?;
        succeed(self.postgres("psql")?.args(connection).args(["--command", SCHEMA]))?;
        Ok(ports[0])
    }

    fn spawn_postgres(&mut self, name: &str, port: &str) -> anyhow::Result<()> {
        let mut postgres = self.postgres("postgres")?;
        postgres.args(["-D", name, "-p", port]);
        self.spawn(name, postgres)
    }

    /// One of the newest PostgreSQL's programs. They refuse to run as root.
    fn postgres(&self, program: &str) -> anyhow::Result<Command> {
        let versions = fs::read_dir("/usr/lib/postgresql").context("install the package `postgresql`")?;
        let newest = versions.flatten().map(|version| version.path()).max().context("it has no version")?;
        let is_root = fs::metadata(&self.folder)?.uid() == 0;
        let user: &[_] =
            if is_root { &["--reuid=postgres", "--regid=postgres", "--init-groups"] } else { &[] };
        Ok(self.command(&newest.join("bin").join(program), user))
    }

    /// It gets the priority that a Clockwork node takes, if that is allowed, and dies with this process.
    fn command(&self, program: &Path, user: &[&str]) -> Command {
        let mut command = Command::new("nice");
        command.arg("-n").arg((net::host::Priority::Urgent as i32).to_string());
        command.args(["setpriv", "--pdeathsig=KILL"]).args(user).arg(program).current_dir(&self.folder);
        command
    }

    fn spawn(&mut self, name: &str, mut command: Command) -> anyhow::Result<()> {
        let path = self.folder.join(format!("{name}.log"));
        let log = File::create(&path)?;
        self.running.push((command.stdout(log.try_clone()?).stderr(log).spawn()?, path));
        Ok(())
    }

    fn retry(&mut self, command: &mut Command) -> anyhow::Result<()> {
        let began = Instant::now();
        while let Err(error) = succeed(command) {
            self.check_running()?;
            ensure!(began.elapsed() < TIME_TO_START, error);
            thread::sleep(BETWEEN_LOOKS);
        }
        Ok(())
    }

    pub fn check_running(&mut self) -> anyhow::Result<()> {
        for (child, log) in &mut self.running {
            if let Some(exit) = child.try_wait()? {
                bail!("a server ended with {exit}:\n{}", fs::read_to_string(log)?);
            }
        }
        Ok(())
    }

    pub fn pids(&self) -> Vec<u32> {
        self.running.iter().map(|(child, _)| child.id()).collect()
    }

    pub fn logs(&self) -> impl Iterator<Item = String> {
        self.running.iter().filter_map(|(_, log)| fs::read_to_string(log).ok())
    }
}

impl Drop for Servers {
    /// SIGQUIT ends both at once. Unlike SIGKILL, it lets PostgreSQL end its children and free its shared memory.
    fn drop(&mut self) {
        for (child, _) in &mut self.running {
            if let Ok(None) = child.try_wait() {
                _ = kill_process(Pid::from_child(child), Signal::QUIT);
                _ = child.wait();
            }
        }
    }
}

fn succeed(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

fn free_ports(count: usize) -> anyhow::Result<Vec<u16>> {
    let held =
        (0..count).map(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).collect::<Result<Vec<_>, _>>()?;
    held.iter().map(|listener| Ok(listener.local_addr()?.port())).collect()
}
