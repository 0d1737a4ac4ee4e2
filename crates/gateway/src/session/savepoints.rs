//! `SAVEPOINT`, `RELEASE` and `ROLLBACK TO`.
//!
//! A savepoint is a count of the transaction's steps, and rolling back to it runs those steps again. As in a commit,
//! that is refused if a step would now give the client another result. Under `SERIALIZABLE` it is always refused, since
//! the reads after the savepoint would still have to be checked.

use deltaflow_model::{Code, Error, Result};

use super::state::{Block, Savepoint, SqlSession, check_name};

const MAX_SAVEPOINTS: usize = 1_000;

impl SqlSession {
    pub(super) fn save(&mut self, name: String) -> Result<()> {
        if self.block == Block::Outside {
            return Err(Error::new(Code::BadRequest, "SAVEPOINT can only be used in transaction blocks"));
        } else if self.savepoints.len() == MAX_SAVEPOINTS {
            let message = format!("a transaction may hold at most {MAX_SAVEPOINTS} savepoints");
            return Err(Error::new(Code::TooLarge, message).with_hint("RELEASE those that you are done with."));
        }
        check_name(&name)?;
        let settings = self.settings.clone();
        let settings_on_commit = self.settings_on_commit.clone();
        let steps = (!self.settings.is_serializable()).then_some(self.transaction.steps.len());
        self.savepoints.push(Savepoint { name, steps, settings, settings_on_commit });
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) -> Result<()> {
        self.savepoints.truncate(self.position_of(name)?);
        Ok(())
    }

    pub(super) async fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let position = self.position_of(name)?;
        let Savepoint { steps, settings, settings_on_commit, .. } = &self.savepoints[position];
        let Some(steps) = *steps else {
            return Err(Error::new(Code::NotSupported, "cannot roll back only a part of a serializable transaction")
                .with_hint("Send ROLLBACK, and begin again."));
        };
        self.settings = settings.clone();
        self.settings_on_commit = settings_on_commit.clone();
        self.savepoints.truncate(position + 1);
        self.transaction.steps.truncate(steps);
        self.run_again().await?;
        self.block = Block::Open;
        Ok(())
    }

    fn position_of(&self, name: &str) -> Result<usize> {
        let missing = || Error::new(Code::UndefinedObject, format!("savepoint \"{name}\" does not exist"));
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(missing)
    }
}
