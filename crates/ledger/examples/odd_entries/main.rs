//! Makes the corpus of odd entries in `testing/released-rules`, or prints what this program makes of one.
//!
//!     odd_entries make > entries
//!     odd_entries replay RULES < entries > results
//!
//! It is copied into a released commit and built there, so it uses only what every release has.

mod make;
mod replay;
mod sweeps;

use std::io::{Read, Write, stdin, stdout};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["make"] => stdout().write_all(&make::corpus())?,
        ["replay", rules] => {
            let (mut corpus, mut ledgers) =
                (Vec::new(), replay::Ledgers::new(types::RulesVersion(rules.parse()?)));
            stdin().read_to_end(&mut corpus)?;
            replay::entries(&corpus)
                .for_each(|(millis, commands)| println!("{}", ledgers.apply(millis, commands)));
        }
        _ => return Err("give `make`, or `replay RULES`".into()),
    }
    Ok(())
}
