//! Starting processes that die with their owner, even when that is killed with no chance to clean up.

#![allow(unsafe_code)]

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{LazyLock, OnceLock};
use std::thread;

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

type Order = (Command, SyncSender<io::Result<Child>>);

/// Linux sends the death signal when the *thread* that started the child ends. This one never does.
static SPAWNER: LazyLock<SyncSender<Order>> = LazyLock::new(|| {
    let (orders, inbox) = sync_channel::<Order>(0);
    thread::spawn(move || {
        for (mut command, reply) in inbox {
            reply.send(command.spawn()).expect("the caller waits for its child");
        }
    });
    orders
});

/// This sets the death signal, and then becomes the program that follows.
const SETPRIV: [&str; 4] = ["setpriv", "--pdeathsig", "KILL", "--"];
static USES_SETPRIV: OnceLock<bool> = OnceLock::new();

/// Setting the signal here takes a fork, which stops all threads for tens of milliseconds in a process with a large load, and then
/// has each page fault once. A benchmark would count that against the cluster. So from now on `setpriv` sets it, if it is installed.
#[cfg(feature = "rigs")]
pub(crate) fn avoid_forks() -> bool {
    *USES_SETPRIV.get_or_init(|| by_setpriv("true".as_ref()).output().is_ok_and(|it| it.status.success()))
}

fn by_setpriv(program: &Path) -> Command {
    let mut command = Command::new(SETPRIV[0]);
    command.args(&SETPRIV[1..]).arg(program);
    command
}

/// A command that may be [spawned](spawn) during a measurement.
pub(crate) fn command(program: &Path) -> Command {
    if USES_SETPRIV.get() == Some(&true) { by_setpriv(program) } else { Command::new(program) }
}

pub(crate) fn spawn(mut command: Command) -> io::Result<Child> {
    let owner = getpid();
    let die_with_owner = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // If the owner died just before that call, no signal will come.
        if getppid() == Some(owner) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    if command.get_program() != SETPRIV[0] {
        // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(die_with_owner) };
    }
    let (reply, child) = sync_channel(1);
    SPAWNER.send((command, reply)).expect("the spawner never ends");
    child.recv().expect("the spawner answers every order")
}
