//! Cluster files, written and read back.

use std::fs;
use std::path::Path;

use clockwork_config::{Address, Cluster, Draft, Override};
use types::Grid;

const MIB: u64 = 1 << 20;

fn draft(replicas: u8, shards: u16, overrides: &[&str]) -> Draft {
    let at = |port| Address::new("127.0.0.1", port).unwrap();
    let overrides: Vec<Override> = overrides.iter().map(|text| text.parse().unwrap()).collect();
    let ports = |node: types::NodeId| [0, 1, 2, 3, 4].map(|port| at(7010 + node.0 * 10 + port));
    Draft::new(Grid::new(replicas, shards), &[6970, 6980, 6990].map(|port| [at(port), at(port + 1)]), ports)
        .with(&[Override::new("min_copies", replicas)])
        .with(&overrides)
}

/// Two replicas and some spares, each on the host that `host` names. The voters are on `c`, `d` and `e`.
fn with_spares(spares: u16, host: impl Fn(&str) -> &'static str) -> Draft {
    let grid = Grid { spares, ..Grid::new(2, 1) };
    let ports = |id: types::NodeId| {
        [0, 1, 2, 3, 4].map(|port| Address::new(host(&grid.name(id)), 7010 + id.0 * 10 + port).unwrap())
    };
    Draft::new(
        grid,
        &["c", "d", "e"].map(|host| [7000, 7001].map(|port| Address::new(host, port).unwrap())),
        ports,
    )
}

fn meaning(draft: &Draft) -> Cluster {
    draft.check(Path::new("/ledger/cluster.toml")).unwrap()
}

#[test]
fn a_written_file_reads_back_the_same_with_or_without_its_defaults_spelled_out() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    let overrides = ["disk_budget=5 GiB", "allow_faults=true", "nodes.r1s1.faults.network.cut_to=[0]"];
    let written = draft(2, 2, &overrides).write(&path).unwrap();
    assert_eq!(Cluster::load(&path).unwrap(), written);
    assert_eq!(Draft::read(&path).unwrap().write(&path).unwrap(), written);

    let is_default = |line: &&str| line.split(' ').nth(1) == Some("=") && !line.ends_with('=');
    let text = fs::read_to_string(&path).unwrap();
    let lines: Vec<_> =
        text.lines().map(|line| line.strip_prefix("# ").filter(is_default).unwrap_or(line)).collect();
    assert!(lines.contains(&"hung_after = 1000"));
    fs::write(&path, lines.join("\n")).unwrap();
    assert_eq!(Cluster::load(&path).unwrap(), written);
}

#[test]
fn a_file_that_sets_only_crash_after_waits_out_every_shorter_pause() {
    let counts = |keys: &[&str]| {
        let folder = tempfile::tempdir().unwrap();
        let draft = draft(2, 1, &[keys, &["allow_faults=true"]].concat());
        let tuning = draft.write(&folder.path().join("cluster.toml")).unwrap().tuning;
        (tuning.suspect_after, tuning.crash_after)
    };
    assert_eq!(counts(&["slot_micros=1000"]), (8, 50));
    assert_eq!(counts(&["slot_micros=500"]), (16, 100));
    assert_eq!(counts(&["slot_micros=100", "hung_after=400"]), (80, 400));
    assert_eq!(counts(&["crash_after=200"]), (200, 200));
    assert_eq!(counts(&["crash_after=200", "suspect_after=20"]), (20, 200));
}

#[test]
fn changing_a_file_keeps_the_operators_comments_and_every_line_that_need_not_change() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    let addresses = [1, 2, 3, 4, 5].map(|port| format!("127.0.1.1:{port}").parse().unwrap());
    draft(2, 1, &["allow_faults=true"]).write(&path).unwrap();
    let ours = fs::read_to_string(&path)
        .unwrap()
        .replace("\nreplicas = 2", "\n# Ask Ada first.\nfeed_bytes = 8_000_000\nreplicas = 2 # since May")
        .replace("[nodes.r1s0]", "# In the cellar.\n[nodes.r1s0]");
    fs::write(&path, &ours).unwrap();

    let larger =
        Draft::read(&path).unwrap().with(&[Override::new("replicas", 3)]).with_node("r2s0", &addresses);
    assert_eq!(larger.write(&path).unwrap(), Cluster::load(&path).unwrap());
    assert!(fs::read_to_string(&path).unwrap().starts_with(&ours.replace("= 2 # since", "= 3 # since")));

    let smaller = Draft::read(&path).unwrap().with(&[Override::new("replicas", 2)]).without_node("r2s0");
    smaller.write(&path).unwrap();
    assert_eq!(fs::read_to_string(&path).unwrap(), ours);
}

#[test]
fn a_key_for_tests_is_set_by_its_bare_name_and_written_only_if_set() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    draft(2, 1, &[]).write(&path).unwrap();
    let text = fs::read_to_string(&path).unwrap();
    assert!(!text.contains("testing") && !text.contains("allow_faults"), "{text}");

    Draft::read(&path).unwrap().with(&[Override::new("allow_faults", true)]).write(&path).unwrap();
    assert!(fs::read_to_string(&path).unwrap().contains("[testing]\nallow_faults = true\n"));
    assert!(Cluster::load(&path).unwrap().allow_faults);
}

#[test]
fn a_file_with_one_arbiter_is_sent_to_migrate() {
    for table in ["address = 'c:7000'", "etcd = ['https://c:2379']"] {
        let error = Cluster::parse(&format!("[arbiter]\n{table}"), Path::new("cluster.toml")).unwrap_err();
        assert!(error.to_string().contains("`clockwork migrate`"), "{error}");
    }
}

#[test]
fn only_a_test_cluster_may_trust_a_lone_voter_which_needs_no_name() {
    let three = meaning(&draft(2, 1, &[]));
    assert!(three.find_voter(None).unwrap_err().to_string().contains("--name"));

    let lone = draft(2, 1, &[]).without_node("arbiter0").without_node("arbiter1");
    assert!(lone.check(Path::new("cluster.toml")).unwrap_err().to_string().contains("only a test cluster"));
    let lone = meaning(&lone.with(&[Override::new("allow_faults", true)]));
    assert_eq!(lone.find_voter(None).unwrap().number, 2);
}

#[test]
fn folders_start_from_the_file() {
    let cluster = meaning(&draft(3, 1, &["nodes.r1s0.data_dir=./fast/one", "nodes.r2s0.data_dir=/mnt/two"]));
    let folders: Vec<_> = cluster.nodes.iter().map(|node| node.data_dir.to_str().unwrap()).collect();
    assert_eq!(folders, ["/ledger/r0s0", "/ledger/fast/one", "/mnt/two"]);
}

#[test]
fn a_shard_of_ten_gigabytes_fits_a_disk_of_twenty() {
    let cluster = meaning(&draft(2, 6, &["account_memory=10 GB", "id_memory=2.6 GB", "disk_budget=20 GiB"]));
    assert_eq!(cluster.tuning.log_bytes, 2026 * MIB);
    assert_eq!(cluster.settings.checkpoint_every, 2026 * MIB / 4);
}

#[test]
fn the_default_frame_shrinks_until_a_slot_of_every_replica_fits_the_log() {
    for (shards, log) in [(1, 1), (32, 4), (32, 8192)] {
        let cluster = meaning(&draft(2, shards, &[&format!("log_bytes={log} MiB")]));
        let entry = u64::from(cluster.grid.replicas) * u64::from(cluster.settings.frame_bytes + 5);
        assert!(entry <= (log * MIB / 8).min(16 * MIB));
    }
}

#[test]
fn each_mistake_is_named_with_what_to_do() {
    let cases = [
        ("id=\"abc\"", "16 hexadecimal digits"),
        ("shards=513", "from 1 to 512"),
        ("replicas=0", "from 1 to 8"),
        ("replicas=3", "add a [nodes.r2s0] table"),
        ("replicas=1", "there is no node `r1s0`"),
        ("crash_after=3", "more than loss_bound"),
        ("suspect_after=3", "more than loss_bound"),
        ("hung_after=10", "at least crash_after"),
        ("min_copies=3", "from 1 to 2"),
        ("archiver=settlement", "set feed_bytes, or remove `archiver`"),
        ("witness_bytes=2 MiB", "at least 9 MiB"),
        ("nodes.r1s0.witness_only=true", "r1s0 is no spare"),
        ("mtu=500", "from 640"),
        ("id_memory=12", "from 1 MiB"),
        ("id_memory=lots", "id_memory"),
        ("disk_budget=2 GiB", "well over 2307 MiB"),
        ("frame_bytes=8 MiB", "to 8191 KiB"),
        ("checkpoint_every=129 MiB", "to 128 MiB"),
        ("voters.arbiter1.metrics=127.0.0.1:7010", "arbiter1.metrics and r0s0.frames are both"),
        ("voters.arbiter1.data_dir=arbiter0", "arbiter0 and arbiter1 share a data_dir"),
        ("crash_afer=4", "unknown field `crash_afer`"),
        ("nodes.r1s0.admin=127.0.0.1:7010", "r0s0.frames and r1s0.admin are both"),
        ("nodes.r1s0.data_dir=r0s0", "r0s0 and r1s0 share a data_dir"),
        ("nodes.r1s0.faults.clock.skew_micros=5", "allow_faults = true"),
    ];
    for (mistake, advice) in cases {
        let error = draft(2, 1, &[mistake]).check(Path::new("cluster.toml")).unwrap_err().to_string();
        assert!(error.contains(advice) && !error.contains('\n'), "{mistake}: {error}");
    }
}

#[test]
fn the_largest_grid_has_the_frames_of_the_smallest() {
    let frame = |shards| meaning(&draft(2, shards, &[])).settings.frame_bytes;
    assert_eq!(frame(512), frame(1));
    assert!(clockwork_config::grid(3, 512, 0, 0).unwrap_err().to_string().contains("make 1536 nodes"));
}

#[test]
fn gateways_are_sent_to_the_routers_once_a_running_cluster_has_some() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    let addresses = [1, 2, 3, 4, 5].map(|port| format!("127.0.1.1:{port}").parse().unwrap());
    let mut follow = draft(2, 1, &[]).write(&path).unwrap().follow_gateways();
    assert_eq!(follow().addresses, ["127.0.0.1:7011", "127.0.0.1:7021"]);

    let with = |name| Draft::read(&path).unwrap().with_node(name, &addresses);
    let mistake = |draft: Draft| draft.check(&path).unwrap_err().to_string();
    assert!(mistake(with("router1")).contains("add a [routers.router0] table"));
    let folder = [Override::new("routers.router0.data_dir", "here")];
    assert!(mistake(with("router0").with(&folder)).contains("keeps no files"));
    with("router0").write(&path).unwrap();
    assert_eq!(
        follow(),
        (
            Grid { replicas: 2, shards: 1, routers: 1, spares: 0 },
            ["127.0.1.1:2", "127.0.0.1:7011", "127.0.0.1:7021"].map(String::from).to_vec()
        )
            .into()
    );
}

#[test]
fn a_mistake_of_form_is_given_with_its_line() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.toml");
    for line in ["shards = \"two\"", "shard = 2", "shards 2"] {
        fs::write(&path, format!("replicas = 2\n\n{line}\n")).unwrap();
        let error = Cluster::load(&path).unwrap_err().to_string();
        assert!(error.contains(&format!("line 3 (`{line}`)")), "{error}");
    }
}

#[test]
fn spares_keep_every_answer_on_as_many_disks_as_there_are_replicas_and_doing_without_is_a_choice() {
    assert_eq!(meaning(&with_spares(1, |_| "a")).settings.min_copies, 2);
    let without = with_spares(0, |_| "a");
    assert!(without.check(Path::new("cluster.toml")).unwrap_err().to_string().contains("has no spare"));
    let lone = without.with(&[Override::new("min_copies", 1)]);
    assert!(lone.check(Path::new("cluster.toml")).unwrap_err().to_string().contains("only a test cluster"));
    assert_eq!(meaning(&lone.with(&[Override::new("allow_faults", true)])).settings.min_copies, 1);
}

#[test]
fn a_witness_s_log_lasts_until_a_replica_is_given_up_although_every_slot_takes_a_page() {
    let Cluster { tuning, .. } =
        meaning(&with_spares(1, |_| "a").with(&[Override::new("log_bytes", "16 MiB")]));
    assert!(tuning.witness_bytes / 5 * 4 > u64::from(tuning.replace_after_millis) * 4_096);
}

#[test]
fn a_voter_has_the_machine_of_a_process_on_its_host() {
    let beside = |draft: Draft| {
        let cluster = meaning(&draft);
        let is_beside = |machine| cluster.place_of(cluster.find("spare0").unwrap()).machine == machine;
        cluster.voters.iter().map(|it| cluster.voter_machine(it)).map(is_beside).collect::<Vec<_>>()
    };
    let shared = || with_spares(1, |name| if name == "spare0" { "c" } else { "a" });
    assert_eq!(beside(shared()), [true, false, false]);
    assert_eq!(
        beside(shared().with(&[Override::new("spares.spare0.machine", "rack-7")])),
        [true, false, false]
    );
    // With one machine in all there would never be a second clock.
    let alone = with_spares(1, |_| "c").without_node("arbiter1").without_node("arbiter2");
    assert_eq!(beside(alone.with(&[Override::new("allow_faults", true)])), [false]);
}

#[test]
fn processes_share_a_machine_if_they_share_a_host_other_than_loopback_or_say_so() {
    let places = |draft: Draft| {
        let cluster = meaning(&draft);
        ["r0s0", "r1s0", "spare0", "spare1"].map(|name| cluster.place_of(cluster.find(name).unwrap()))
    };
    let apart = || {
        with_spares(2, |name| {
            if name == "r0s0" {
                "a"
            } else if name == "spare0" {
                "c"
            } else {
                "b"
            }
        })
    };
    let [first, second, beside_arbiter, beside_second] = places(apart());
    assert!(first.machine != second.machine && second.machine == beside_second.machine);
    assert!(first.zone != second.zone && beside_arbiter.zone == beside_second.zone);

    let told = [Override::new("spares.spare1.machine", "a"), Override::new("spares.spare1.zone", "r0")];
    assert_eq!(places(apart().with(&told))[3], types::Place { host: beside_second.host, ..first });
    let [first, .., last] = places(with_spares(2, |_| "localhost"));
    assert_ne!(first.machine, last.machine);
}

#[test]
fn hosts_of_a_large_cluster_count_as_different_machines() {
    let place_on = |host: usize| {
        let host = &*format!("10.0.{}.{}", host / 250, host % 250 + 1).leak();
        let cluster = meaning(&with_spares(1, |name| if name == "r0s0" { host } else { "b" }));
        cluster.place_of(cluster.find("r0s0").unwrap())
    };
    let machines: std::collections::BTreeSet<_> = (0..1_000).map(|host| place_on(host).machine).collect();
    assert_eq!(machines.len(), 1_000);
}
