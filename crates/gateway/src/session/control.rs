//! The statements that act on the session itself: `BEGIN`, `COMMIT`, `SET` and the like.
//!
//! As in PostgreSQL, a setting is part of the transaction: a rollback undoes it, and a commit undoes `SET LOCAL`.

use deltaflow_model::{Code, Error, Result};
use deltaflow_sql::{Control, Settings};

use super::state::{Block, SqlNotice, SqlSession, StatementOutcome};
use crate::operations::ClientProtocol;
use crate::read::Answer;

impl SqlSession {
    pub(super) async fn control(&mut self, control: Control) -> Result<StatementOutcome> {
        let was_serializable = self.settings.is_serializable();
        let tag = match control {
            Control::Set { name, value, local } => {
                self.set(&name, value.as_deref())?;
                if !local {
                    self.settings_on_commit.set(&name, value.as_deref())?;
                }
                "SET"
            }
            Control::SetModes(modes) => self.set_all(modes).await.map(|()| "SET")?,
            Control::Unlisten => "UNLISTEN",
            Control::Cursor(command) => return Ok(StatementOutcome::Cursor(command)),
            Control::Show(name) => {
                return Ok(StatementOutcome::Rows(Answer::text(
                    self.time(),
                    Settings::heading(&name),
                    self.settings.get(&name)?,
                )));
            }
            Control::Deallocate(name) => {
                let tag = if name.is_some() { "DEALLOCATE" } else { "DEALLOCATE ALL" };
                return Ok(StatementOutcome::Deallocate { name, tag });
            }
            Control::Discard => {
                self.set("all", None)?;
                self.settings_on_commit.set("all", None)?;
                return Ok(StatementOutcome::Deallocate { name: None, tag: "DISCARD ALL" });
            }
            Control::Begin(modes) => {
                modes.iter().try_for_each(|(name, value)| self.settings.set(name, Some(value)))?;
                self.block = Block::Open;
                "BEGIN"
            }
            Control::Savepoint(name) => self.save(name).map(|()| "SAVEPOINT")?,
            Control::Release(name) => self.release(&name).map(|()| "RELEASE")?,
            Control::RollbackTo(name) => {
                return self.roll_back_to(&name).map(|()| StatementOutcome::Done("ROLLBACK".into()));
            }
            Control::Commit if self.block != Block::Failed => {
                self.block = Block::Outside;
                self.savepoints = Vec::new();
                self.finish().await.map(|()| "COMMIT")?
            }
            Control::Commit | Control::Rollback => {
                let has_set = self.settings_on_commit != self.settings_on_rollback;
                let is_idle = self.block == Block::Outside && self.transaction.is_empty() && !has_set;
                if is_idle && self.activity.protocol == ClientProtocol::Http {
                    self.notices.push(SqlNotice {
                        message: "there is no transaction in progress, so nothing was rolled back".into(),
                        hint: "Put BEGIN and ROLLBACK in one script: a transaction can't span requests.",
                    });
                }
                self.block = Block::Outside;
                self.savepoints = Vec::new();
                self.fail();
                "ROLLBACK"
            }
        };
        if self.transaction.has_read && self.settings.is_serializable() != was_serializable {
            return Err(Error::new(Code::NotSupported, "the isolation level must be set before any query"));
        }
        Ok(StatementOutcome::Done(tag.into()))
    }

    fn set(&mut self, name: &str, value: Option<&str>) -> Result<()> {
        // A request that has read keeps its modes, as a block does.
        if self.block == Block::Outside && !(self.is_implicit_block && self.transaction.has_read) {
            self.settings.set(name, value)
        } else {
            self.settings.set_in_block(name, value)
        }
    }

    /// Carries out several changes to settings, in order.
    pub(super) async fn set_all(&mut self, changes: Vec<Control>) -> Result<()> {
        for change in changes {
            Box::pin(self.control(change)).await?;
        }
        Ok(())
    }

    /// Makes `settings` the session's settings at the end of a transaction.
    pub(super) fn settle(&mut self, settings: Settings) {
        self.settings.go_back_to(&settings);
        self.settings_on_commit = settings.clone();
        self.settings_on_rollback = settings;
    }
}
