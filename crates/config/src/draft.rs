//! Writing a cluster file that explains itself.

use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;

use toml::{Table, Value};
use types::{ClusterId, Grid, NodeId};

use crate::edit::edit;
use crate::file::{self, ADDRESS_KEYS, File, SECTIONS, TESTING_KEYS, table_of};
use crate::voters::VOTER_ADDRESS_KEYS;
use crate::{
    Address, Cluster, ConfigError, Mistake, NodeConfig, Size, VoterConfig, absolute, invalid, resolve,
    voter_name,
};

const OPENING: &str = "\
# A Clockwork cluster. Every process and every tool reads the same file.
# A setting that is commented out shows its default.
";

const TESTING: &str = "
# ---- For tests and experiments: see docs/operating/operating.md ----

";

const PROCESSES: &str = "
# ---- Where each process listens ----
#
# Frames use UDP, and the rest TCP. Each node keeps its files in `data_dir`: by default a folder with
# its name, beside this file. If there are [routers.router0] and so on, gateways connect to those, and
# otherwise to the nodes. [spares.spare0] and so on stand in for replicas that fail. [voters.arbiter0] and so on
# decide who the members of each shard are. A process may name its `site` or `zone`, and its `machine` if its host's name does not tell that.
# `clockwork status` and the status page also show each [edges.NAME] that has the `metrics` address of an edge.

";

/// One `key=value` from a command line. The key may have dots, as in `nodes.r0s0.data_dir`. A key of the
/// `[testing]` table needs no prefix, and the table of a lone voter is `arbiter`.
#[derive(Clone, Debug, PartialEq)]
pub struct Override {
    key: String,
    value: Value,
}

impl Override {
    /// Sets `key`. A value that is not TOML is taken as a string, so that sizes need no quotes.
    pub fn new(key: &str, value: impl Display) -> Self {
        let text = value.to_string();
        let key = match key.strip_prefix("arbiter.") {
            Some(rest) => format!("voters.arbiter0.{rest}"),
            None if TESTING_KEYS.contains(&key) => format!("testing.{key}"),
            None => key.to_owned(),
        };
        Self { key, value: text.parse().unwrap_or(Value::String(text)) }
    }

    /// Whether this sets the top-level `key`.
    pub fn sets(&self, key: &str) -> bool {
        self.key == key
    }
}

impl Display for Override {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}={}", self.key, self.value)
    }
}

impl FromStr for Override {
    type Err = Mistake;

    fn from_str(text: &str) -> Result<Self, Mistake> {
        let pair = text.split_once('=');
        let (key, value) = pair.ok_or_else(|| Mistake(format!("write `{text}` as key=value")))?;
        Ok(Self::new(key.trim(), value.trim()))
    }
}

/// A cluster file that is being put together. It is checked when it is written.
#[derive(Clone, Debug, PartialEq)]
pub struct Draft {
    keys: Table,
    /// The file that it was read from, if it is not new.
    text: Option<String>,
}

impl Draft {
    /// A new cluster with a random identity. `addresses` gives each node's, router's and spare's, in the order of
    /// [`NodeConfig::addresses`].
    pub fn new(
        grid: Grid,
        voters: &[[Address; VoterConfig::PORTS]],
        mut addresses: impl FnMut(NodeId) -> [Address; NodeConfig::PORTS],
    ) -> Self {
        let mut draft = Self { keys: Table::new(), text: None };
        draft.insert("id", ClusterId(rand::random()).to_string().into());
        draft.insert("replicas", grid.replicas.into());
        draft.insert("shards", i64::from(grid.shards).into());
        let draft = (0..=u8::MAX).zip(voters).fold(draft, |draft, (number, it)| draft.with_voter(number, it));
        grid.processes().iter().fold(draft, |draft, node| draft.with_node(&grid.name(node), &addresses(node)))
    }

    /// Gives the process these addresses, and adds it if it is new.
    #[must_use]
    pub fn with_node(mut self, name: &str, addresses: &[Address; NodeConfig::PORTS]) -> Self {
        for (key, address) in ADDRESS_KEYS.into_iter().zip(addresses) {
            self.insert(&format!("{}.{key}", table_of(name)), address.to_string().into());
        }
        self
    }

    /// The same for a voter, in the order of [`VoterConfig::addresses`].
    #[must_use]
    pub fn with_voter(mut self, number: u8, addresses: &[Address; VoterConfig::PORTS]) -> Self {
        for (key, address) in VOTER_ADDRESS_KEYS.into_iter().zip(addresses) {
            self.insert(&format!("voters.{}.{key}", voter_name(number)), address.to_string().into());
        }
        self
    }

    /// Gives the process the `machine`, the `zone` and the `site` that `neighbour` has in the file, and none that it has not.
    #[must_use]
    pub fn with_place_like(mut self, name: &str, neighbour: Option<&str>) -> Self {
        for key in ["machine", "zone", "site"] {
            let theirs = neighbour.and_then(|neighbour| self.table_mut(neighbour)?.get(key).cloned());
            let Some(table) = self.table_mut(name) else { break };
            match theirs {
                Some(value) => table.insert(key.to_owned(), value),
                None => table.remove(key),
            };
        }
        self
    }

    fn table_mut(&mut self, name: &str) -> Option<&mut Table> {
        let path = table_of(name);
        path.split('.').try_fold(&mut self.keys, |table, key| table.get_mut(key)?.as_table_mut())
    }

    /// Gives the process the `data_dir` that `model` has, if any, with its own name in place of that one's.
    #[must_use]
    pub fn with_folder_like(mut self, name: &str, model: &str) -> Self {
        let theirs = self.table_mut(model).and_then(|table| table.get("data_dir")?.as_str());
        if let Some(folder) = theirs.map(|folder| folder.replace(model, name)) {
            self.insert(&format!("{}.data_dir", table_of(name)), folder.into());
        }
        self
    }

    /// Takes out the table of the process.
    #[must_use]
    pub fn without_node(mut self, name: &str) -> Self {
        for kind in ["nodes", "routers", "spares", "voters"] {
            if let Some(tables) = self.keys.get_mut(kind).and_then(Value::as_table_mut) {
                tables.retain(|key, _| key != name);
            }
        }
        self
    }

    /// Takes out a top-level key or table.
    #[must_use]
    pub fn without(mut self, key: &str) -> Self {
        self.keys.remove(key);
        self
    }

    /// An existing file. Writing it changes only the lines that have to change.
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        let text = crate::read(path)?;
        let keys = text.parse().map_err(|error| invalid(path, file::locate(&error, &text)))?;
        Ok(Self { keys, text: Some(text) })
    }

    /// Applies each override in turn.
    #[must_use]
    pub fn with(mut self, overrides: &[Override]) -> Self {
        for Override { key, value } in overrides {
            self.insert(key, value.clone());
        }
        self
    }

    /// What the draft would mean at `path`.
    pub fn check(&self, path: &Path) -> Result<Cluster, ConfigError> {
        let file = self.file().map_err(|mistake| invalid(path, mistake))?;
        resolve::cluster(&file, &absolute(path)?).map_err(|mistake| invalid(path, mistake))
    }

    /// Checks the draft, and only then replaces the file at `path`, in one step.
    pub fn write(&self, path: &Path) -> Result<Cluster, ConfigError> {
        let cluster = self.check(path)?;
        let text = self.text.as_ref().map_or_else(|| self.render(&cluster), |text| edit(text, &self.keys));
        durable::replace(path, text.as_bytes(), 0o666)
            .map_err(|error| ConfigError::Write { path: path.into(), error })?;
        Ok(cluster)
    }

    fn insert(&mut self, key: &str, value: Value) {
        fn descend(table: &mut Table, key: &str, value: Value) {
            let Some((first, rest)) = key.split_once('.') else {
                table.insert(key.to_owned(), value);
                return;
            };
            let place = table.entry(first).or_insert(Table::new().into());
            let mut inner = place.as_table_mut().map(std::mem::take).unwrap_or_default();
            descend(&mut inner, rest, value);
            *place = inner.into();
        }
        descend(&mut self.keys, key, value);
    }

    fn file(&self) -> Result<File, Mistake> {
        file::check_for_old_keys(&self.keys)?;
        self.keys.clone().try_into().map_err(|error| Mistake(error.to_string().trim().replace('\n', " ")))
    }

    fn render(&self, cluster: &Cluster) -> String {
        let defaults = File {
            frame_bytes: Some(Size(cluster.settings.frame_bytes.into())),
            log_bytes: Some(Size(cluster.tuning.log_bytes)),
            witness_bytes: Some(Size(cluster.tuning.witness_bytes)),
            min_copies: Some(cluster.settings.min_copies),
            ..File::default()
        };
        let defaults = Table::try_from(defaults).expect("every default can be written in TOML");
        let mut unwritten = self.keys.clone();
        let mut text = OPENING.to_owned();
        for section in SECTIONS {
            text += &format!("\n# ---- {} ----\n", section.heading);
            for &(key, comment) in section.keys {
                text.extend(comment.iter().map(|line| format!("\n#{line}")));
                text += &match (unwritten.remove(key), defaults.get(key)) {
                    (Some(value), _) => format!("\n{key} = {value}\n"),
                    (None, Some(default)) => format!("\n# {key} = {default}\n"),
                    (None, None) => format!("\n# {key} =\n"),
                };
            }
        }
        if let Some(testing) = unwritten.remove_entry("testing") {
            text += &format!("{TESTING}{}", Table::from_iter([testing]));
        }
        format!("{text}{PROCESSES}{unwritten}")
    }
}
