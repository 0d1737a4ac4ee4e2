//! The settings of continuous backup, which `serve` and a cluster share.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Result, ensure};
use jiff::{Span, SpanRelativeTo};
use serde::{Deserialize, Serialize};

const USUAL_KEEP: Duration = Duration::from_hours(7 * 24);
/// Shipments are a fifth of a second apart, and each takes a while to write.
const LEAST_MAX_LAG: Duration = Duration::from_millis(500);

/// Whether and where the log is backed up continuously. In a file, these are the keys of the table `[backup]`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
#[group(skip)]
pub struct BackupConfig {
    /// Ships the log several times a second to a folder or to s3://BUCKET/PREFIX, from where any moment can be restored.
    #[arg(long = "backup-to", value_name = "PLACE")]
    pub to: Option<String>,
    /// For how long that place keeps every moment, such as 36h [default: 7d].
    #[arg(long = "backup-keep", value_name = "SPAN", requires = "to")]
    pub keep: Option<WrittenSpan>,
    /// Has input wait while that place trails the log by more than this, such as 1s [default: input never waits].
    #[arg(long = "backup-max-lag", value_name = "SPAN", requires = "to")]
    pub max_lag: Option<WrittenSpan>,
}

/// A span of time, with the text that it was read from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct WrittenSpan(String, Duration);

impl BackupConfig {
    /// Whether there is no continuous backup.
    pub fn is_off(&self) -> bool {
        *self == Self::default()
    }

    /// For how long every moment is kept.
    pub fn keep(&self) -> Duration {
        self.keep.as_ref().map_or(USUAL_KEEP, |span| span.1)
    }

    /// The lag at which input waits, if it ever does.
    pub fn max_lag(&self) -> Option<Duration> {
        self.max_lag.as_ref().map(|span| span.1)
    }

    /// Fails unless these settings suit an engine that first starts from the backup `restore`, if from any.
    pub fn check(&self, restore: Option<&str>) -> Result<()> {
        ensure!(self.to.is_some() || self.is_off(), "a continuous backup needs a place to go `to`");
        ensure!(self.max_lag().is_none_or(|lag| lag >= LEAST_MAX_LAG), "the backup's `max-lag` must be at least 500ms");
        let Some((to, restore)) = self.to.as_deref().zip(restore) else { return Ok(()) };
        let to = absolute_place(to)?;
        let rest = absolute_place(restore)?.strip_prefix(&to).map(|rest| rest.trim_start_matches('/').to_owned());
        ensure!(
            !rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('@')),
            "{to} is the place that is being restored\nhint: give the new engine's continuous backup a place of its own."
        );
        Ok(())
    }

    /// The same, with a folder as an absolute path, since nodes may be restarted from any working directory.
    pub fn absolute(&self) -> Result<Self> {
        Ok(Self { to: self.to.as_deref().map(absolute_place).transpose()?, ..self.clone() })
    }
}

/// A bucket's URL or a folder's absolute path, without a slash at its end.
pub(crate) fn absolute_place(place: &str) -> Result<String> {
    let place = if place.contains("://") { place.into() } else { std::path::absolute(place)?.display().to_string() };
    Ok(place.trim_end_matches('/').into())
}

impl FromStr for WrittenSpan {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let span = text.parse().and_then(|span: Span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
        let positive = span.ok().filter(|span| span.is_positive()).map(|span| Self(text.into(), span.unsigned_abs()));
        positive.ok_or_else(|| format!("{text:?} is not a span of time such as 500ms, 10m, 36h or 7d"))
    }
}

impl TryFrom<String> for WrittenSpan {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<WrittenSpan> for String {
    fn from(span: WrittenSpan) -> Self {
        span.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_that_cannot_work_are_refused() {
        let config = |text| toml::from_str::<BackupConfig>(text);
        let good = config("to = 's3://safe/a/'\nkeep = '2d'\nmax-lag = '1s'").unwrap();
        assert_eq!((good.keep(), good.max_lag()), (Duration::from_hours(48), Some(Duration::from_secs(1))));
        for (restore, is_allowed) in [("s3://safe/a", false), ("s3://safe/a/@5", false), ("s3://safe/ab", true)] {
            assert_eq!(good.check(Some(restore)).is_ok(), is_allowed, "{restore}");
        }
        for text in ["to = 'a'\nkeep = '7'", "to = 'a'\nkeep = '0s'", "to = 'a'\nmax-lag = '1ms'", "keep = '1d'"] {
            assert!(!config(text).is_ok_and(|config| config.check(None).is_ok()), "{text}");
        }
    }
}
