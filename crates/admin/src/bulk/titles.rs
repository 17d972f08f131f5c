//! Telling a title above the header from a row of another file.
//!
//! A row can be written in more ways than any reader knows, but it always has digits. So a line passes for a title only if it has none
//! but those of dates, and of times beside them. A time alone could be an account and an amount.

use std::sync::LazyLock;

use regex::Regex;

const DAY: &str = "(0?[1-9]|[12][0-9]|3[01])";
const MONTH: &str = "(0?[1-9]|1[0-2])";
const YEAR: &str = "20[0-9]{2}";
const MONTHS_NAME: &str = "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|\
                           nov(ember)?|dec(ember)?)\\.?";
const TIME: &str =
    r"([01]?[0-9]|2[0-3]):[0-5][0-9](:[0-5][0-9](\.[0-9]{1,9})?)?( ?[ap]m)?(z| ?[+-][01][0-9]:?[0-5][0-9])?";

static DATES: LazyLock<Regex> = LazyLock::new(|| {
    let (ordinal, any_year) = (format!(r"{DAY}(st|nd|rd|th|\.)?"), "(20)?[0-9]{2}");
    let forms = [
        format!("{YEAR}[-/.]{MONTH}[-/.]{DAY}(T{TIME})?"),
        format!("{YEAR}(0[1-9]|1[0-2])(0[1-9]|[12][0-9]|3[01])"),
        format!("({DAY}[-/.]{MONTH}|{MONTH}[-/.]{DAY})[-/.]{any_year}"),
        format!("{DAY}-{MONTHS_NAME}-{any_year}"),
        format!("({ordinal} {MONTHS_NAME}|{MONTHS_NAME}( {ordinal})?),? {YEAR}"),
    ];
    words_like(&forms.join("|"))
});
static TIMES: LazyLock<Regex> = LazyLock::new(|| words_like(TIME));

fn words_like(pattern: &str) -> Regex {
    Regex::new(&format!(r"(?i-u)\b({pattern})\b")).expect("the pattern is valid")
}

/// Whether `line` can be no row, in whatever format.
pub(super) fn is_plain_title(line: &[u8]) -> bool {
    // The date in a file's name, such as `clearing_2027-01-10.csv`, is a word of its own.
    let line = String::from_utf8_lossy(line).replace('_', " ");
    let is_dated = DATES.is_match(&line);
    let rest = DATES.replace_all(&line, " ");
    let rest = if is_dated { TIMES.replace_all(&rest, " ") } else { rest };
    !rest.contains(char::is_numeric)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_title_may_have_a_date_and_a_time() {
        for title in [
            "Clearing file",
            "sep=;",
            "Monday, January 10, 2027",
            "\"Clearing of 10 January 2027\",,,",
            "Exported 2027-01-10 12:30:00 UTC",
            "2027-01-10T12:30:00.250+01:00",
            "\u{feff}10.01.2027",
            "From 1/9/27 to 1/10/27, at 3:15 PM",
            "10-Jan-27",
            "Jan 2027",
            "Sept. 3rd, 2027",
            "clearing_20270110.csv",
        ] {
            assert!(is_plain_title(title.as_bytes()), "{title}");
        }
    }

    #[test]
    fn a_row_is_no_title_in_any_format() {
        for row in [
            "7 100",
            "Ada 7 1.00",
            "7 Maria 2000",
            "7:10",
            "2027-01-10;7;100",
            "10 January 2027 7 12:30",
            "=\"7\";=\"100\"",
            "{\"account\":1,\"amount\":4600}",
            "<row account='1' amount='4600'/>",
            "0000000001000000004600978",
            "purchase:1:4600:978",
            "\u{667} \u{661}\u{660}\u{660}",
        ] {
            assert!(!is_plain_title(row.as_bytes()), "{row}");
        }
    }
}
