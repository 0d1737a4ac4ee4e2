//! Binds expressions. Most forms of syntax are other spellings of a function, and `deltaflow_scalar` types those.

use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::{Coercion, Comparison, Expr};
use sqlparser::ast::{self, BinaryOperator, CeilFloorKind, DateTimeField, TrimWhereField, UnaryOperator};

use super::Binder;
use super::compare::comparison;
use super::operand::BoundOperand;
use super::system::Registry;
use crate::errors::unsupported;
use crate::{names, types};

impl Binder<'_> {
    pub(super) fn expr(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        let operand = self.operand(syntax)?;
        self.settle(operand)
    }

    pub(super) fn operand(&mut self, syntax: &ast::Expr) -> Result<BoundOperand> {
        let bind = |binder: &mut Self| match syntax {
            ast::Expr::Value(value) => binder.literal(&value.value),
            ast::Expr::Nested(inner) => binder.operand(inner),
            ast::Expr::Collate { expr, collation } => binder.collate(expr, collation),
            ast::Expr::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                format: None,
            } => binder.cast(expr, data_type),
            ast::Expr::Cast { kind: ast::CastKind::TryCast, expr, data_type, format: None } => {
                binder.try_cast(expr, data_type).map(BoundOperand::Typed)
            }
            ast::Expr::Function(call) if let Some(registry) = Registry::searched_by(&call.name) => {
                binder.search(registry, call)
            }
            _ if let Some(value) = binder.scalar_range(syntax) => Ok(value.into()),
            _ if let Some(row) = binder.written_row(syntax)? => row.into_record(&binder.times).map(BoundOperand::Typed),
            _ => binder.typed(syntax).map(|expr| binder.marked_as_written(expr).into()),
        };
        self.deeper(|binder| binder.collated(bind))
    }

    pub(super) fn operands<'s>(&mut self, list: impl IntoIterator<Item = &'s ast::Expr>) -> Result<Vec<BoundOperand>> {
        list.into_iter().map(|syntax| self.operand(syntax)).collect()
    }

    /// Binds an argument of `construct`, which must be boolean.
    pub(super) fn condition(&mut self, syntax: &ast::Expr, construct: &str) -> Result<Expr> {
        let operand = self.operand(syntax)?;
        if let Some(ty) = operand.ty().filter(|&ty| ty != Type::Bool) {
            let message = format!("argument of {construct} must be type boolean, not type {ty}");
            return Err(Error::new(Code::TypeMismatch, message));
        }
        self.coerce(operand, Type::Bool, Coercion::Implicit)
    }

    pub(super) fn call<'s>(&mut self, name: &str, list: impl IntoIterator<Item = &'s ast::Expr>) -> Result<Expr> {
        let arguments = self.operands(list)?;
        self.apply(name, arguments)
    }

    fn typed(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        use ast::Expr::*;
        match syntax {
            Identifier(name) => self.bare_name(name),
            CompoundIdentifier(path) => {
                let mut path: Vec<String> = path.iter().map(names::folded).collect();
                let name = path.pop().unwrap_or_default();
                self.qualified_column(&path, &name)
            }
            UnaryOp { op, expr } => self.unary(op, expr),
            BinaryOp { op: op @ (BinaryOperator::And | BinaryOperator::Or), .. } => self.connective(op, syntax),
            BinaryOp { left, op, right } => self.binary(left, op, right),
            Array(array) => self.array(&array.elem, None),
            CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            TypedString(typed) => {
                let operand = self.literal(&typed.value.value)?;
                match typed.data_type {
                    // Before a literal, `char` without a length does not mean `char(1)`.
                    ast::DataType::Char(None) | ast::DataType::Character(None) => {
                        self.coerce(operand, Type::Char(None), Coercion::Explicit)
                    }
                    _ => self.cast_to(operand, &typed.data_type),
                }
            }
            Interval(interval) => self.interval(interval),
            Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Function(function) => self.function(function),
            Subquery(query) => Ok(self.row_subquery(query, 1)?.remove(0)),
            _ => self.special_form(syntax),
        }
    }

    fn cast(&mut self, value: &ast::Expr, to: &ast::DataType) -> Result<BoundOperand> {
        if let Some(registry) = Registry::named(to) {
            let value = self.operand(value)?;
            return self.object(registry, value);
        }
        if let ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, _)) = to
            && let Some(registry) = Registry::named(element)
        {
            let list = self.operand(value)?;
            return self.objects(registry, list);
        }
        let alias = if let ast::DataType::Custom(name, _) = to { names::builtin(name) } else { String::new() };
        let element = types::of_value(self.catalog, to)?.element();
        let value = match (value, element) {
            (ast::Expr::Array(array), element @ Some(_)) => self.array(&array.elem, element)?.into(),
            _ => self.operand(value)?,
        };
        let cast = match &*alias {
            "oid" => self.cast_to_oid(value)?,
            "char" => self.cast_to_single_byte(value)?,
            _ => self.cast_to(value, to)?,
        };
        Ok(cast.into())
    }

    pub(super) fn cast_to(&mut self, value: BoundOperand, to: &ast::DataType) -> Result<Expr> {
        let ty = self.type_named(to)?;
        // Only a cast cuts a name. A bare literal stays whole, so that it finds a long identifier in the catalog.
        let value = match value {
            BoundOperand::Quoted(_) if ty.element().unwrap_or(ty) == Type::Name => {
                let text = ty.element().and(Type::Text.array()).unwrap_or(Type::Text);
                self.coerce(value, text, Coercion::Explicit)?.into()
            }
            other => other,
        };
        let cast = self.coerce(value, ty, Coercion::Explicit)?;
        Ok(types::time_precision(to).into_iter().fold(cast, Expr::round_time))
    }

    /// An `oid` is an unsigned 32-bit number, and a negative `integer` wraps around.
    fn cast_to_oid(&mut self, value: BoundOperand) -> Result<Expr> {
        if matches!(value, BoundOperand::Parameter(_) | BoundOperand::Object(..)) || value.ty() == Some(Type::Oid) {
            return self.coerce(value, Type::Oid, Coercion::Explicit);
        }
        let least = if value.ty() == Some(Type::Int8) { 0 } else { i32::MIN.into() };
        let most = Expr::bigint(u32::MAX.into());
        let number = self.coerce(value, Type::Int8, Coercion::Explicit)?.into();
        let mut number = || self.copy(&number).and_then(|copy| self.settle(copy));
        let is_too_small = number()?.compare(Comparison::Lt, Expr::bigint(least));
        let is_too_large = number()?.compare(Comparison::Gt, most.clone());
        let wrapped = Expr::call("&", vec![number()?, most])?.cast(Type::Oid, Coercion::Explicit)?;
        Ok(wrapped.failing_if(Expr::or([is_too_small, is_too_large]), Code::OutOfRange, "OID out of range").fold())
    }

    /// A `"char"` is the first byte of a text. It is stored as a text, so that byte must be a whole character.
    fn cast_to_single_byte(&mut self, value: BoundOperand) -> Result<Expr> {
        if let Some(ty) =
            value.ty().filter(|ty| !matches!(ty, Type::Text | Type::Varchar(_) | Type::SingleByte | Type::Name))
        {
            return Err(unsupported(format_args!("a cast from {ty} to \"char\"")));
        }
        let text = self.coerce(value, Type::Text, Coercion::Explicit)?.into();
        let mut text = || self.copy(&text).and_then(|copy| self.settle(copy));
        // Detect a first byte that is not ASCII. PostgreSQL also accepts such a byte in octal, as in `\303`.
        let is_other = Expr::call("~", vec![text()?, Expr::parse(r"^([^\x00-\x7f]|\\[0-7]{3}$)", Type::Text)?])?;
        let first = text()?.cast(Type::SingleByte, Coercion::Explicit)?;
        Ok(first.failing_if(is_other, Code::NotSupported, "a \"char\" that is not ASCII is not supported").fold())
    }

    /// Binds the functions that SQL spells with keywords, such as `extract(... FROM ...)`.
    fn special_form(&mut self, syntax: &ast::Expr) -> Result<Expr> {
        use ast::Expr::*;
        const PLAIN: CeilFloorKind = CeilFloorKind::DateTimeField(DateTimeField::NoDateTime);
        match syntax {
            Extract { field, expr, .. } => {
                let field = BoundOperand::Quoted(field.to_string().trim_matches(['\'', '"']).to_lowercase());
                let source = self.operand(expr)?;
                self.apply("extract", vec![field, source])
            }
            AtTimeZone { timestamp, time_zone } => self.call("timezone", [&**time_zone, timestamp]),
            Ceil { expr, field } if *field == PLAIN => self.call("ceil", [&**expr]),
            Floor { expr, field } if *field == PLAIN => self.call("floor", [&**expr]),
            Position { expr, r#in } => self.call("position", [&**r#in, expr]),
            Substring { expr, substring_from: None, substring_for: Some(count), .. } => {
                let start = Expr::Literal(1.into(), Type::Int4).into();
                let text = self.operand(expr)?;
                let count = self.operand(count)?;
                let count = self.coerce(count, Type::Int4, Coercion::Explicit)?;
                self.apply("substring", vec![text, start, count.into()])
            }
            Substring { expr, substring_from: start, substring_for: count, shorthand, .. } => {
                let name = if *shorthand { "substr" } else { "substring" };
                self.call(name, [Some(&**expr), start.as_deref(), count.as_deref()].into_iter().flatten())
            }
            Overlay { expr, overlay_what, overlay_from, overlay_for } => {
                self.call("overlay", [&**expr, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref()))
            }
            Trim { trim_where, trim_what, expr, trim_characters } => {
                let name = match trim_where {
                    Some(TrimWhereField::Leading) => "ltrim",
                    Some(TrimWhereField::Trailing) => "rtrim",
                    Some(TrimWhereField::Both) | None => "btrim",
                };
                let characters = trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.call(name, std::iter::once(&**expr).chain(characters))
            }
            _ => self.predicate(syntax),
        }
    }

    fn unary(&mut self, operator: &UnaryOperator, argument: &ast::Expr) -> Result<Expr> {
        match (operator, argument) {
            (UnaryOperator::Not, _) => Ok(!self.condition(argument, "NOT")?),
            // The magnitude of the least integer does not fit in its type, so the sign must be parsed with the digits.
            (
                UnaryOperator::Minus,
                ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }),
            ) => Expr::number(&format!("-{digits}")),
            (UnaryOperator::PGCubeRoot, _) => self.call("cbrt", [argument]),
            (UnaryOperator::PGAbs, _) => self.call("abs", [argument]),
            (UnaryOperator::PGSquareRoot, _) => {
                let square = self.folded(argument, Type::Float8)?;
                self.apply("sqrt", vec![square.into()])
            }
            _ => self.call(&operator.to_string(), [argument]),
        }
    }

    fn binary(&mut self, left: &ast::Expr, operator: &BinaryOperator, right: &ast::Expr) -> Result<Expr> {
        if let Some(comparison) = comparison(operator) {
            return self.compare(left, comparison, right);
        }
        // The parser takes the name `U&"a"` for `u & "a"`.
        if let (ast::Expr::Identifier(prefix), BinaryOperator::BitwiseAnd, ast::Expr::Identifier(name)) =
            (left, operator, right)
            && prefix.to_string().eq_ignore_ascii_case("u")
            && name.quote_style.is_some()
            && name.span.start.column == prefix.span.end.column + 1
        {
            return Err(unsupported("a name with Unicode escapes"));
        }
        match operator {
            BinaryOperator::PGLikeMatch => self.call("like", [left, right]),
            BinaryOperator::PGILikeMatch => self.call("ilike", [left, right]),
            BinaryOperator::PGNotLikeMatch => Ok(!self.call("like", [left, right])?),
            BinaryOperator::PGNotILikeMatch => Ok(!self.call("ilike", [left, right])?),
            BinaryOperator::Overlaps => self.overlaps(left, right),
            BinaryOperator::PGCustomBinaryOperator(_) => Err(unsupported(operator)),
            BinaryOperator::PGStartsWith => self.call("starts_with", [left, right]),
            _ => self.call(&operator.to_string(), [left, right]),
        }
    }

    /// Binds a chain of `AND` or of `OR` in a loop, since generated queries have chains that are too long for
    /// recursion.
    fn connective(&mut self, operator: &BinaryOperator, mut chain: &ast::Expr) -> Result<Expr> {
        let mut terms = Vec::new();
        while let ast::Expr::BinaryOp { left, op, right } = chain
            && op == operator
        {
            terms.push(&**right);
            chain = left;
        }
        terms.push(chain);
        let name = operator.to_string();
        let terms: Vec<Expr> =
            terms.into_iter().rev().map(|term| self.condition(term, &name)).collect::<Result<_>>()?;
        Ok(if *operator == BinaryOperator::And { Expr::and(terms) } else { Expr::or(terms) })
    }

    fn case(&mut self, subject: Option<&ast::Expr>, arms: &[ast::CaseWhen], last: Option<&ast::Expr>) -> Result<Expr> {
        let subject =
            subject.map(|subject| self.aside(|binder| binder.expr(subject))).transpose()?.map(BoundOperand::Typed);
        let mut conditions = Vec::new();
        let mut results = Vec::new();
        for arm in arms {
            conditions.push(match &subject {
                Some(subject) => {
                    let sides = vec![self.copy(subject)?, self.aside(|binder| binder.operand(&arm.condition))?];
                    self.apply("=", sides)?
                }
                None => self.condition(&arm.condition, "CASE/WHEN")?,
            });
            results.push(self.operand(&arm.result)?);
        }
        // PostgreSQL considers the type of `ELSE` first.
        results.insert(0, last.map_or(Ok(BoundOperand::Null), |last| self.operand(last))?);
        let mut results = self.unify("CASE", results)?;
        let otherwise = results.remove(0);
        Ok(Expr::Case(conditions.into_iter().zip(results).collect(), Box::new(otherwise)))
    }

    fn interval(&mut self, interval: &ast::Interval) -> Result<Expr> {
        use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
        let text = match (self.operand(&interval.value)?, &interval.leading_field, &interval.last_field) {
            (text, None, None) => text,
            (BoundOperand::Quoted(text), Some(Second), None) if interval.fractional_seconds_precision.is_none() => {
                return rounded_interval(&text, interval.leading_precision.unwrap_or(6));
            }
            // To PostgreSQL, any other word is an alias, as in `INTERVAL '2' hours`.
            (BoundOperand::Quoted(count), Some(unit @ (Year | Month | Day | Hour | Minute | Second)), None)
                if interval.leading_precision.is_none() && count.trim().parse::<i64>().is_ok() =>
            {
                BoundOperand::Quoted(format!("{count} {unit}"))
            }
            // With both fields, the text has all that it needs to be read as it is.
            (BoundOperand::Quoted(text), Some(Year), Some(Month))
                if text.trim().contains('-') && !text.trim().contains(' ') =>
            {
                BoundOperand::Quoted(text)
            }
            _ => return Err(unsupported(interval).with_hint("Put the units inside the quotes: INTERVAL '1.5 hours'.")),
        };
        self.coerce(text, Type::Interval, Coercion::Explicit)
    }
}

/// Parses an interval literal, and rounds its seconds to `digits` decimals. A half is rounded away from zero.
fn rounded_interval(text: &str, digits: u64) -> Result<Expr> {
    let exact = Expr::parse(text, Type::Interval)?;
    let unit = 10_i64.pow(6 - digits.min(6) as u32);
    let excess = exact.as_interval().expect("it was read as an interval").micros % unit;
    let correction = if 2 * excess.abs() < unit { -excess } else { excess.signum() * unit - excess };
    Expr::call("+", vec![exact, Expr::parse(&format!("{correction} microseconds"), Type::Interval)?]).map(Expr::fold)
}
