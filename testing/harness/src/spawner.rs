//! Starting processes that die with their owner, even when that is killed with no chance to clean up.

#![allow(unsafe_code)]

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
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

pub(crate) fn spawn(mut command: Command) -> io::Result<Child> {
    let owner = getpid();
    let die_with_owner = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // If the owner died just before that call, no signal will come.
        if getppid() == Some(owner) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
    };
    // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(die_with_owner) };
    let (reply, child) = sync_channel(1);
    SPAWNER.send((command, reply)).expect("the spawner never ends");
    child.recv().expect("the spawner answers every order")
}
