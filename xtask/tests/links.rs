//! Every relative link in the project's Markdown leads to a file that exists, and to a heading that the file has.

use std::fs;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

/// Folders that hold other projects' files or the results of a build.
const SKIPPED_FOLDERS: [&str; 4] = ["target", "node_modules", ".git", ".venv"];

#[test]
fn relative_links_and_anchors_resolve() {
    let mut broken = Vec::new();
    for page in markdown_files(root()) {
        for link in links(&fs::read_to_string(&page).unwrap()) {
            if !resolves(&page, &link) {
                broken.push(format!("{}: {link}", page.strip_prefix(root()).unwrap().display()));
            }
        }
    }
    assert!(broken.is_empty(), "these links lead nowhere:\n{}", broken.join("\n"));
}

#[test]
fn the_index_lists_every_page_of_the_manual() {
    let manual = root().join("docs");
    let index = manual.join("README.md");
    let listed = Vec::from_iter(links(&fs::read_to_string(&index).unwrap()).iter().map(|link| manual.join(link)));
    for page in markdown_files(&manual) {
        assert!(page == index || listed.contains(&page), "add {} to docs/README.md", page.display());
    }
}

#[test]
fn a_missing_file_or_heading_is_noticed() {
    let page = root().join("docs/README.md");
    assert!(resolves(&page, "#guides"));
    assert!(!resolves(&page, "#no-such-heading"));
    assert!(!resolves(&page, "no-such-page.md"));
    assert_eq!(anchor("What \"caught up\" means for `serve`"), "what-caught-up-means-for-serve");
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn markdown_files(folder: &Path) -> Vec<PathBuf> {
    WalkDir::new(folder)
        .into_iter()
        .filter_entry(|entry| entry.depth() == 0 || !SKIPPED_FOLDERS.iter().any(|name| entry.file_name() == *name))
        .map(|entry| entry.unwrap().into_path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "md"))
        .collect()
}

/// The parts of `markdown` that are outside fenced code blocks.
fn prose(markdown: &str) -> impl Iterator<Item = &str> {
    markdown.split("```").step_by(2)
}

/// The targets of the relative links in `markdown`.
fn links(markdown: &str) -> Vec<String> {
    prose(markdown)
        .flat_map(|text| text.split("](").skip(1))
        .filter_map(|rest| rest.split_once(')'))
        .map(|(target, _)| target.to_owned())
        .filter(|target| !target.contains("://"))
        .collect()
}

fn resolves(page: &Path, link: &str) -> bool {
    let (path, fragment) = link.split_once('#').unwrap_or((link, ""));
    let target = if path.is_empty() { page.to_owned() } else { page.with_file_name(path) };
    if fragment.is_empty() {
        return target.exists();
    }
    let markdown = fs::read_to_string(target).unwrap_or_default();
    let mut headings = prose(&markdown).flat_map(str::lines).filter(|line| line.starts_with('#'));
    headings.any(|heading| anchor(heading.trim_start_matches('#').trim()) == fragment)
}

/// The anchor that GitHub gives a heading: lower case, with hyphens for spaces and no other punctuation.
fn anchor(heading: &str) -> String {
    let hyphenated = heading.to_lowercase().replace(' ', "-");
    hyphenated.chars().filter(|&character| character.is_alphanumeric() || "-_".contains(character)).collect()
}
