//! Binds `TRY_CAST` and `pg_input_is_valid`, with which one bad value does not fail a whole view.
//!
//! Invariant: only the conversion's own failure is forgiven. An error in its operand is still an error.

use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::postgres::unconstrained;
use deltaflow_scalar::{Coercion, Expr};
use sqlparser::ast;

use super::Binder;
use super::operand::BoundOperand;
use super::system::Registry;
use crate::errors::unsupported;
use crate::parse::phrase;

impl Binder<'_> {
    /// A cast that is null where it would fail.
    pub(super) fn try_cast(&mut self, value: &ast::Expr, to: &ast::DataType) -> Result<Expr> {
        self.convertible_type(to)?;
        let value = BoundOperand::from(self.expr(value)?);
        let converted = self.copy(&value)?;
        let cast = self.cast_to(converted, to)?.or_null();
        self.unless_null(value, cast)
    }

    /// Whether a text could be stored in a column of a type, which is named by a constant.
    pub(super) fn input_is_valid(&mut self, text: &ast::Expr, type_name: &ast::Expr) -> Result<Expr> {
        let name = self.folded(type_name, Type::Text)?;
        let name = self
            .or_stand_in(name.as_text(), "text")
            .ok_or_else(|| unsupported("pg_input_is_valid with a type that is not a constant"))?;
        let invalid = || Error::new(Code::Syntax, format!("invalid type name \"{name}\""));
        let ty = self.convertible_type(&phrase(name, |parser| parser.parse_data_type()).ok_or_else(invalid)?)?;
        let text = self.operand(text)?;
        let text = BoundOperand::from(self.coerce(text, Type::Text, Coercion::Implicit)?);
        // An explicit cast would cut a text that is too long, where storing it fails.
        let converted = self.copy(&text)?;
        let parsed = self.coerce(converted, unconstrained(ty), Coercion::Explicit)?;
        let is_valid = !parsed.cast(ty, Coercion::Assignment)?.or_null().test_null();
        self.unless_null(text, is_valid)
    }

    fn convertible_type(&mut self, name: &ast::DataType) -> Result<Type> {
        let ty = Registry::named(name).is_none().then(|| self.type_named(name)).transpose()?;
        ty.filter(|ty| !ty.element().unwrap_or(*ty).is_of_catalog())
            .ok_or_else(|| unsupported("trying a cast to a type of the system catalog"))
    }

    /// The `result`, or null if `value` is. This is where an error in `value` is raised.
    fn unless_null(&mut self, value: BoundOperand, result: Expr) -> Result<Expr> {
        let if_null = (self.settle(value)?.test_null(), Expr::null(result.ty()));
        Ok(Expr::Case(vec![if_null], Box::new(result)))
    }
}
