//! Rewrites the tokens of the few constructs that `sqlparser` would parse differently from PostgreSQL.

use deltaflow_scalar::work;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::{is_word, keyword};

pub(super) fn respelled(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let mut spelled: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    let mut rest = tokens;
    while let Some(token) = take_operator(&mut rest).or_else(|| rest.split_off_first()) {
        match respelling(&token.token, spelled.last().map(|before| &before.token)) {
            Some(others) => spelled.extend(others.into_iter().map(|other| TokenWithSpan::new(other, token.span))),
            None => spelled.push(token.clone()),
        }
    }
    for at in (0..spelled.len()).rev() {
        open_quantified_query(&mut spelled, at);
        move_interval_precision(&mut spelled, at);
    }
    spelled
}

/// Reduces `OPERATOR(pg_catalog.=)`, which tools write and `sqlparser` barely supports, to the plain operator.
/// Arithmetic operators are left alone, since they have another precedence in that form.
fn take_operator<'a>(tokens: &mut &'a [TokenWithSpan]) -> Option<&'a TokenWithSpan> {
    let [word, open, schema, dot, operator, close, rest @ ..] = *tokens else { return None };
    let frame = [(word, "operator"), (open, "("), (schema, "pg_catalog"), (dot, "."), (close, ")")];
    let is_framed = || frame.iter().all(|(token, word)| is_word(&token.token, word));
    let is_arithmetic = || ["+", "-", "*", "/", "%", "^"].iter().any(|sign| is_word(&operator.token, sign));
    (keyword(&word.token) == Keyword::OPERATOR && is_framed() && !is_arithmetic()).then(|| {
        *tokens = rest;
        operator
    })
}

/// After `= ANY (`, `sqlparser` recognises a query only by its first word. So `(a) UNION b` becomes
/// `SELECT * FROM (a) AS q UNION b`.
fn open_quantified_query(tokens: &mut Vec<TokenWithSpan>, at: usize) {
    use Keyword::{ALL, ANY, EXCEPT, INTERSECT, NoKeyword, SOME, UNION};
    let [.., operator, quantifier, outer, inner] = &tokens[..=at] else { return };
    let is_quantified = matches!([&operator.token, &quantifier.token].map(keyword), [NoKeyword, ALL | ANY | SOME]);
    if !is_quantified || [&outer.token, &inner.token] != [&Token::LParen; 2] {
        return;
    }
    let span = inner.span;
    let mut depth = 0;
    let closes = |token: &TokenWithSpan| {
        work::spend(4);
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0
    };
    if let Some(after) = tokens[at..].iter().position(closes).map(|length| at + length + 1)
        && tokens.get(after).is_some_and(|next| matches!(keyword(&next.token), EXCEPT | INTERSECT | UNION))
    {
        work::spend(4 * (tokens.len() - at));
        let word = Token::make_keyword;
        let placed = |token| TokenWithSpan::new(token, span);
        tokens.splice(after..after, [word("AS"), word("q")].map(placed));
        tokens.splice(at..at, [word("SELECT"), Token::Mul, word("FROM")].map(placed));
    }
}

/// `sqlparser` drops the precision of `INTERVAL (2) '1.234'`. So that becomes the equivalent
/// `INTERVAL '1.234' SECOND (2)`.
fn move_interval_precision(tokens: &mut Vec<TokenWithSpan>, at: usize) {
    let [word, open, _, close, text, ..] = &tokens[at..] else { return };
    let is_text = matches!(
        text.token,
        Token::SingleQuotedString(_)
            | Token::EscapedStringLiteral(_)
            | Token::UnicodeStringLiteral(_)
            | Token::DollarQuotedString(_)
    );
    if is_text
        && keyword(&word.token) == Keyword::INTERVAL
        && [&open.token, &close.token] == [&Token::LParen, &Token::RParen]
    {
        let unit = TokenWithSpan::new(Token::make_keyword("SECOND"), open.span);
        tokens[at + 1..=at + 4].rotate_right(1);
        tokens.insert(at + 2, unit);
    }
}

fn respelling(token: &Token, before: Option<&Token>) -> Option<Vec<Token>> {
    let word = Token::make_keyword;
    match token {
        // `sqlparser` loses the quotes around the name in `TABLE "T"`.
        Token::Word(table) if table.keyword == Keyword::TABLE && before.is_none_or(may_precede_query) => {
            Some(vec![word("SELECT"), Token::Mul, word("FROM")])
        }
        // `sqlparser` takes `ISNULL` for an alias.
        Token::Word(test) if test.quote_style.is_none() && test.value.eq_ignore_ascii_case("isnull") => {
            Some(vec![word("IS"), word("NULL")])
        }
        Token::CustomBinaryOperator(operator) => operator_and_signs(operator),
        _ => None,
    }
}

fn may_precede_query(token: &Token) -> bool {
    use Keyword::{ALL, AS, DISTINCT, EXCEPT, EXPLAIN, INTERSECT, UNION};
    matches!(token, Token::LParen | Token::RParen)
        || matches!(keyword(token), ALL | AS | DISTINCT | EXCEPT | EXPLAIN | INTERSECT | UNION)
}

/// Splits trailing signs off an operator. In `a>=-1`, the sign belongs to the number.
fn operator_and_signs(run: &str) -> Option<Vec<Token>> {
    let (operator, signs) = run.split_at(run.trim_end_matches(['+', '-']).len());
    let operator = match operator {
        "" => None,
        "<" => Some(Token::Lt),
        "<=" => Some(Token::LtEq),
        ">" => Some(Token::Gt),
        ">=" => Some(Token::GtEq),
        "<>" => Some(Token::Neq),
        "<<" => Some(Token::ShiftLeft),
        ">>" => Some(Token::ShiftRight),
        _ => return None,
    };
    let signs = signs.chars().map(|sign| if sign == '+' { Token::Plus } else { Token::Minus });
    Some(operator.into_iter().chain(signs).collect())
}
