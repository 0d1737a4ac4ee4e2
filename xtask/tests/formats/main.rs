//! Compares the types that are stored and sent with those of the last release, which `crates/wire/formats.txt` records.
//!
//! The program holds that record too, and by it keeps what is new out of the log until an upgrade is finalized.
//! `cargo xtask fixtures` writes it anew when a release is made.

mod source;

use std::collections::BTreeMap;
use std::path::Path;
use std::{env, fs};

use self::source::Definitions;

/// The types that are encoded with tags, and that another release may read. The types within them are found.
const TAGGED: [&str; 18] = [
    "TickEntry",
    "Segment",
    "Manifest",
    "Operator",
    "Expr",
    "ClusterLayout",
    "LedgerEntry",
    "Message",
    "RememberedLoad",
    "FeedMessage",
    "BlobRequest",
    "BlobResponse",
    "WitnessRequest",
    "WitnessStatus",
    "WorkerRequest",
    "WorkerResponse",
    "HealthRequest",
    "HealthResponse",
];
/// The types that are encoded by position, and that cannot be computed again. `Packed` is made of the last two.
const POSITIONAL: [&str; 6] =
    ["Share", "DedupState", "DetailedDedupState", "NotedDedupState", "PackedColumn", "BitRows"];
/// Begins the tag under which a positional type is recorded as a whole.
const WHOLE: &str = "positional/";

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const HEADING: &str = "\
# The fields and variants of the types that are stored and sent, each with the cluster version that introduced it.
# `cargo xtask fixtures` wrote this for release ";

const KEEP_THE_TAG: &str = "Data that the last release stored or sends has these, so put them back. To rename one in the \
    code, keep its old name with `#[serde(rename = \"…\")]`. To change its type, add another field or variant beside it";
const KEEP_THE_ORDER: &str = "These types are encoded by position, so the last release's data would be misread. Put them \
    back. To change them, add a second `Format` with new types, go on reading the first, and write the second only once \
    `TickStore::cluster_version` has reached the new release's";
const MAKE_IT_OPTIONAL: &str = "These new fields have no empty value, so data of the last release, which lacks them, could \
    not be read. Make each an `Option`";
const IF_UNRELEASED: &str = "If nobody can have data of that release yet, run `cargo xtask fixtures` instead.";

/// The cluster version and the type of each tag.
type Record = BTreeMap<String, (u32, String)>;

#[test]
fn the_last_release_and_this_one_can_read_each_others_data() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let file = root.join("crates/wire/formats.txt");
    let text = fs::read_to_string(&file).unwrap();
    let recorded = parse(&text);
    let definitions = Definitions::read(&root.join("crates"));
    let current = current_types(&definitions);
    let added = Vec::from_iter(current.iter().filter(|(tag, _)| !recorded.contains_key(*tag)));

    // A release that stores anything new must tell itself apart from the last by its cluster version.
    let version = cluster_version(root);
    let is_next_release = !text.is_empty() && !text.starts_with(&format!("{HEADING}{RELEASE}\n"));
    let is_raised = recorded.values().all(|&(since, _)| since < version);
    assert!(
        !is_next_release || added.is_empty() || is_raised,
        "The formats have grown since the last release. Raise CLUSTER_VERSION in crates/wire/src/release.rs to {}.",
        version + 1
    );
    if env::var_os("RECORD_FIXTURES").is_some() {
        let since = |tag| recorded.get(tag).map_or(version, |&(since, _)| since);
        let lines = String::from_iter(current.iter().map(|(tag, ty)| format!("{} {tag} {ty}\n", since(tag))));
        return fs::write(file, format!("{HEADING}{RELEASE}\n{lines}")).unwrap();
    }

    let changed = recorded.iter().filter(|(tag, (_, ty))| current.get(*tag) != Some(ty));
    let (positional, tagged): (Vec<_>, Vec<_>) = changed.partition(|(tag, _)| tag.starts_with(WHOLE));
    let describe = |(tag, (_, was)): (&String, &(u32, String))| match current.get(tag) {
        Some(ty) => format!("{tag} was {was}, and is now {ty}"),
        None => format!("{tag} is gone"),
    };
    expect_none(tagged.into_iter().map(describe), KEEP_THE_TAG);
    expect_none(positional.into_iter().map(describe), KEEP_THE_ORDER);

    let is_in_old_type = |field: &str| {
        let is_member = |owner, tag: &String| tag == owner || tag.rsplit_once('.').is_some_and(|(it, _)| it == owner);
        field.rsplit_once('.').is_some_and(|(owner, _)| recorded.keys().any(|tag| is_member(owner, tag)))
    };
    let required = added.into_iter().filter(|(tag, ty)| is_in_old_type(tag) && !definitions.has_empty_value(ty));
    expect_none(required.map(|(tag, ty)| format!("{tag} is a {ty}")), MAKE_IT_OPTIONAL);
}

/// The type of each tag in the source.
fn current_types(definitions: &Definitions) -> BTreeMap<String, String> {
    let tagged = definitions.reachable_from(&TAGGED).into_values().flat_map(|it| it.members.clone());
    let positional = definitions.reachable_from(&POSITIONAL).into_iter().map(|(name, definition)| {
        let member = |(tag, ty): &(String, String)| format!("{}:{ty}", tag.rsplit(['.', ':']).next().unwrap());
        (format!("{WHOLE}{name}"), Vec::from_iter(definition.members.iter().map(member)).join(";"))
    });
    tagged.chain(positional).collect()
}

fn parse(text: &str) -> Record {
    let entry = |line: &str| {
        let [version, tag, ty] = Vec::from_iter(line.split(' ')).try_into().ok()?;
        Some((tag.to_owned(), (version.parse().ok()?, ty.to_owned())))
    };
    text.lines().filter_map(entry).collect()
}

fn cluster_version(root: &Path) -> u32 {
    let source = fs::read_to_string(root.join("crates/wire/src/release.rs")).unwrap();
    let value =
        source.lines().find_map(|line| line.strip_prefix("pub const CLUSTER_VERSION: u32 = ")?.strip_suffix(';'));
    value.expect("release.rs defines CLUSTER_VERSION").parse().unwrap()
}

fn expect_none(offences: impl Iterator<Item = String>, advice: &str) {
    let offences = Vec::from_iter(offences);
    assert!(offences.is_empty(), "\n{}\n\n{advice}.\n{IF_UNRELEASED}\n", offences.join("\n"));
}
