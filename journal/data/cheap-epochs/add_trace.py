"""Copies the tree to the folder that is given, with probes that count what happens in each millisecond."""

import shutil
import subprocess
import sys
from pathlib import Path

# Each probe goes in front of its line.
PROBES = {
    "crates/net/src/lib.rs": [("pub mod udp;", "pub mod trace;")],
    "crates/protocol/src/node/mod.rs": [
        (
            "    /// Its shard.",
            """#[allow(missing_docs)] pub fn probe(&self) -> [u64; 7] {
                let Some(log) = self.shard_state.copy().map(LocalCopy::log) else { return [0; 7] };
                let open = log.tail().iter().filter(|it| it.point.slot > log.committed().slot).count() as u64;
                let standing = match self.report.standing { Standing::Open => 1, Standing::Sealing => 2, Standing::Sealed { .. } => 3,
                    Standing::Joining { ready: true, .. } => 5, _ => 4 };
                [self.epoch().0, standing, open, log.tail().len() as u64 - open, self.report.needs_copies.into(),
                    self.peers.patience(&self.cx).as_millis() as u64, log.durable().slot.0 % 1000]
            }""",
        )
    ],
    "crates/server/src/driver.rs": [
        (
            "self.timings.iteration.record(",
            """net::trace::add(9, (now - iteration_started).as_micros() as u64);
            for (column, value) in self.process.members().take(1).flat_map(Node::probe).enumerate() { net::trace::max(column, value) }""",
        )
    ],
    "crates/server/src/gateways/mod.rs": [("self.groups[router::io_thread_of(", "net::trace::add(8, verdict.count.into());")],
    "crates/server/src/gateways/group.rs": [
        ("self.requests.push(parcel", "net::trace::add(7, parcel.count.into());"),
        ("stream.handle_event(event);", "net::trace::add(14, 1);"),
    ],
    "crates/server/src/gateways/crew.rs": [
        (
            "let (size, groups) = (timesheet.size",
            "net::trace::add(10, (work.end - work.start).as_micros() as u64); net::trace::max(11, timesheet.size as u64);",
        )
    ],
    "crates/server/src/gateways/socket.rs": [("self.0.decrypt(", "net::trace::add(12, 1);"), ("self.0.encrypt(", "net::trace::add(13, 1);")],
    "crates/client/src/gateway/link.rs": [
        ("ToNode::Ping.encode(", "net::trace::add(1, 1);"),
        ("self.closed_for = trouble", "net::trace::add(6, 1);"),
        ("self.id.serial += 1;", "net::trace::add(8, 1);"),
    ],
    "crates/client/src/gateway/mod.rs": [("self.requests.end_rests();", "net::trace::add(7, 1);")],
    "crates/client/src/driver/path.rs": [("buffers.encrypted.clear();", "net::trace::add(9, 1);")],
    "crates/client/src/driver/stream.rs": [("let written = self.tls", "net::trace::add(10, 1);")],
    "testing/load/src/sender.rs": [
        ("if wake_at < now + RHYTHM {", "let before = self.ended.len();"),
        (
            "thread::sleep(now + RHYTHM",
            """let busy = (self.clock.now() - now).as_micros() as u64;
            net::trace::add(4, busy); net::trace::max(5, busy); net::trace::add(2, (self.ended.len() - before) as u64);
            net::trace::max(3, self.ended[before..].iter().map(|it| it.answered.0.saturating_sub(it.arrival.at_ns) / 1_000_000).max().unwrap_or(0));""",
        ),
    ],
}


def write(path: Path, content: bytes) -> None:
    if not path.exists() or path.read_bytes() != content:
        path.write_bytes(content)


copy = Path(sys.argv[1])
for name in subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], text=True).splitlines():
    if not Path(name).is_file():
        continue
    if not (copy / name).exists():
        (copy / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(name, copy / name)
    content = Path(name).read_bytes()
    for line, probe in PROBES.get(name, []):
        if line.encode() not in content:
            print(f"{name} no longer has `{line}`")
        content = content.replace(line.encode(), f"{probe}\n{line}".encode(), 1)
    write(copy / name, content)
write(copy / "crates/net/src/trace.rs", Path(__file__).with_name("trace.rs").read_bytes())
