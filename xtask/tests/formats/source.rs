//! Reads the definitions of the serialized types from the engine's source. It relies on no two types sharing a name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::{Attribute, Fields, Item};
use walkdir::WalkDir;

/// Wrappers and lifetimes that have no effect on a value's bytes.
const TRANSPARENT: [&str; 4] = ["Arc", "Box", "static", "a"];

/// The serialized types and the aliases, by name.
pub(crate) struct Definitions(BTreeMap<String, Definition>);

pub(crate) struct Definition {
    pub(crate) is_enum: bool,
    /// Each field and variant in order, as its tag and its type. A tuple struct or an alias has only its own name.
    pub(crate) members: Vec<(String, String)>,
}

impl Definitions {
    pub(crate) fn read(crates: &Path) -> Self {
        let mut definitions = Self(BTreeMap::new());
        for entry in WalkDir::new(crates).sort_by_file_name().into_iter().flatten() {
            let path = entry.path().strip_prefix(crates).unwrap().to_string_lossy();
            if path.ends_with(".rs") && !path.contains("tests") {
                let file = syn::parse_file(&fs::read_to_string(entry.path()).unwrap()).unwrap();
                definitions.0.extend(file.items.iter().filter_map(definition));
            }
        }
        definitions
    }

    /// These types, and those that they contain.
    pub(crate) fn reachable_from<'a>(&'a self, roots: &[&'a str]) -> BTreeMap<&'a str, &'a Definition> {
        let mut unvisited = roots.to_vec();
        for root in roots {
            assert!(self.0.contains_key(*root), "there is no serialized type {root}; correct the list in this test");
        }
        let mut found = BTreeMap::new();
        while let Some(name) = unvisited.pop() {
            if let Some(definition) = self.0.get(name)
                && found.insert(name, definition).is_none()
            {
                unvisited
                    .extend(definition.members.iter().flat_map(|(_, ty)| ty.split(|c: char| !c.is_alphanumeric())));
            }
        }
        found
    }

    /// Whether a field of this type can be absent, which it cannot if the type is an enum or always holds one.
    pub(crate) fn has_empty_value(&self, ty: &str) -> bool {
        let name = ty.split('<').next().unwrap_or(ty);
        let is_struct_of_empty_values =
            |it: &Definition| !it.is_enum && it.members.iter().all(|(_, ty)| self.has_empty_value(ty));
        !["Result", "Relation"].contains(&name) && self.0.get(name).is_none_or(is_struct_of_empty_values)
    }
}

fn definition(item: &Item) -> Option<(String, Definition)> {
    let (name, is_enum, members) = match item {
        Item::Struct(item) if has_word(&item.attrs, "Serialize") => {
            (&item.ident, false, members(&tag_name(&item.attrs, &item.ident), &item.fields))
        }
        Item::Enum(item) if has_word(&item.attrs, "Serialize") => {
            let owner = tag_name(&item.attrs, &item.ident);
            let variant = |variant: &syn::Variant| {
                let tag = format!("{owner}::{}", tag_name(&variant.attrs, &variant.ident));
                let is_tuple = matches!(variant.fields, Fields::Unnamed(_));
                let itself = (!is_tuple).then(|| (tag.clone(), "{}".into()));
                Vec::from_iter(itself.into_iter().chain(members(&tag, &variant.fields)))
            };
            (&item.ident, true, item.variants.iter().flat_map(variant).collect())
        }
        Item::Type(alias) if alias.generics.params.is_empty() => {
            (&alias.ident, false, vec![(alias.ident.to_string(), spelled(&alias.ty))])
        }
        Item::Macro(call) => return definition_by_macro(&call.mac),
        _ => return None,
    };
    Some((name.to_string(), Definition { is_enum, members }))
}

/// The two enums that macros declare. Each macro is given the variants' names, outside any brackets.
fn definition_by_macro(call: &syn::Macro) -> Option<(String, Definition)> {
    let (_, name) = [("codes", "Code"), ("elements", "Element")].into_iter().find(|(it, _)| call.path.is_ident(it))?;
    let words = call.tokens.clone().into_iter().map(|token| token.to_string());
    let variants = BTreeSet::from_iter(words.filter(|word| word.starts_with(char::is_uppercase)));
    let members = variants.into_iter().map(|variant| (format!("{name}::{variant}"), "{}".into())).collect();
    Some((name.into(), Definition { is_enum: true, members }))
}

fn members(owner: &str, fields: &Fields) -> Vec<(String, String)> {
    let written = fields.iter().filter(|field| !has_word(&field.attrs, "skip"));
    if let Fields::Unnamed(_) = fields {
        return vec![(owner.into(), Vec::from_iter(written.map(|field| spelled(&field.ty))).join(","))];
    }
    let tag = |field: &syn::Field| format!("{owner}.{}", tag_name(&field.attrs, field.ident.as_ref().unwrap()));
    written.map(|field| (tag(field), spelled(&field.ty))).collect()
}

/// The arguments of the `derive` and `serde` attributes.
fn arguments(attributes: &[Attribute]) -> Vec<String> {
    let relevant = attributes.iter().filter(|it| it.path().is_ident("derive") || it.path().is_ident("serde"));
    let lists = relevant.filter_map(|attribute| attribute.meta.require_list().ok());
    lists.flat_map(|list| list.tokens.clone()).map(|token| token.to_string()).collect()
}

fn has_word(attributes: &[Attribute], word: &str) -> bool {
    arguments(attributes).iter().any(|argument| argument == word)
}

/// The name that is written, which `#[serde(rename = "…")]` may set.
fn tag_name(attributes: &[Attribute], name: &syn::Ident) -> String {
    let renamed = arguments(attributes).into_iter().skip_while(|argument| argument != "rename").nth(2);
    renamed.map_or_else(|| name.to_string(), |quoted| quoted.trim_matches('"').into())
}

/// A type without spaces or wrappers. For example, `Vec<Arc<Table>>` is `Vec<Table>`.
fn spelled(ty: &syn::Type) -> String {
    let text = ty.to_token_stream().to_string().replace(['&', '\''], "").replace('<', " < ").replace('>', " > ");
    let text = text.replace('(', "( ").replace('[', "[ ");
    let mut spelled = String::new();
    // For each bracket that is open, whether it is kept.
    let mut brackets = Vec::new();
    let mut previous = "";
    for word in text.split_whitespace() {
        let is_kept = match word {
            "<" => *brackets.push_mut(!TRANSPARENT.contains(&previous)),
            ">" => brackets.pop().unwrap_or(true),
            _ => !TRANSPARENT.contains(&word),
        };
        if is_kept {
            spelled += word;
        }
        previous = word;
    }
    spelled
}
