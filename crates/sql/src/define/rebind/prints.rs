//! Tells whether a stored text can be trusted to say what was written.
//!
//! Release 0.1.0 stored the parser's print of a view's query, and those up to 0.3.0 that of a default or a constraint.
//! The print leaves a quote undoubled after another quote or a backslash, and writes `- -x` as a comment. So `'a''''b'`
//! is printed as `'a''b'`, which binds without an error. Only the stored form still has the right constant.

use std::collections::BTreeMap;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::Value;
use deltaflow_scalar::Expr;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Token, Tokenizer, Whitespace};

/// Where a print may differ from what was written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LostQuotes {
    /// A constant may have other content, or may have ended too soon.
    OfConstant,
    /// The same may be so of a quoted name.
    OfName,
}

impl LostQuotes {
    /// What `sql` may have lost. `None` means that it says what was written, or else cannot be parsed at all.
    pub(super) fn possible_in(sql: &str) -> Option<Self> {
        let mut lost = None;
        for token in tokens(sql) {
            lost = lost.max(match token {
                // A print is one line, so this text was stored as it was written.
                Token::Whitespace(Whitespace::Newline) if lost.is_none() => return None,
                Token::Whitespace(Whitespace::SingleLineComment { .. }) => Some(Self::OfConstant),
                Token::SingleQuotedString(text) | Token::NationalStringLiteral(text) if is_doubtful(&text, '\'') => {
                    Some(Self::OfConstant)
                }
                Token::Word(word) if is_doubtful(&word.value, '"') => Some(Self::OfName),
                _ => None,
            });
        }
        lost
    }
}

/// Whether a print of this `text`, between two of this `quote`, may stand for another.
fn is_doubtful(text: &str, quote: char) -> bool {
    text.contains(quote) || text.ends_with('\\')
}

/// How often each constant occurs in a bound form.
#[derive(Default)]
pub(super) struct ConstantCounts(BTreeMap<Value, usize>);

impl ConstantCounts {
    /// Whether `others` has each of these at least as often. A later binder may add constants, but a misprint loses one.
    pub(super) fn are_among(&self, others: &Self) -> bool {
        self.0.iter().all(|(value, count)| others.0.get(value) >= Some(count))
    }

    /// Whether `sql`, which is now bound to the constants `bound`, can be trusted to have given these. A corrected binder may
    /// change any constant, so it is enough that each text which a print could have damaged is here as `sql` has it.
    pub(super) fn agree_with(&self, sql: &str, bound: &Self) -> bool {
        let mut doubtful = Self::default();
        for token in tokens(sql) {
            match token {
                Token::Whitespace(Whitespace::SingleLineComment { .. }) => return self.are_among(bound),
                Token::SingleQuotedString(text) | Token::NationalStringLiteral(text) if is_doubtful(&text, '\'') => {
                    doubtful.add(&Value::from(&*text));
                }
                _ => {}
            }
        }
        let has_quote = |value: &Value| matches!(value, Value::Bytes(bytes) if bytes.contains(&b'\''));
        let quoted =
            Self(self.0.iter().filter(|(it, _)| has_quote(it)).map(|(it, &count)| (it.clone(), count)).collect());
        self.are_among(bound) || doubtful.are_among(self) && quoted.are_among(bound)
    }

    /// The print `sql`, with each of these constants as it should have been printed.
    pub(super) fn mend(&self, sql: &str) -> String {
        let texts =
            self.0.keys().filter_map(|it| if let Value::Bytes(bytes) = it { str::from_utf8(bytes).ok() } else { None });
        texts.filter(|text| text.contains('\'')).fold(sql.into(), |sql, text| {
            let printed = sqlparser::ast::Value::SingleQuotedString(text.into()).to_string();
            sql.replace(&printed, &format!("'{}'", text.replace('\'', "''")))
        })
    }

    fn add(&mut self, value: &Value) {
        *self.0.entry(value.clone()).or_default() += 1;
    }

    fn add_all_in(&mut self, expr: &Expr) {
        expr.visit(&mut |part| {
            if let Expr::Literal(value, _) = part {
                self.add(value);
            }
        });
    }
}

pub(super) fn constants_of_query(relation: &Relation) -> ConstantCounts {
    let mut counts = ConstantCounts::default();
    for part in relation.parts() {
        if let Operator::Constant { rows, .. } = part.operator() {
            rows.iter().flatten().for_each(|value| counts.add(value));
        }
        part.operator().exprs().into_iter().for_each(|expr| counts.add_all_in(expr));
    }
    counts
}

pub(super) fn constants_of_rule(expr: &Expr) -> ConstantCounts {
    let mut counts = ConstantCounts::default();
    counts.add_all_in(expr);
    counts
}

/// The tokens of `sql`, with its white space. There are none if it has a quote that is never closed.
pub(super) fn tokens(sql: &str) -> Vec<Token> {
    Tokenizer::new(&PostgreSqlDialect {}, sql).tokenize().unwrap_or_default()
}
