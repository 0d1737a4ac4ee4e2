//! `SAVEPOINT`, `RELEASE` and `ROLLBACK TO`.
//!
//! A savepoint is a copy of the transaction, and rolling back to it is as if the client had been idle since. Under
//! `SERIALIZABLE`, the reads after the savepoint are still checked at the commit.
//!
//! Invariant: nothing that others do makes `ROLLBACK TO` or `RELEASE` fail. Drivers ignore their errors, and the program
//! would not learn that its transaction is lost.

use deltaflow_model::{Code, Error, Result};

use super::state::{Block, Savepoint, SqlSession, check_name};
use super::transaction::Transaction;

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
        let bytes = self.transaction.copy_bytes(self.savepoints.last().map(|it| &it.transaction));
        let _room = (self.gateway.keep(&self.caller, bytes)?, self.gateway.charge_statement(&self.caller, bytes)?);
        let number = self.savepoints_made;
        let transaction = self.transaction.clone();
        self.savepoints.push(Savepoint { name, number, transaction, _room, settings, settings_on_commit });
        self.savepoints_made += 1;
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) -> Result<()> {
        self.savepoints.truncate(self.position_of(name)?);
        Ok(())
    }

    pub(super) fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let position = self.position_of(name)?;
        self.savepoints.truncate(position + 1);
        let Savepoint { transaction, settings, settings_on_commit, .. } = &self.savepoints[position];
        self.transaction.roll_back_to(transaction.clone(), settings.is_serializable());
        self.settings.go_back_to(settings);
        self.settings_on_commit = settings_on_commit.clone();
        self.block = Block::Open;
        Ok(())
    }

    /// Adds a copy of the transaction for each further savepoint that a second run has reached. Those take the place of the
    /// first run's, whose rows would otherwise stay in memory.
    pub(super) fn copy_for_savepoints(&self, copies: &mut Vec<Transaction>) {
        let is_reached = |savepoint: &&Savepoint| savepoint.transaction.steps.len() == self.transaction.steps.len();
        let reached = self.savepoints[copies.len()..].iter().take_while(is_reached);
        copies.extend(reached.map(|_| self.transaction.clone()));
    }

    /// How many savepoints the session had made before the latest that is still open.
    pub(crate) fn last_savepoint(&self) -> Option<u64> {
        self.savepoints.last().map(|savepoint| savepoint.number)
    }

    fn position_of(&self, name: &str) -> Result<usize> {
        let missing = || Error::new(Code::UndefinedObject, format!("savepoint \"{name}\" does not exist"));
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(missing)
    }
}
