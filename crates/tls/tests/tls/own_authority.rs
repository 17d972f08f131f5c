//! The recipe in `SECURITY.md`, run as it is written. It needs `openssl`.

use std::process::Command;

use clockwork_tls::fixture::pair;
use clockwork_tls::{Credentials, Folder};

use crate::objection;

#[test]
fn certificates_and_revocations_from_openssl_work_like_our_own() {
    let guide = include_str!("../../../../SECURITY.md").split_once("## Your own authority").unwrap().1;
    let mut recipes = guide.split("```sh").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let place = tempfile::tempdir().unwrap();
    let mut follow_next_recipe = || {
        let mut shell = Command::new("sh");
        shell.args(["-ec", recipes.next().unwrap()]).current_dir(&place).env("CLUSTER", "0000000000000007");
        let output = shell.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };

    follow_next_recipe();
    let mut strictly = Command::new("openssl");
    strictly.args(["verify", "-x509_strict", "-CAfile", "authorities.pem", "holders/r0s0.pem"]);
    assert!(strictly.current_dir(place.path().join("certificates")).status().unwrap().success());
    let folder = Folder(place.path().join("certificates"));
    let [gateway, node] =
        ["gateway", "r0s0"].map(|name| Credentials::load(&folder, &folder.holder(name)).unwrap());
    let [_, server] = pair(&gateway, &node).unwrap();

    follow_next_recipe();
    node.refresh().unwrap();
    assert!(server.peer().is_dismissed());
    assert!(objection(&gateway, &node).contains("revoked"));
}
