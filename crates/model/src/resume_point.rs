//! The point from which a subscriber resumes.

use std::fmt;
use std::str::FromStr;

use crate::{Code, CommitTime, Error, Result};

/// A bare time such as `1798761600050`, or a *position* such as `1798761600050-5c1f0b7a9e44d213`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResumePoint {
    /// The last time that the subscriber was told is complete.
    pub time: CommitTime,
    /// A hash of what it was complete in: the log's history, and for a live query the bound query and its values.
    pub answer: Option<u64>,
}

impl fmt::Display for ResumePoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.time)?;
        self.answer.map_or(Ok(()), |answer| write!(f, "-{answer:016x}"))
    }
}

impl FromStr for ResumePoint {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (time, answer) = text.split_once('-').map_or((text, None), |(time, answer)| (time, Some(answer)));
        match (time.parse(), answer.map(|answer| u64::from_str_radix(answer, 16)).transpose()) {
            (Ok(time), Ok(answer)) => Ok(Self { time: CommitTime(time), answer }),
            _ => Err(Error::new(Code::BadRequest, "a subscription resumes after a position or a time in milliseconds")),
        }
    }
}
