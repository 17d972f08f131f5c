# What does a user install?

**Answer.** `cargo xtask package` makes a Debian package with two programs and the units, and one wheel for any Linux with glibc 2.17. It installs both in a temporary folder, and tries them. Decided on 2027-01-10. It stands.

There was only a build from source, and eight lines of `install` for each host. Only the chosen options were built.

| Question | Option | Result |
| --- | --- | --- |
| Which build? | The production build alone. | It has no demo, and no load tool with which to measure the hosts. |
| | The default build alone. | Nodes would run with pause points. |
| | **Both, as `clockwork` and `clockwork-rigs`.** | It takes a second build. |
| What packs it? | `cargo-deb`, or debhelper. | Each is a further tool to install, and takes one build's programs. |
| | **`dpkg-deb` and `dpkg-shlibdeps`.** | The package needs the glibc of the host that built it. Its scripts start and stop nothing, as only `clockwork restart` knows a safe order. |
| How is the wheel made portable? | In a manylinux container. | It needs a container runtime and an image. |
| | **Maturin, with Zig as the linker.** | Both come from PyPI. Maturin checks the symbols against `manylinux2014`. |
| Where is it tested? | In CI. | It takes three release builds, and two more for a git URL. |
| | **By the command itself.** | CI only packs a stand-in for the programs, and checks the units' paths. |

The first run set `opt-level = 1` and no LTO, as the machine was busy. It used `dpkg --root`, so systemd has not started the installed units, and the wheel was loaded only under glibc 2.36.
From a git URL, cargo installed the program, which ran the demo. Pip's part was not finished: the source was a shallow clone, from which git started thousands of nested fetches. The command now refuses such a clone.

At ba567dea both commands passed at the first attempt, with the real release profile and from a full clone, so pip's install from a git URL is now verified too.
They ran side by side on a busy machine with five jobs each: `cargo xtask package` took 20 minutes, and `--from-git` 14. Systemd and an older glibc are still untried.
