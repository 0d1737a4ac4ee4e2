//! `SAVEPOINT`, `RELEASE` and `ROLLBACK TO`, with which drivers bracket a look-up that might fail.
//!
//! Invariant: a savepoint that is returned to is restored exactly. One that was set after the transaction's first change
//! can't be, since an error discards the changes, so returning to it is refused. So it is under `SERIALIZABLE`, where what
//! was read counts too.

use deltaflow_model::{Code, Error, Result};

use super::{Block, Session, Settings};

const MOST_SAVEPOINTS: usize = 1_000;

pub(super) struct Savepoint {
    name: String,
    can_return: bool,
    settings: Settings,
    settings_on_commit: Settings,
}

impl Session {
    pub(super) fn save(&mut self, name: String) -> Result<()> {
        if self.block == Block::Outside {
            return Err(Error::new(Code::BadRequest, "SAVEPOINT can only be used in transaction blocks"));
        } else if self.savepoints.len() == MOST_SAVEPOINTS {
            let message = format!("a transaction may hold at most {MOST_SAVEPOINTS} savepoints");
            return Err(Error::new(Code::TooLarge, message).with_hint("RELEASE those that you are done with."));
        }
        let (settings, settings_on_commit) = (self.settings.clone(), self.settings_on_commit.clone());
        let can_return = self.transaction.steps.is_empty() && !self.settings.is_serializable();
        self.savepoints.push(Savepoint { name, can_return, settings, settings_on_commit });
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) -> Result<()> {
        self.savepoints.truncate(self.position_of(name)?);
        Ok(())
    }

    pub(super) fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let position = self.position_of(name)?;
        let Savepoint { can_return, settings, settings_on_commit, .. } = &self.savepoints[position];
        if !can_return {
            return Err(Error::new(Code::NotSupported, "cannot roll back only a part of this transaction")
                .with_hint("Send ROLLBACK, and begin again."));
        }
        (self.settings, self.settings_on_commit) = (settings.clone(), settings_on_commit.clone());
        self.transaction.discard();
        self.savepoints.truncate(position + 1);
        self.block = Block::Open;
        Ok(())
    }

    fn position_of(&self, name: &str) -> Result<usize> {
        let missing = || Error::new(Code::UndefinedObject, format!("savepoint \"{name}\" does not exist"));
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(missing)
    }
}
