//! One web page, with no scripts and nothing to fetch, that tells what happened in each run.

mod chart;

use std::fmt::{self, Display, Formatter};

use self::chart::Chart;
use crate::chaos::{Scenario, Verdict};

pub(crate) fn page(verdicts: &[Verdict]) -> String {
    let failed = verdicts.iter().filter(|verdict| verdict.failure.is_some()).count();
    let sections: String = verdicts.iter().map(|verdict| Section(verdict).to_string()).collect();
    format!(
        "<!doctype html>\n<html lang=en><meta charset=utf-8><title>Clockwork chaos</title>\n<style>{}</style>\n\
         <h1>Clockwork chaos</h1><p>{} passed, {failed} failed.</p>\n{sections}</html>\n",
        include_str!("style.css"),
        verdicts.len() - failed,
    )
}

fn escape(text: impl Display) -> String {
    text.to_string().replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

struct Section<'a>(&'a Verdict);

impl Display for Section<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Verdict { scenario, seed, setup, failure, check, second_opinion, timeline, .. } = self.0;
        let word = if failure.is_some() { "failed" } else { "passed" };
        writeln!(
            f,
            "<section><h2>{scenario} <span class={word}>{word}</span> <small>{setup}, seed {seed}</small></h2>"
        )?;
        writeln!(f, "<p>{}</p>", escape(Scenario::find(scenario).map_or("", |scenario| scenario.about)))?;
        if let Some(failure) = failure {
            writeln!(
                f,
                "<pre>{}\n\nReplay with: {}</pre>",
                escape(&failure.reason),
                escape(&failure.replay)
            )?;
        } else if let Some(check) = check {
            let opinion = second_opinion.as_ref().map(escape).unwrap_or_default();
            writeln!(f, "<p class=quiet>{} {opinion}</p>", escape(check))?;
        }
        writeln!(f, "{}<ol>", Chart::new(timeline))?;
        for step in &timeline.steps {
            let class = if step.is_fault { "fault" } else { "quiet" };
            writeln!(f, "<li class={class}>{:.2} s: {}", step.at.as_secs_f64(), escape(&step.what))?;
        }
        writeln!(f, "</ol></section>")
    }
}
