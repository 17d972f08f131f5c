//! Which etcd is the arbiter.
//!
//! A member that is restored from a snapshot becomes an etcd of its own, with every configuration and with the same URL. It
//! would let a second swap win. So a caller keeps to one etcd, by its cluster ID, and discards the replies of any other.
//!
//! That ID is also kept in etcd, beside each configuration, where a snapshot carries it into an etcd that it does not name.
//! It changes only when most of the members have come to be of another etcd, as when all were restored. The old one then has
//! no majority left, and the new one is no worse than an arbiter with an old disk.

use std::collections::BTreeSet;

use serde_json::Value;

/// Who has replied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Origin {
    pub etcd: String,
    pub member: String,
}

impl Origin {
    pub fn of(reply: &Value) -> Option<Self> {
        let field = |name| reply["header"][name].as_str().map(str::to_owned);
        Some(Self { etcd: field("cluster_id")?, member: field("member_id")? })
    }
}

/// The ID of the etcd that a caller keeps to, once it has found one.
#[derive(Default)]
pub(super) struct Pin(Option<String>);

impl Pin {
    /// Whether a reply of `etcd` counts. It had the `stored` ID in it, and `origins` has the last reply of each URL.
    pub fn accepts(&mut self, etcd: &str, stored: Option<&[u8]>, origins: &[Option<Origin>]) -> bool {
        // Members that were restored one by one may all have the default IDs, so each must also be another member.
        let members = origins.iter().flatten().filter(|it| it.etcd == etcd).map(|it| &it.member);
        let has_most = 2 * members.collect::<BTreeSet<_>>().len() > origins.len();
        let is_pinned = self.0.as_ref().map(String::as_bytes).or(stored) == Some(etcd.as_bytes());
        if has_most || is_pinned {
            self.0 = Some(etcd.into());
        }
        has_most || is_pinned
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origins(each: [&str; 3]) -> [Option<Origin>; 3] {
        each.map(|it| {
            it.split_once('/').map(|(etcd, member)| Origin { etcd: etcd.into(), member: member.into() })
        })
    }

    #[test]
    fn a_new_caller_takes_one_members_word_only_if_that_etcd_is_the_one_that_it_stores() {
        let accepts = |stored| Pin::default().accepts("a", stored, &origins(["a/0", "", ""]));
        assert_eq!([Some(&b"a"[..]), Some(b"b"), None].map(accepts), [true, false, false]);
    }

    #[test]
    fn the_pin_moves_only_with_most_of_the_members() {
        let mut pin = Pin(Some("a".into()));
        assert!(!pin.accepts("b", Some(b"b"), &origins(["b/0", "", ""])));
        assert!(!pin.accepts("b", Some(b"a"), &origins(["b/0", "b/0", "a/2"])));
        assert!(pin.accepts("b", Some(b"a"), &origins(["b/0", "b/1", "a/2"])));
        assert!(!pin.accepts("a", Some(b"a"), &origins(["b/0", "b/1", "a/2"])));
    }
}
