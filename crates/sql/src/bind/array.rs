//! Binds array constructors, subscripts, `= ANY (array)` and the fields of a record.

use deltaflow_ir::{Aggregate, AggregateFunction};
use deltaflow_model::{Code, Error, Field, Result, SortKey, Type, Value};
use deltaflow_scalar::postgres::unconstrained;
use deltaflow_scalar::{Coercion, Comparison, Expr, array, work};
use itertools::Itertools;
use sqlparser::ast::{self, AccessExpr, Subscript};

use super::collation::DerivedCollation;
use super::operand::BoundOperand;
use super::series::gives_records;
use super::subquery::SubqueryKind;
use super::{Binder, Query};
use crate::errors::{refuse_any, unsupported};
use crate::names;

impl Binder<'_> {
    /// Binds `ARRAY[...]`. If the array is being cast, `element` is the element type of the cast.
    pub(super) fn array(&mut self, items: &[ast::Expr], element: Option<Type>) -> Result<Expr> {
        let items = self.operands(items)?;
        let is_nested = items.iter().filter_map(BoundOperand::ty).any(|ty| ty.element().is_some());
        refuse_any(&[(is_nested, "an array of more than one dimension")])?;
        let items: Vec<Expr> = match element {
            Some(ty) => items.into_iter().map(|item| self.coerce(item, ty, Coercion::Explicit)).try_collect()?,
            None => self.unify("ARRAY", items)?,
        };
        let untyped = || Error::new(Code::TypeMismatch, "cannot determine type of empty array");
        Expr::array(element.or(items.first().map(Expr::ty)).ok_or_else(untyped)?, items)
    }

    /// `ARRAY(SELECT ...)`, which is `array_agg` in the query's order, except that no rows make an empty array.
    pub(super) fn array_of_rows(&mut self, query: &ast::Query) -> Result<Expr> {
        let query = self.query_of_width(query, 1)?;
        self.note_collation(query.collation(0).of_column());
        let Query { relation, fields, order, .. } = query;
        let key = |key: &SortKey| relation.column(key.column).list_key(key.descending, key.nulls_first);
        let keys = order.iter().map(key).chain([relation.column(0).list_key(false, false)]).collect();
        let list = Aggregate::new(AggregateFunction::List, written(relation.column(0))?.list_entry(keys));
        let list =
            self.note_subquery(SubqueryKind::Value, relation.aggregate(Vec::new(), vec![list])).value.read(Type::Text);
        let joined = list.list_join(Expr::parse(",", Type::Text)?);
        read(Expr::Coalesce(vec![joined, Expr::parse("", Type::Text)?]), fields[0].ty)
    }

    /// Binds `value = ANY (array)`. A constant array, such as a parameter, is given to the planner as a list of
    /// constants.
    pub(super) fn any_element(&mut self, value: &ast::Expr, how: Comparison, list: &ast::Expr) -> Result<Expr> {
        let value = self.operand(value)?;
        let mut list = self.operand(list)?;
        if let BoundOperand::Typed(list) = &mut list {
            list.adapt_vector_for("any");
        }
        let list = self.compared_array(&value, list)?;
        let ty = list.ty();
        let not_one = || Error::new(Code::WrongObjectType, "op ANY/ALL (array) requires array on right side");
        let element = ty.element().ok_or_else(not_one)?;
        let constants: Vec<BoundOperand> = match list.fold() {
            Expr::Literal(Value::Bytes(list), _) => {
                // Each constant is moved through several lists on its way into the plan.
                let items = array::elements(&list, ty).inspect(|_| work::spend(4 * size_of::<BoundOperand>()));
                items.map(|item| Expr::Literal(item.to_value(), element).into()).collect()
            }
            Expr::Literal(..) => vec![Expr::null(element).into()],
            list if how == Comparison::Eq
                && value.ty().is_some_and(|ty| compare_alike(ty, element))
                && !self.has_subquery(&list) =>
            {
                return self.is_element(value, list.into());
            }
            list => {
                let arguments = vec![(list.clone().into(), DerivedCollation::None)];
                let (rows, scope) = self.table_function("unnest", arguments, false, None)?;
                let field = Field { name: scope.columns[0].name.clone(), ty: element, nullable: true };
                let found = self.any_of(vec![value], how, &Query::unordered(rows.relation, vec![field]))?;
                return Ok(Expr::Case(vec![(!list.test_null(), found)], Box::new(Expr::null(Type::Bool))));
            }
        };
        // `IN` brings all its operands to one type, which for a `real` or a `char` is not how `=` compares them.
        let is_special = |ty| matches!(ty, Type::Float4 | Type::Char(_));
        let is_like_in = value
            .ty()
            .map(unconstrained)
            .is_none_or(|ty| ty == unconstrained(element) || !is_special(ty) && !is_special(element));
        match how {
            _ if constants.is_empty() => self.coerce(value, element, Coercion::Explicit).map(|_| Expr::boolean(false)),
            Comparison::Eq if is_like_in => self.apply("in", [vec![value], constants].concat()),
            _ => {
                let tests = constants.into_iter().map(|item| {
                    let value = self.copy(&value)?;
                    self.compare_rows(vec![value], how, vec![item])
                });
                tests.collect::<Result<Vec<_>>>().map(Expr::or)
            }
        }
    }

    /// Binds `value = ANY (list)` without a subquery, so that it may stand in the step of a recursion.
    fn is_element(&mut self, value: BoundOperand, list: BoundOperand) -> Result<Expr> {
        let mut holds = |wanted: &BoundOperand| {
            let arguments = vec![self.copy(&list)?, self.copy(wanted)?];
            self.apply("array_position", arguments).map(|position| !position.test_null())
        };
        let is_found = holds(&value)?;
        let has_null = holds(&BoundOperand::Null)?;
        let size = self.apply("cardinality", vec![list])?;
        let is_null = self.settle(value)?.test_null();
        let unknown = Expr::null(Type::Bool);
        let branches = vec![
            (size.clone().compare(Comparison::Eq, Expr::number("0")?), Expr::boolean(false)),
            (Expr::or([size.test_null(), is_null]), unknown.clone()),
            (is_found, Expr::boolean(true)),
            (has_null, unknown),
        ];
        Ok(Expr::Case(branches, Box::new(Expr::boolean(false))))
    }

    /// `a[i]`, `t.a[i]` or `(record).field`.
    pub(super) fn access(&mut self, root: &ast::Expr, steps: &[AccessExpr]) -> Result<Expr> {
        match (root, steps) {
            (_, []) => self.expr(root),
            // The first element of an `array_agg` is a minimum, which costs far less to maintain than the whole list.
            (
                ast::Expr::Nested(inner),
                [AccessExpr::Subscript(Subscript::Index { index: index @ ast::Expr::Value(value) })],
            ) if let ast::Expr::Function(call) = &**inner
                && names::builtin(&call.name) == "array_agg"
                && matches!(&value.value, ast::Value::Number(number, _) if number == "1") =>
            {
                let given = super::call::arguments(call)?;
                let first = self.deeper(|binder| binder.list("array_agg", &given, call, AggregateFunction::Min))?;
                let arguments = vec![first.into(), self.operand(index)?];
                self.apply("subscript", arguments)
            }
            (_, [earlier @ .., AccessExpr::Subscript(Subscript::Index { index })]) => {
                let whole = self.deeper(|binder| binder.access(root, earlier))?;
                let index = self.operand(index)?;
                if whole.ty() != Type::Jsonb && matches!(earlier.last(), Some(AccessExpr::Subscript(_))) {
                    return Err(unsupported("an array of several dimensions"));
                }
                if whole.ty() != Type::Jsonb {
                    let index = self.coerce(index, Type::Int4, Coercion::Assignment)?;
                    return self.apply("subscript", vec![whole.into(), index.into()]);
                }
                let step = self.coerce(index, Type::Text, Coercion::Explicit)?;
                Expr::call("jsonb_extract_path", vec![whole, step])
            }
            (_, [earlier @ .., AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, stride: None })]) => {
                refuse_any(&[(
                    matches!(earlier.last(), Some(AccessExpr::Subscript(_))),
                    "an array of more than one dimension",
                )])?;
                let whole = self.deeper(|binder| binder.access(root, earlier))?;
                let mut bound = |bound: &Option<ast::Expr>, default: i32| {
                    bound.as_ref().map_or(Ok(Expr::Literal(i64::from(default).into(), Type::Int4).into()), |bound| {
                        let bound = self.operand(bound)?;
                        self.coerce(bound, Type::Int4, Coercion::Assignment).map(BoundOperand::from)
                    })
                };
                let arguments = vec![whole.into(), bound(lower_bound, 0)?, bound(upper_bound, i32::MAX)?];
                self.apply("slice", arguments)
            }
            (ast::Expr::Nested(record), [AccessExpr::Dot(ast::Expr::Identifier(field))]) => {
                self.field(record, &names::folded(field))
            }
            (ast::Expr::Identifier(first), _) => {
                let name = |step: &AccessExpr| match step {
                    AccessExpr::Dot(ast::Expr::Identifier(name)) => Ok(name.clone()),
                    other => Err(unsupported(format_args!("{other} after a name"))),
                };
                let path = std::iter::once(Ok(first.clone())).chain(steps.iter().map(name)).try_collect()?;
                self.expr(&ast::Expr::CompoundIdentifier(path))
            }
            _ => Err(unsupported(format_args!("the expression {root}{}", steps.iter().join("")))),
        }
    }

    /// Binds `(record).field`.
    fn field(&mut self, syntax: &ast::Expr, field: &str) -> Result<Expr> {
        let missing = || Error::new(Code::UndefinedColumn, format!("{syntax} has no column \"{field}\""));
        if let ast::Expr::Function(call) = syntax
            && gives_records(&call.name)
        {
            let found = self.each_row_of(call)?.into_iter().find(|(name, _)| *name == field);
            return found.map(|(_, expr)| expr).ok_or_else(missing);
        }
        let record = self.expr(syntax)?;
        let fields = self.fields_of_value(&record).ok_or_else(|| unsupported(format_args!("a field of {syntax}")))?;
        let (position, &(_, ty)) = (0..).zip(fields).find(|(_, (name, _))| *name == field).ok_or_else(missing)?;
        Ok(record.record_field(position, ty))
    }
}

/// The text of a value as an element of an array literal. Rows are aggregated into an array by way of this text.
pub(super) fn written(value: Expr) -> Result<Expr> {
    let value = if value.ty() == Type::Record { value.relabel(Type::Text) } else { value };
    let text = Expr::array(value.ty(), vec![value])?.cast(Type::Text, Coercion::Explicit)?;
    Expr::call("left", vec![Expr::call("substr", vec![text, Expr::number("2")?])?, Expr::number("-1")?])
}

/// Parses the results of [`written`], joined by commas, as an array.
pub(super) fn read(joined: Expr, element: Type) -> Result<Expr> {
    let [open, close] = [Expr::parse("{", Type::Text)?, Expr::parse("}", Type::Text)?];
    let text = Expr::call("||", vec![Expr::call("||", vec![open, joined])?, close])?;
    match element {
        Type::Record => {
            Ok(text.cast(array::type_of(Type::Text)?, Coercion::Explicit)?.relabel(array::type_of(element)?))
        }
        _ => text.cast(array::type_of(element)?, Coercion::Explicit),
    }
}

/// Whether `=` between these types is the equality of the type that holds them both.
fn compare_alike(this: Type, that: Type) -> bool {
    let is_exact = |ty| matches!(ty, Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(_));
    let is_text = |ty| matches!(ty, Type::Text | Type::Varchar(_));
    this == that && this != Type::Record
        || [is_exact, is_text].iter().any(|is_of_kind| is_of_kind(this) && is_of_kind(that))
}
