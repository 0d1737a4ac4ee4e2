//! Binds the relations and functions of [the system catalog](crate::system), and names such as `'hubs'::regclass`.

use deltaflow_model::{Code, Element, Error, Result, Type, Value, ValueRef};
use deltaflow_scalar::{Coercion, Expr, array};
use itertools::Itertools;
use sqlparser::ast;

use super::call::arguments;
use super::operand::BoundOperand;
use super::{Binder, Query, QueryParameters};
use crate::errors::unsupported;
use crate::system::{self, Definition, SystemFunction, SystemRelation};
use crate::{Control, Settings, names, types};

/// A kind of object that has both a name and an OID.
#[derive(Clone, Copy)]
pub(super) struct Registry {
    /// The name of the type, such as `regclass`. `system/functions.sql` has `NAME_in`, `NAME_out` and
    /// `NAME_array_out` for each.
    name: &'static str,
    noun: &'static str,
    undefined: Code,
    find: system::Find,
}

const REGISTRIES: [Registry; 3] = [
    Registry { name: "regclass", noun: "relation", undefined: Code::UndefinedTable, find: system::find_relation },
    Registry { name: "regtype", noun: "type", undefined: Code::UndefinedObject, find: system::find_type },
    Registry { name: "regnamespace", noun: "schema", undefined: Code::UndefinedObject, find: system::find_schema },
];

impl Registry {
    pub(super) fn named(ty: &ast::DataType) -> Option<Self> {
        match ty {
            ast::DataType::Regclass => Self::called("regclass"),
            ast::DataType::Custom(name, _) => Self::called(&names::builtin(name)),
            _ => None,
        }
    }

    pub(super) fn searched_by(function: &ast::ObjectName) -> Option<Self> {
        Self::called(names::builtin(function).strip_prefix("to_")?)
    }

    fn called(name: &str) -> Option<Self> {
        REGISTRIES.into_iter().find(|registry| registry.name == name)
    }

    fn function(self, direction: &str) -> &'static SystemFunction {
        system::function(&format!("{}_{direction}", self.name), 1).expect("each registry has all three")
    }
}

impl<'a> Binder<'a> {
    pub(super) fn system_relation(&mut self, relation: &'static SystemRelation) -> Result<Query> {
        let settings = self.session()?;
        self.reads_catalog = true;
        if let Some(query) = self.system.get(&*relation.name) {
            return Ok(query.clone());
        }
        let query = match &relation.definition {
            Definition::Table(fields) => system::table(&relation.name, fields, self.catalog, settings),
            Definition::View(query) => {
                let system = std::mem::take(&mut self.system);
                let mut inner =
                    Self { settings: self.settings, system, ..Self::new(self.catalog, QueryParameters::Given(&[])) };
                let query = inner.query(query)?;
                self.system = inner.system;
                query
            }
        };
        self.system.insert(&relation.name, query.clone());
        Ok(query)
    }

    /// Inlines a system function: binds its body with the arguments in place of its parameters.
    pub(super) fn system_function(&mut self, function: &SystemFunction, arguments: Vec<BoundOperand>) -> Result<Expr> {
        let arguments = arguments.into_iter().zip(&function.parameters);
        let arguments = arguments.map(|(argument, ty)| self.system_argument(argument, ty)).try_collect()?;
        let parameters = std::mem::replace(&mut self.parameters, QueryParameters::Arguments(arguments));
        let named_queries = std::mem::take(&mut self.named_queries);
        let body = self.expr(&function.body);
        self.parameters = parameters;
        self.named_queries = named_queries;
        body
    }

    /// A parameter that is declared as a `regclass`, or the like, takes either a name or an OID.
    fn system_argument(&mut self, argument: BoundOperand, declared: &ast::DataType) -> Result<Expr> {
        match Registry::named(declared) {
            Some(registry) => {
                self.object(registry, argument).and_then(|it| self.coerce(it, Type::Oid, Coercion::Implicit))
            }
            None => self.coerce(argument, types::of_value(self.catalog, declared)?, Coercion::Implicit),
        }
    }

    /// Binds `set_config`, whose result is the new value. The gateway changes the setting once the query has given a
    /// row.
    pub(super) fn set_config(&mut self, arguments: &[&ast::Expr]) -> Result<Expr> {
        self.session()?;
        let &[name, value, local] = arguments else {
            return Err(Error::new(Code::UndefinedFunction, "set_config takes a name, a value and a boolean"));
        };
        let name = self.folded(name, Type::Text)?;
        let value = self.folded(value, Type::Text)?;
        let local = self.folded(local, Type::Bool)?;
        let Some(name) = name.as_text().filter(|_| matches!([&value, &local], [Expr::Literal(..), Expr::Literal(..)]))
        else {
            let message = "set_config of anything but constants is not supported";
            return Ok(value.failing_if(Expr::boolean(true), Code::NotSupported, message));
        };
        let local = local == Expr::boolean(true);
        let shown = value.as_text().and_then(|value| self.settings?.spelled(&name.to_lowercase(), value).ok()?);
        self.assignments.push(Control::Set {
            name: name.to_lowercase(),
            value: value.as_text().map(Into::into),
            local,
        });
        Ok(shown.map_or(value, |shown| Expr::Literal((*shown).into(), Type::Text)))
    }

    pub(super) fn process_id(&self) -> Result<Expr> {
        Ok(Expr::Literal(i64::from(self.session()?.process_id).into(), Type::Int4))
    }

    pub(super) fn folded(&mut self, argument: &ast::Expr, ty: Type) -> Result<Expr> {
        let operand = self.operand(argument)?;
        self.coerce(operand, ty, Coercion::Implicit).map(Expr::fold)
    }

    pub(super) fn current_setting(&mut self, arguments: &[&ast::Expr]) -> Result<Expr> {
        let mut constant = |argument: &ast::Expr, ty| self.folded(argument, ty);
        let (name, may_be_missing) = match arguments {
            [name] => (constant(name, Type::Text)?, Expr::boolean(false)),
            [name, may_be_missing] => (constant(name, Type::Text)?, constant(may_be_missing, Type::Bool)?),
            _ => {
                return Err(Error::new(Code::UndefinedFunction, "current_setting takes a name, and perhaps a boolean"));
            }
        };
        let value = match (name.as_text(), self.is_only_described() || name == Expr::null(Type::Text)) {
            (_, true) => Value::Null,
            (Some(name), _) => match self.session()?.get(&name.to_lowercase()) {
                Err(_) if may_be_missing != Expr::boolean(false) => Value::Null,
                value => value?.into(),
            },
            _ => return Err(unsupported("current_setting of anything but a constant").with_hint("Read pg_settings.")),
        };
        Ok(Expr::Literal(value, Type::Text))
    }

    /// Binds a cast, such as to `regclass`, of an object's OID or name.
    pub(super) fn object(&mut self, registry: Registry, value: BoundOperand) -> Result<BoundOperand> {
        let oid = match value {
            BoundOperand::Object(_, oid) => oid,
            BoundOperand::Typed(oid) if matches!(oid.ty(), Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid) => oid,
            name => self.oid_of(registry, name, true)?,
        };
        Ok(BoundOperand::Object(registry, oid.cast(Type::Oid, Coercion::Implicit)?))
    }

    /// Binds a call such as `to_regclass(name)`, which is null if there is no such object.
    pub(super) fn search(&mut self, registry: Registry, call: &ast::Function) -> Result<BoundOperand> {
        let [name] = arguments(call)?.values[..] else {
            return Err(Error::new(Code::UndefinedFunction, format!("{} takes one argument", call.name)));
        };
        let name = self.operand(name)?;
        Ok(BoundOperand::Object(registry, self.oid_of(registry, name, false)?))
    }

    pub(super) fn name_of(&mut self, registry: Registry, oid: Expr) -> Result<Expr> {
        let direction = if oid.ty() == Type::Oid { "out" } else { "array_out" };
        self.system_function(registry.function(direction), vec![oid.into()])
    }

    /// Binds a cast, such as to `regtype[]`, of an array of OIDs or of a quoted list of names.
    pub(super) fn objects(&mut self, registry: Registry, list: BoundOperand) -> Result<BoundOperand> {
        let BoundOperand::Quoted(names) = list else {
            let oids = self.coerce(list, Type::Array(Element::Oid), Coercion::Implicit)?;
            return Ok(BoundOperand::Object(registry, oids));
        };
        let ty = Type::Array(Element::Text);
        let Expr::Literal(Value::Bytes(names), _) = Expr::parse(&names, ty)? else { unreachable!("an array is bytes") };
        let oid = |name: ValueRef<'_>| self.oid_of(registry, Expr::Literal(name.to_value(), Type::Text).into(), true);
        let oids = array::elements(&names, ty).map(oid).try_collect()?;
        Ok(BoundOperand::Object(registry, Expr::array(Type::Oid, oids)?))
    }

    /// Looks up an object's OID by name. A constant is parsed as SQL. Any other name must be in the case
    /// that the catalog has it in.
    fn oid_of(&mut self, registry: Registry, name: BoundOperand, must_exist: bool) -> Result<Expr> {
        self.session()?;
        self.reads_catalog = true;
        let name = self.coerce(name, Type::Text, Coercion::Implicit)?.fold();
        let Some(text) = name.as_text() else {
            return self.system_function(registry.function("in"), vec![name.into()]);
        };
        match text.parse().ok().or_else(|| (registry.find)(self.catalog, text)) {
            Some(oid) => Expr::bigint(oid).cast(Type::Oid, Coercion::Implicit),
            None if must_exist => {
                Err(Error::new(registry.undefined, format!("{} \"{text}\" does not exist", registry.noun)))
            }
            None => Ok(Expr::null(Type::Oid)),
        }
    }

    fn session(&self) -> Result<&'a Settings> {
        self.settings.ok_or_else(|| {
            Error::new(Code::NotMaintainable, "a view cannot read the system catalog or a session's settings")
                .with_detail(
                    "The catalog and settings are not tables, so the view would not follow them as they change.",
                )
                .with_hint("Ask in a plain SELECT.")
        })
    }
}
