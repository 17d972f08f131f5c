//! Text as it is to be compared, after a spreadsheet or another export has respelled it. Every version must agree on this.

use super::rows::without_leading_zeros;

/// Its words in lower case, without punctuation or leading zeros. A date is put in the order of ISO 8601.
pub fn words_of(text: &[u8]) -> Vec<Vec<u8>> {
    let words =
        text.split(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
    let words: Vec<_> = words.collect();
    match date_in(&words, text.contains(&b'/')) {
        Some(date) => date.map(|number| number.to_string().into_bytes()).into(),
        None => words.into_iter().map(|word| without_leading_zeros(word).to_ascii_lowercase()).collect(),
    }
}

/// The year, month and day of a date that ends with its year. No two days in one spelling may come to the same, so
/// `5/1/2027` has only one reading, in which slashes put the month first.
fn date_in(words: &[&[u8]], has_slashes: bool) -> Option<[u32; 3]> {
    let number = |word: &[u8]| str::from_utf8(word).ok()?.parse::<u32>().ok();
    let &[first, second, year] = words else { return None };
    let (first, second) = (number(first).filter(|&it| it <= 31)?, number(second).filter(|&it| it <= 31)?);
    let year = match year.len() {
        2 => 2_000 + number(year)?,
        4 => number(year)?,
        _ => return None,
    };
    let is_month_first = second > 12 || (has_slashes && first <= 12);
    Some(if is_month_first { [year, first, second] } else { [year, second, first] })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_respelled_text_has_the_same_words() {
        for (one, other) in [
            ("CAFE, UPSTAIRS", "Cafe upstairs"),
            ("run 007", "Run-7"),
            ("2027-01-05", "1/5/2027"),
            ("2027-01-05", "01/05/27"),
            ("2027-01-05", "05.01.2027"),
            ("2027-01-25", "25/01/2027"),
        ] {
            assert_eq!(words_of(one.as_bytes()), words_of(other.as_bytes()), "{other}");
        }
    }

    #[test]
    fn no_two_days_have_the_same_words_in_any_one_spelling() {
        for spelling in ["20Y-M-D", "M/D/20Y", "D/M/20Y", "D.M.Y", "M-D-Y", "Y-M-D", "Y/M/D"] {
            let days = (10..33).flat_map(|year| (0..12 * 31).map(move |it| [year, 1 + it / 31, 1 + it % 31]));
            let texts: Vec<_> = days
                .map(|day| day.map(|number| format!("{number:02}")))
                .map(|[year, month, day]| {
                    spelling.replace('Y', &year).replace('M', &month).replace('D', &day)
                })
                .collect();
            let different: BTreeSet<_> = texts.iter().map(|text| words_of(text.as_bytes())).collect();
            assert_eq!(different.len(), texts.len(), "{spelling}");
        }
    }
}
