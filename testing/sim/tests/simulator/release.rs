//! No planted bug is reachable in a release binary.

use std::process::Command;

/// The features that the whole workspace turns on in `types`, along these kinds of dependency.
fn features_of_wire(edges: &str) -> String {
    let output = Command::new(env!("CARGO"))
        .current_dir(env!("CARGO_MANIFEST_DIR"))
        .args(["tree", "--locked", "--workspace", "--invert", "clockwork-types", "--depth", "0"])
        .args(["--format", "{f}", "--edges", edges])
        .output()
        .expect("cargo runs this test");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).into_owned()
}

/// Cargo unites the features of all packages that it builds at once, so even the simulator's would count.
#[test]
fn only_tests_turn_the_planted_bugs_on() {
    assert!(!features_of_wire("normal,build").contains("planted-bugs"));
    assert!(features_of_wire("normal,build,dev").contains("planted-bugs"));
}
