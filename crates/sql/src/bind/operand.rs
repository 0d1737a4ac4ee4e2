//! Values whose type comes from where they are used: quoted literals, `NULL` and parameters.
//!
//! As in PostgreSQL, such a value takes the type of a parameter of the overload that suits a call, or the common type of
//! a construct such as `CASE`. Nothing else may choose a type for it from a neighbour's.
//!
//! Invariant: it is read without a length or a scale, so only a cast or an assignment can round it or cut it.

use deltaflow_model::{EnumType, Result, Type};
use deltaflow_scalar::drift::has_dates;
use deltaflow_scalar::{Coercion, Expr, Function, Signature, array, common_type, meter, work};
use sqlparser::ast;

use super::Binder;
use super::system::Registry;
use crate::algebra::{Variable, size};
use crate::errors::{too_deep, unsupported};
use deltaflow_scalar::postgres::unconstrained;

/// The maximum number of expression nodes that a statement may copy. Nested constructs that each use their operand
/// twice would otherwise fill memory.
const MAX_PARTS_COPIED: usize = 1_000_000;

/// A bound expression, or a value whose type is not known until it is used.
#[derive(Clone)]
pub(super) enum BoundOperand {
    Typed(Expr),
    Quoted(String),
    Null,
    /// A parameter without a type yet, by its index from 0.
    Parameter(usize),
    /// A catalog object such as `'hubs'::regclass`, or an array of them. It is its name where text is wanted, and otherwise its OID.
    Object(Registry, Expr),
}

impl BoundOperand {
    pub(super) fn ty(&self) -> Option<Type> {
        if let Self::Typed(expr) = self { Some(expr.ty()) } else { None }
    }
}

impl From<Expr> for BoundOperand {
    fn from(expr: Expr) -> Self {
        Self::Typed(expr)
    }
}

impl Binder<'_> {
    pub(super) fn literal(&mut self, value: &ast::Value) -> Result<BoundOperand> {
        use ast::Value::*;
        match value {
            Number(digits, _) => Expr::number(digits).map(BoundOperand::Typed),
            Boolean(value) => Ok(Expr::boolean(*value).into()),
            Null => Ok(BoundOperand::Null),
            SingleQuotedString(text) | EscapedStringLiteral(text) | UnicodeStringLiteral(text) => {
                Ok(BoundOperand::Quoted(text.clone()))
            }
            DollarQuotedString(quoted) => Ok(BoundOperand::Quoted(quoted.value.clone())),
            Placeholder(name) => self.parameter(name),
            other => Err(unsupported(format_args!("the literal {other}"))),
        }
    }

    pub(super) fn coerce(&mut self, operand: BoundOperand, ty: Type, coercion: Coercion) -> Result<Expr> {
        // A stored plan repeats the labels of an enum wherever it names the type.
        work::spend(ty.enum_type().map_or(0, EnumType::bytes));
        let typed = match operand {
            BoundOperand::Typed(expr) => expr,
            BoundOperand::Quoted(text) => self.times.literal(&text, unconstrained(ty))?,
            BoundOperand::Null => Expr::null(ty),
            BoundOperand::Object(registry, oid)
                if matches!(ty.element().unwrap_or(ty), Type::Text | Type::Varchar(_) | Type::Name) =>
            {
                self.name_of(registry, oid)?.cast(ty, Coercion::Explicit)?
            }
            BoundOperand::Object(_, oid) => oid,
            BoundOperand::Parameter(index) => Expr::null(self.infer_parameter(index, unconstrained(ty))?),
        };
        self.times.cast(typed, ty, coercion)
    }

    /// Gives an operand the type `text`, unless it has a type already.
    pub(super) fn settle(&mut self, operand: BoundOperand) -> Result<Expr> {
        match operand {
            BoundOperand::Typed(expr) => Ok(expr),
            untyped => self.coerce(untyped, Type::Text, Coercion::Implicit),
        }
    }

    /// Brings the branches of `construct`, such as `CASE`, to one type.
    pub(super) fn unify(&mut self, construct: &str, branches: Vec<BoundOperand>) -> Result<Vec<Expr>> {
        let ty = common_type(construct, &branches.iter().map(BoundOperand::ty).collect::<Vec<_>>())?;
        branches.into_iter().map(|branch| self.coerce(branch, ty, Coercion::Implicit)).collect()
    }

    /// Casts the arguments of a function that the binder builds itself to the parameters of the overload that suits them.
    pub(super) fn suited(&mut self, name: &str, arguments: Vec<BoundOperand>) -> Result<Vec<Expr>> {
        let parameters = Signature::of_special_form(name, &Vec::from_iter(arguments.iter().map(BoundOperand::ty)))?;
        let suit = |(argument, ty): (BoundOperand, Type)| {
            let ty = argument.ty().filter(|&own| unconstrained(own) == ty).unwrap_or(ty);
            self.coerce(argument, ty, Coercion::Implicit)
        };
        arguments.into_iter().zip(parameters).map(suit).collect()
    }

    /// Binds the array in `value = ANY (list)`. One that has no type has the elements that `=` takes beside the value.
    pub(super) fn compared_array(&mut self, value: &BoundOperand, list: BoundOperand) -> Result<Expr> {
        let inferred = || array::type_of(unconstrained(Signature::resolve("=", &[value.ty(), None])?.parameters[1]));
        let ty = match list.ty() {
            Some(ty) => ty,
            None if value.ty() == Some(Type::Oid) => array::type_of(Type::Oid)?,
            None => inferred()?,
        };
        self.coerce(list, ty, Coercion::Implicit)
    }

    /// Builds `value IN (items)`. The items that read no column share a type with the value, if there are several. Any
    /// other item has a comparison of its own, and so lends its type to none.
    pub(super) fn among(&mut self, mut value: BoundOperand, items: Vec<BoundOperand>) -> Result<Expr> {
        let varies = |item: &BoundOperand| matches!(item, BoundOperand::Typed(item) if !item.columns().is_empty());
        let is_typed = |item: &BoundOperand| item.ty().is_some();
        if is_typed(&value) && items.iter().all(is_typed) || !items.iter().any(varies) {
            return self.apply("in", [vec![value], items].concat());
        }
        let (varying, constant): (Vec<_>, Vec<_>) = items.into_iter().partition(varies);
        let lists = [constant].into_iter().chain(varying.into_iter().map(|item| vec![item]));
        let tests = lists.filter(|list| !list.is_empty()).map(|mut list| {
            let shares_type = list.len() > 1;
            list.insert(0, self.copy(&value)?);
            let test = self.apply("in", list);
            if shares_type {
                value = self.used_again(value.clone());
            }
            test
        });
        tests.collect::<Result<Vec<_>>>().map(Expr::or)
    }

    /// Calls the overload of a function or operator that suits the arguments.
    pub(super) fn apply(&mut self, name: &str, mut arguments: Vec<BoundOperand>) -> Result<Expr> {
        for argument in &mut arguments {
            if let BoundOperand::Typed(argument) = argument {
                argument.adapt_vector_for(name);
            }
        }
        // A parameter that is compared with an OID is one too, and some drivers refuse to send it as a `bigint`.
        let types = Vec::from_iter(arguments.iter().map(BoundOperand::ty));
        let has_oid = types.contains(&Some(Type::Oid));
        let mut signature = Signature::resolve(name, &types)?;
        if signature.uses_alphabet() {
            signature.set_alphabet(self.alphabet()?);
        }
        let arguments = arguments.into_iter().zip(&signature.parameters).map(|(argument, &ty)| match argument {
            BoundOperand::Typed(expr) => Ok(expr),
            BoundOperand::Parameter(_) if has_oid && ty == Type::Int8 => {
                self.coerce(argument, Type::Oid, Coercion::Implicit)
            }
            untyped => self.coerce(untyped, unconstrained(ty), Coercion::Implicit),
        });
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let is_special = |ty: &Type| matches!(ty, Type::Float4 | Type::Float8 | Type::Char(_));
        if name == "in" && self.parameter_variables > 0 && types.iter().flatten().any(is_special) {
            return self.call_with_placeholders(&signature, arguments);
        }
        let mut call = self.times.call(name, &signature, arguments)?;
        // A constant may be computed before the whole query has been bound, so its chain of additions is limited here.
        if has_dates(call.ty()) {
            call.limit_drift(0);
        }
        Ok(call)
    }

    /// Builds a call in which the parameters of a live query count as constants, although they are variables. `IN`
    /// brings only constants to one type, and for a float or a `char` that is not how `=` compares them.
    fn call_with_placeholders(&self, signature: &Signature, arguments: Vec<Expr>) -> Result<Expr> {
        let placeholder = |column, ty| match Variable::from_column(column).map(Variable::index) {
            Some(index) if index < self.parameter_variables => Expr::parameter(index + 1, ty),
            _ => Expr::Column(column, ty),
        };
        let mut call = signature.call(arguments.into_iter().map(|it| it.substitute(placeholder)).collect())?;
        call.rewrite(&mut |part| {
            if let Expr::Call(Function::Parameter, number, ty) = part
                && let Some(number @ 1..) = number[0].as_word()
            {
                *part = Variable::nth(number as usize - 1).read(*ty);
            }
        });
        Ok(call)
    }

    /// Copies an operand, and fails if the statement has copied too much.
    pub(super) fn copy(&mut self, operand: &BoundOperand) -> Result<BoundOperand> {
        if let BoundOperand::Typed(expr) | BoundOperand::Object(_, expr) = operand {
            self.parts_copied += size(expr);
            if !meter::spend(expr.literal_bytes()) {
                return Err(too_deep());
            }
        }
        if self.parts_copied > MAX_PARTS_COPIED { Err(too_deep()) } else { Ok(operand.clone()) }
    }
}
