//! Binds `$1`, `$2` and so on, and infers their types while a statement is described.
//!
//! Invariant: a parameter has the type of its first use, in PostgreSQL's order of clauses. If two uses ask for different
//! types at once, as two columns of one `INSERT` may, neither is preferred, since it could cut the other's value.

use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::{Expr, Function, meter};
use sqlparser::ast;

use super::operand::BoundOperand;
use super::{Binder, QueryParameters};
use crate::errors::{syntax, too_deep};

/// The Postgres protocol counts parameters in 16 bits.
const MAX_PARAMETERS: usize = 65_535;

impl Binder<'_> {
    pub(super) fn parameter(&mut self, name: &str) -> Result<BoundOperand> {
        let number = name.strip_prefix('$').and_then(|digits| digits.parse::<usize>().ok());
        let number = number.ok_or_else(|| syntax(format!("syntax error at or near \"{name}\"")))?;
        let missing = || Error::new(Code::UndefinedParameter, format!("there is no parameter {name}"));
        let index = number.checked_sub(1).filter(|&index| index < MAX_PARAMETERS).ok_or_else(missing)?;
        match &mut self.parameters {
            QueryParameters::Given(values) => {
                let (value, ty) = values.get(index).ok_or_else(missing)?;
                let literal = Expr::Literal(value.clone(), *ty);
                if meter::spend(literal.literal_bytes()) { Ok(literal.into()) } else { Err(too_deep()) }
            }
            QueryParameters::Arguments(arguments) => {
                let argument = arguments.get(index).ok_or_else(missing)?.clone();
                self.copy(&argument.into())
            }
            QueryParameters::Open(types) => {
                self.used_parameters.insert(index);
                types.resize(types.len().max(number), None);
                Ok(types[index].map_or(BoundOperand::Parameter(index), |ty| Expr::null(ty).into()))
            }
        }
    }

    /// Gives the parameter at `index`, which had no type where it was met, the type `wanted`. Returns the type that it has.
    pub(super) fn infer_parameter(&mut self, index: usize, wanted: Type) -> Result<Type> {
        use Type::{Int2, Int4, Int8, Oid, Text, Varchar};
        let QueryParameters::Open(types) = &mut self.parameters else { unreachable!("given values have types") };
        match [*types[index].get_or_insert(wanted), wanted] {
            [ty, _] if ty == wanted => Ok(ty),
            // A text that both of these types can read has the same value in each.
            [ty @ (Text | Varchar(_)), Text | Varchar(_)]
            | [ty @ (Int2 | Int4 | Int8 | Oid), Int2 | Int4 | Int8 | Oid] => Ok(ty),
            [ty, _] => {
                let message = format!("inconsistent types deduced for parameter ${}", index + 1);
                Err(Error::new(Code::AmbiguousParameter, message)
                    .with_detail(format!("It is used both as {ty} and as {wanted}."))
                    .with_hint("Cast its first use, or give each use a parameter of its own."))
            }
        }
    }

    /// Binds a value again, for a construct that uses it twice. If it is a parameter, the first use may have typed it.
    pub(super) fn used_again(&self, value: BoundOperand) -> BoundOperand {
        match (&value, &self.parameters) {
            (&BoundOperand::Parameter(index), QueryParameters::Open(types)) if let Some(ty) = types[index] => {
                Expr::null(ty).into()
            }
            _ => value,
        }
    }

    /// Binds an item of a select list. A bare parameter stays without a type, since `WHERE`, `UNION` or `INSERT` may give it one.
    pub(super) fn output(&mut self, item: &ast::Expr) -> Result<Expr> {
        match self.operand(item)? {
            BoundOperand::Parameter(index) => {
                self.bare_parameters.push(index);
                Ok(Expr::parameter(index + 1, Type::Text))
            }
            value => self.settle(value),
        }
    }

    /// The parameter that an [output](Self::output) consists of, if it was left without a type.
    pub(super) fn bare_parameter(&self, output: &Expr) -> Option<BoundOperand> {
        let Expr::Call(Function::Parameter, number, _) = output else { return None };
        let number = number[0].as_word().filter(|_| self.is_only_described())?;
        Some(BoundOperand::Parameter(number as usize - 1))
    }

    /// If `output` is a bare parameter that another use has typed since, gives it that type.
    pub(super) fn follow_other_uses(&mut self, output: &mut Expr) {
        if let Some(BoundOperand::Parameter(index)) = self.bare_parameter(output)
            && let BoundOperand::Typed(typed) = self.used_again(BoundOperand::Parameter(index))
        {
            self.bare_parameters.retain(|&bare| bare != index);
            *output = typed;
        }
    }

    /// Makes texts of the bare parameters, other than the `earlier` ones of enclosing queries.
    pub(super) fn settle_bare_parameters(&mut self, earlier: usize) -> Result<()> {
        let bare = self.bare_parameters.split_off(earlier);
        bare.into_iter().try_for_each(|index| self.infer_parameter(index, Type::Text).map(drop))
    }

    /// Whether the statement is only being described. Its parameters are then nulls, whatever values they will have.
    pub(super) fn is_only_described(&self) -> bool {
        matches!(self.parameters, QueryParameters::Open(_))
    }

    /// The `constant` that an argument has come to, for a place that refuses a null. While the statement is only described,
    /// a null may be a parameter, so `stand_in` takes its place.
    pub(super) fn or_stand_in<T>(&self, constant: Option<T>, stand_in: T) -> Option<T> {
        constant.or(self.is_only_described().then_some(stand_in))
    }

    /// The types of the parameters of the statement that has been described. Fails if one has no type and no use.
    pub(crate) fn parameter_types(&self) -> Result<Vec<Type>> {
        let QueryParameters::Open(types) = &self.parameters else { unreachable!("given values have types") };
        let unknown = |number| {
            Error::new(Code::IndeterminateType, format!("could not determine data type of parameter ${number}"))
                .with_hint("Check that the statement uses it. Within quotes, a placeholder is only text.")
        };
        let if_used = |index| self.used_parameters.contains(&index).then_some(Type::Text);
        types.iter().enumerate().map(|(index, ty)| ty.or(if_used(index)).ok_or_else(|| unknown(index + 1))).collect()
    }
}
