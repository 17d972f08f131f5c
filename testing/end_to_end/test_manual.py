"""The documents agree with each other."""

import re
import runpy
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("docs/*/*.md"), *ROOT.glob("testing/*/README.md"), ROOT / "journal/README.md"]


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)$", page.read_text())
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_leads_somewhere():
    broken = []
    for page in PAGES:
        for name, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {name}#{anchor}")
    assert broken == []


def test_the_index_of_bugs_is_what_their_files_say():
    folder = ROOT / "journal/bugs"
    assert (folder / "README.md").read_text() == runpy.run_path(str(folder / "index.py"))["index"]()


def test_the_readme_counts_the_known_issues_and_names_every_expected_failure():
    readme = (ROOT / "README.md").read_text()
    issues = readme.partition("## Known issues")[2]
    rows = re.findall(r"(?m)^\| (?!Kind|---)", issues)
    assert f"[{len(rows)} bugs are open]" in readme
    scripts = re.findall(r"(?m)^[^#\s]+", (ROOT / "testing/regressions/expected_to_fail.txt").read_text())
    scenarios = [it.stem for it in ROOT.glob("testing/sim/scenarios/*.txt") if "\nexpect-failure" in it.read_text()]
    assert set(re.findall(r"`(\w+/\w+\.py)`", issues)) == set(scripts)
    assert set(re.findall(r"scenario `([\w-]+)`", issues)) == set(scenarios)


def test_every_decision_and_run_is_in_the_journals_index():
    index = (ROOT / "journal/README.md").read_text()
    entries = [f"{it.parent.name}/{it.name}" for folder in ("decisions", "runs") for it in (ROOT / "journal" / folder).glob("*.md")]
    assert [it for it in entries if f"]({it}" not in index] == []
