//! Which columns a kind of file has, and how its header may spell them.

/// The columns that a reader uses. A file may have others, in any order.
#[derive(Debug)]
pub(crate) struct Columns {
    /// The header needs exactly one name of each group. All of these columns hold numbers.
    pub required: &'static [&'static [&'static str]],
    /// Optional columns whose absence changes what a row does, so that a misspelling of one stops the command.
    pub weighty: &'static [&'static str],
    /// The other optional columns.
    pub optional: &'static [&'static str],
}

/// A column that no reader uses, and that the operator has not named.
#[derive(Clone, Debug)]
pub(super) struct UnusedColumn {
    pub place: usize,
    pub has_name: bool,
    /// What a message calls it.
    pub shown: String,
    /// What names it on a command line.
    pub option: String,
    /// Whether it may have something to say about a row.
    pub is_doubtful: bool,
}

/// A line, read as a header.
#[derive(Clone, Debug, Default)]
pub(super) struct Header {
    /// As the file spells them.
    names: Vec<String>,
    /// Where each known column is.
    places: Vec<(&'static str, usize)>,
    required: &'static [&'static [&'static str]],
    required_places: Vec<usize>,
}

impl Header {
    pub fn new<'a>(fields: impl Iterator<Item = &'a [u8]>, columns: &Columns) -> Self {
        let names: Vec<_> = fields.map(|name| String::from_utf8_lossy(name).trim().to_owned()).collect();
        let all = columns.required.iter().chain([&columns.weighty, &columns.optional]).copied().flatten();
        let known = |name| all.clone().copied().find(|known| letters(known) == letters(name));
        let places =
            Vec::from_iter(names.iter().zip(0..).filter_map(|(name, place)| Some((known(name)?, place))));
        let required = columns.required;
        let is_required = |column| required.iter().any(|group| group.contains(column));
        let required_places =
            places.iter().filter(|(column, _)| is_required(column)).map(|&(_, place)| place).collect();
        Self { names, places, required, required_places }
    }

    pub fn width(&self) -> usize {
        self.names.len()
    }

    /// The width without the nameless columns at the end, which a spreadsheet may add.
    pub fn named_width(&self) -> usize {
        self.names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1)
    }

    pub fn place_of(&self, column: &str) -> Option<usize> {
        self.places.iter().find(|(known, _)| *known == column).map(|&(_, place)| place)
    }

    pub fn column_at(&self, place: usize) -> Option<&'static str> {
        self.places.iter().find(|&&(_, known)| known == place).map(|&(column, _)| column)
    }

    /// A column whose name no message can repeat goes by its number too, counted from 1.
    pub fn unused_but(&self, ignored: &[String]) -> anyhow::Result<Vec<UnusedColumn>> {
        // Not by their letters alone, or naming `#` would pass `+/-` too.
        let spelling = |name: &str| name.replace(['_', ' '], "").to_lowercase();
        let is_ignored =
            |name: &str| !name.is_empty() && ignored.iter().any(|it| spelling(it) == spelling(name));
        if let Some((used, _)) = self.places.iter().find(|&&(_, place)| is_ignored(&self.names[place])) {
            anyhow::bail!("the column `{used}` is used, so it cannot be ignored");
        }
        let places = (0..self.named_width()).filter(|&place| self.column_at(place).is_none());
        let unused = places.filter_map(|place| {
            let (name, number) = (&self.names[place], (place + 1).to_string());
            let handle = if can_be_repeated(name) { name } else { &number };
            (!is_ignored(name) && !is_ignored(handle)).then(|| UnusedColumn {
                place,
                has_name: !name.is_empty(),
                shown: if name.is_empty() { format!("number {number}") } else { quoted(name) },
                option: format!("--ignore-column={}", shlex::try_quote(handle).expect("it has no NUL")),
                // The only row may have run into the header.
                is_doubtful: looks_like_a_number(name.as_bytes()),
            })
        });
        Ok(unused.collect())
    }

    /// Where the columns are in which every row has a number.
    pub fn required_places(&self) -> &[usize] {
        &self.required_places
    }

    /// Whether these `names` have the required columns too. The first may have run into a value before it.
    pub fn is_rivalled_by<'a>(&self, names: impl Iterator<Item = &'a [u8]>) -> bool {
        let names = Vec::from_iter(names.map(|name| letters(&String::from_utf8_lossy(name))));
        let is_named = |column: &&str| names[0].ends_with(column) || names.iter().any(|name| name == column);
        self.required.iter().all(|group| group.iter().any(is_named))
    }

    pub fn known_places(&self) -> impl ExactSizeIterator<Item = usize> {
        self.places.iter().map(|&(_, place)| place)
    }

    fn others(&self) -> impl Iterator<Item = &str> {
        let is_other = |&(name, place): &(&String, _)| {
            !name.is_empty() && self.known_places().all(|known| known != place)
        };
        self.names.iter().zip(0..).filter(is_other).map(|(name, _)| name.as_str())
    }

    /// What keeps it from being the header of such a file.
    pub fn fault(&self, columns: &Columns) -> Option<String> {
        if let Some((twice, _)) =
            self.places.iter().find(|&&(name, place)| self.place_of(name) != Some(place))
        {
            return Some(format!("has the column `{twice}` twice; remove one"));
        }
        let lookalike = |column: &str| self.others().find(|name| resembles(name, column));
        for group in columns.required {
            let wanted = group.join("` or `");
            match group.iter().filter(|column| self.place_of(column).is_some()).count() {
                1 => {}
                0 => {
                    let near = group.iter().find_map(|column| lookalike(column));
                    let advice = near
                        .map_or(String::new(), |name| format!("; if {} is that, rename it", quoted(name)));
                    return Some(format!("has no column `{wanted}`{advice}"));
                }
                _ => return Some(format!("may have the column `{wanted}`, but not both; remove one")),
            }
        }
        let mut absent = columns.weighty.iter().filter(|column| self.place_of(column).is_none());
        let (column, name) = absent.find_map(|column| Some((column, lookalike(column)?)))?;
        Some(format!(
            "has a column {}, which looks like `{column}`; rename it if it is that, and otherwise remove it",
            quoted(name)
        ))
    }
}

/// A line that is taken for the header may have run into the rows, so no message repeats more digits than `address2` has.
fn can_be_repeated(name: &str) -> bool {
    let is_garbled = name.contains(|it: char| it.is_control() || it == char::REPLACEMENT_CHARACTER);
    let most_digits = if name.starts_with(char::is_alphabetic) { 2 } else { 0 };
    !name.is_empty() && !is_garbled && name.matches(char::is_numeric).count() <= most_digits
}

fn quoted(name: &str) -> String {
    let shown = if can_be_repeated(name) { name.into() } else { name.replace(char::is_numeric, "#") };
    format!("`{}`", shown.escape_debug())
}

/// Whether `field` is a number in some spelling, such as `12.50`, `1'250` or `7.4E+22`, and so no column's name.
pub(super) fn looks_like_a_number(field: &[u8]) -> bool {
    let is_part = |it: char| matches!(it, '0'..='9' | '+'..='.' | 'E' | '\'') || it.is_whitespace();
    field.iter().any(u8::is_ascii_digit)
        && (field.iter().all(u8::is_ascii_digit)
            || str::from_utf8(field).is_ok_and(|it| it.chars().all(is_part)))
}

/// `Life cycle`, `life-cycle` and `LifeCycle` are one name.
fn letters(name: &str) -> String {
    name.chars().filter(|it| it.is_alphanumeric()).flat_map(char::to_lowercase).collect()
}

/// Whether `name` is `column` with a slip, cut short, or with more words, such as `curency`, `curr` or `currency_code`.
fn resembles(name: &str, column: &str) -> bool {
    let (name, column) = (letters(name), letters(column));
    let slips = if column.len() > 5 { 2 } else { 1 };
    let has_more_words = name.contains(&column) && !name.contains("holder");
    has_more_words
        || name.len() >= 3 && column.starts_with(&name)
        || (name == "ccy" && column == "currency")
        || strsim::damerau_levenshtein(&name, &column) <= slips
}
