//! Times as a story writes them.
//!
//! Its clock stands still between `at` commands, and each tick meanwhile is one millisecond later than the last. So
//! stamps are shown to the minute, and a story should not hang on less.

use std::sync::LazyLock;

use anyhow::Result;
use chrono::DateTime;
use deltaflow_model::CommitTime;
use regex::Regex;

const DAY: &str = "2027-01-01";

static SHORT: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"(?m)(^|[',])(\d\d:\d\d)($|[',])").unwrap());
static LONG: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(&format!(r"{DAY}[T ](\d\d:\d\d):\d\d(\.\d+)?(Z|\+00)?")).unwrap());

pub(crate) fn time_at(time_of_day: &str) -> Result<CommitTime> {
    let time = DateTime::parse_from_rfc3339(&format!("{DAY}T{time_of_day}:00Z"))?;
    Ok(CommitTime(time.timestamp_millis().try_into()?))
}

pub(crate) fn time_of_day(unix_ms: u64) -> String {
    let minutes = unix_ms / 60_000;
    format!("{:02}:{:02}", minutes / 60 % 24, minutes % 60)
}

pub(crate) fn lengthen(command: &str) -> String {
    // Twice, since two neighbours in a line of CSV share a comma.
    let once = |text: &str| SHORT.replace_all(text, format!("${{1}}{DAY} ${{2}}:00${{3}}")).into_owned();
    once(&once(command))
}

pub(crate) fn shorten(output: &str) -> String {
    LONG.replace_all(output, "$1").into_owned()
}
