//! Rewrites the tokens of the few constructs that `sqlparser` would parse differently from PostgreSQL.

use deltaflow_scalar::work;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan, Word};

use super::{is_word, keyword};

/// A word that no client can write, with which no query can begin, and which the dialect skips before an expression.
pub(super) const NOT_A_QUERY: &str = "NOT A QUERY";

/// A type that no client can write, which stands for that of the query's column in `CREATE TABLE t (a, b) AS query`.
pub(crate) const TYPE_OF_QUERY: &str = "AS IN THE QUERY";

pub(super) fn respelled(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let mut spelled: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    let mut rest = tokens;
    while let Some(token) = take_operator(&mut rest).or_else(|| rest.split_off_first()) {
        // A quoted text continues in one that begins on a later line.
        if let (Some(TokenWithSpan { token: Token::SingleQuotedString(start), span }), Token::SingleQuotedString(more)) =
            (spelled.last_mut(), &token.token)
            && span.end.line < token.span.start.line
        {
            start.push_str(more);
            span.end = token.span.end;
            continue;
        }
        match respelling(
            &token.token,
            spelled.last().map(|before| &before.token),
            rest.first().map(|after| &after.token),
        ) {
            Some(others) => spelled.extend(others.into_iter().map(|other| TokenWithSpan::new(other, token.span))),
            None => spelled.push(token.clone()),
        }
    }
    for at in (0..spelled.len()).rev() {
        respell_grouping(&mut spelled, at);
        enclose_frame_offset(&mut spelled, at);
        open_query_of_value(&mut spelled, at);
        mark_list_of_queries(&mut spelled, at);
        move_interval_precision(&mut spelled, at);
        name_trim_function(&mut spelled, at);
        escape_misprinted_text(&mut spelled[at].token);
    }
    // This one changes earlier tokens, so it has a pass of its own.
    let mut at = 0;
    while at < spelled.len() {
        move_frame_exclusion(&mut spelled, at);
        at += 1;
    }
    give_types_to_column_names(&mut spelled);
    spelled
}

/// `sqlparser` wants a type for each column of `CREATE TABLE t (a, b) AS query`. So each gets [`TYPE_OF_QUERY`].
fn give_types_to_column_names(tokens: &mut Vec<TokenWithSpan>) {
    let first = |wanted: Token| tokens.iter().position(|token| token.token == wanted);
    let Some((open, close)) = first(Token::LParen).zip(first(Token::RParen)).filter(|(open, close)| open < close)
    else {
        return;
    };
    let begins_with = |wanted| tokens[..open].iter().any(|token| keyword(&token.token) == wanted);
    let is_name = |item: &[TokenWithSpan]| matches!(item, [TokenWithSpan { token: Token::Word(_), .. }]);
    if has_words(tokens, 0, &["create"])
        && begins_with(Keyword::TABLE)
        && !begins_with(Keyword::AS)
        && (has_words(tokens, close + 1, &["as"]) || has_words(tokens, close + 1, &["with"]))
        && tokens[open + 1..close].split(|token| token.token == Token::Comma).all(is_name)
    {
        let names = tokens[open + 1..=close].chunks(2);
        let typed =
            names.flat_map(|pair| [pair[0].token.clone(), pseudo_function(TYPE_OF_QUERY), pair[1].token.clone()]);
        let typed = Vec::from_iter(typed);
        replace(tokens, open + 1, close - open, typed);
    }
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

/// After `= ANY (`, `= (` or `SELECT (`, `sqlparser` recognises a query only by its first word. So `(a) UNION b`
/// becomes `SELECT * FROM (a) AS q UNION b`.
fn open_query_of_value(tokens: &mut Vec<TokenWithSpan>, at: usize) {
    use Keyword::{ALL, ANY, EXCEPT, INTERSECT, NoKeyword, SELECT, SOME, UNION};
    let [earlier @ .., last, outer, inner] = &tokens[..=at] else { return };
    let is_value = match keyword(&last.token) {
        ALL | ANY | SOME => earlier.last().is_some_and(|operator| keyword(&operator.token) == NoKeyword),
        word => word == SELECT || matches!(last.token, Token::Eq | Token::Lt | Token::Gt),
    };
    if !is_value || [&outer.token, &inner.token] != [&Token::LParen; 2] {
        return;
    }
    let span = inner.span;
    if let Some(after) = after_brackets(tokens, at)
        && tokens.get(after).is_some_and(|next| matches!(keyword(&next.token), EXCEPT | INTERSECT | UNION))
    {
        work::spend(4 * (tokens.len() - at));
        let word = Token::make_keyword;
        let placed = |token| TokenWithSpan::new(token, span);
        tokens.splice(after..after, [word("AS"), word("q")].map(placed));
        tokens.splice(at..at, [word("SELECT"), Token::Mul, word("FROM")].map(placed));
    }
}

/// In `IN ((SELECT 1), 2)` and `IN ((SELECT 1) + 2)`, `sqlparser` takes the first query for all that is in the brackets.
/// So [`NOT_A_QUERY`] is put before it.
fn mark_list_of_queries(tokens: &mut Vec<TokenWithSpan>, at: usize) {
    use Keyword::{EXCEPT, FETCH, FOR, INTERSECT, LIMIT, OFFSET, ORDER, SELECT, UNION, VALUES, WITH};
    if !has_words(tokens, at, &["in", "(", "("]) {
        return;
    }
    let first = tokens[at + 1..].iter().find(|token| token.token != Token::LParen);
    if first.is_some_and(|first| matches!(keyword(&first.token), SELECT | VALUES | WITH))
        && let Some(next) = after_brackets(tokens, at + 2).and_then(|after| tokens.get(after))
        && next.token != Token::RParen
        && !matches!(keyword(&next.token), EXCEPT | FETCH | FOR | INTERSECT | LIMIT | OFFSET | ORDER | UNION)
    {
        replace(tokens, at + 2, 0, [pseudo_function(NOT_A_QUERY)]);
    }
}

/// The position after the bracket that closes the one at position `open`.
fn after_brackets(tokens: &[TokenWithSpan], open: usize) -> Option<usize> {
    let mut depth = 0;
    let closes = |token: &TokenWithSpan| {
        work::spend(4);
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        depth == 0
    };
    tokens[open..].iter().position(closes).map(|length| open + length + 1)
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

/// Whether these words or signs come at position `at`.
fn has_words(tokens: &[TokenWithSpan], at: usize, words: &[&str]) -> bool {
    let is_next = |(word, token): (&&str, &TokenWithSpan)| match (&token.token, *word) {
        (Token::Word(_), _) => is_word(&token.token, word),
        (Token::LParen, "(") | (Token::RParen, ")") | (Token::Comma, ",") | (Token::DoubleColon, "::") => true,
        _ => false,
    };
    tokens.get(at..at + words.len()).is_some_and(|found| words.iter().zip(found).all(is_next))
}

/// Replaces `count` tokens from position `at` on.
fn replace(tokens: &mut Vec<TokenWithSpan>, at: usize, count: usize, new: impl IntoIterator<Item = Token>) {
    work::spend(4 * (tokens.len() - at));
    let span = tokens[at.min(tokens.len() - 1)].span;
    tokens.splice(at..at + count, new.into_iter().map(|token| TokenWithSpan::new(token, span)));
}

/// The name of a function that stands for syntax which `sqlparser` lacks. It prints as `text`, without quotes.
fn pseudo_function(text: &str) -> Token {
    Token::Word(Word { value: text.into(), quote_style: None, keyword: Keyword::NoKeyword })
}

/// `sqlparser` knows neither nested grouping sets nor `GROUP BY DISTINCT`. So `GROUPING SETS (...)`, an empty `()`
/// within them, and `DISTINCT` each become a call, which prints as it was written.
fn respell_grouping(tokens: &mut Vec<TokenWithSpan>, at: usize) {
    if has_words(tokens, at, &["grouping", "sets", "("]) {
        replace(tokens, at, 2, [pseudo_function("GROUPING SETS")]);
    } else if has_words(tokens, at, &["(", "(", ")"]) || has_words(tokens, at, &[",", "(", ")"]) {
        replace(tokens, at + 1, 0, [pseudo_function("")]);
    } else if has_words(tokens, at, &["group", "by", "distinct"]) {
        replace(tokens, at + 2, 1, [pseudo_function("DISTINCT"), Token::LParen, Token::RParen, Token::Comma]);
        // The word was respelled before it got a comma in front.
        if has_words(tokens, at + 6, &["(", ")"]) {
            replace(tokens, at + 6, 0, [pseudo_function("")]);
        }
    } else if has_words(tokens, at, &["group", "by", "all"])
        && tokens.get(at + 3).is_some_and(|next| next.token != Token::RParen)
    {
        replace(tokens, at + 2, 1, []);
    }
}

/// `sqlparser` has no `EXCLUDE` in a frame. So `(ORDER BY a ROWS 1 PRECEDING EXCLUDE TIES)` becomes
/// `(PARTITION BY "exclude ties"() ORDER BY a ROWS 1 PRECEDING)`, and the binder takes that key out again.
fn move_frame_exclusion(tokens: &mut Vec<TokenWithSpan>, at: usize) {
    let phrases: [&[&str]; 4] = [&["current", "row"], &["group"], &["ties"], &["no", "others"]];
    let is_here = |words: &&[&str]| has_words(tokens, at + 1, words) && has_words(tokens, at + 1 + words.len(), &[")"]);
    let Some(words) = has_words(tokens, at, &["exclude"]).then(|| phrases.into_iter().find(is_here)).flatten() else {
        return;
    };
    let mut depth = 0;
    let opens = |token: &TokenWithSpan| {
        work::spend(4);
        depth += i32::from(token.token == Token::RParen) - i32::from(token.token == Token::LParen);
        depth < 0
    };
    let Some(open) = tokens[..at].iter().rposition(opens) else { return };
    let names_window = matches!(&tokens[open + 1].token, Token::Word(word) if word.keyword == Keyword::NoKeyword);
    let start = open + 1 + usize::from(names_window);
    let key = [Token::make_word(&format!("exclude {}", words.join(" ")), Some('"')), Token::LParen, Token::RParen];
    replace(tokens, at, 1 + words.len(), []);
    if has_words(tokens, start, &["partition", "by"]) {
        replace(tokens, start + 2, 0, key.into_iter().chain([Token::Comma]));
    } else {
        replace(tokens, start, 0, ["PARTITION", "BY"].map(Token::make_keyword).into_iter().chain(key));
    }
}

/// `sqlparser` wants characters before the `FROM` of `trim(LEADING FROM text)`, and forgets the side in
/// `trim(LEADING text, characters)`. So both become calls of `ltrim`.
fn name_trim_function(tokens: &mut Vec<TokenWithSpan>, at: usize) {
    if !has_words(tokens, at, &["trim", "("]) {
        return;
    }
    let sides = [("both", "btrim"), ("leading", "ltrim"), ("trailing", "rtrim")];
    let side = sides.into_iter().find(|(side, _)| has_words(tokens, at + 2, &[side]));
    let start = at + 2 + usize::from(side.is_some());
    let has_from = has_words(tokens, start, &["from"]);
    if has_from || is_list(&tokens[start..]) {
        let function = Token::make_word(side.map_or("btrim", |(_, function)| function), None);
        replace(tokens, at, start + usize::from(has_from) - at, [function, Token::LParen]);
    }
}

/// Whether `tokens`, which begin within brackets, have a comma directly within those.
fn is_list(tokens: &[TokenWithSpan]) -> bool {
    let mut depth = 0;
    let ends_item = |TokenWithSpan { token, .. }: &&TokenWithSpan| {
        work::spend(4);
        depth += i32::from(matches!(token, Token::LParen | Token::LBracket));
        depth -= i32::from(matches!(token, Token::RParen | Token::RBracket));
        depth < 0 || depth == 0 && *token == Token::Comma
    };
    tokens.iter().find(ends_item).is_some_and(|end| end.token == Token::Comma)
}

/// `sqlparser` prints a quote undoubled after another or after a backslash, and the print of a default or a constraint is
/// its definition. So a text that has such a quote becomes an `E'...'`, which is printed faithfully.
fn escape_misprinted_text(token: &mut Token) {
    if let Token::SingleQuotedString(text) = token
        && (text.contains("''") || text.contains("\\'"))
    {
        *token = Token::EscapedStringLiteral(std::mem::take(text));
    }
}

/// In `'1 day'::interval PRECEDING`, `sqlparser` stops after the quotes. So they are put in brackets.
fn enclose_frame_offset(tokens: &mut Vec<TokenWithSpan>, at: usize) {
    let is_offset = has_words(tokens, at + 1, &["::"])
        && (has_words(tokens, at + 3, &["preceding"]) || has_words(tokens, at + 3, &["following"]));
    if is_offset && let text @ Token::SingleQuotedString(_) = tokens[at].token.clone() {
        replace(tokens, at, 1, [Token::LParen, text, Token::RParen]);
    }
}

fn respelling(token: &Token, before: Option<&Token>, after: Option<&Token>) -> Option<Vec<Token>> {
    let word = Token::make_keyword;
    match token {
        // `sqlparser` loses the quotes around the name in `TABLE "T"`. In `x AS table`, the word is a column's name.
        Token::Word(table)
            if table.keyword == Keyword::TABLE
                && before.is_none_or(may_precede_query)
                && after.is_some_and(may_name_table) =>
        {
            Some(vec![word("SELECT"), Token::Mul, word("FROM")])
        }
        // `sqlparser` takes `ISNULL` for an alias.
        Token::Word(test) if test.quote_style.is_none() && test.value.eq_ignore_ascii_case("isnull") => {
            Some(vec![word("IS"), word("NULL")])
        }
        // No table inherits from another, so `ONLY` before a table's name means nothing.
        Token::Word(only) if only.keyword == Keyword::ONLY && before.is_some_and(may_precede_table) => Some(Vec::new()),
        // `top` is a keyword only in other dialects.
        Token::Word(top) if top.keyword == Keyword::TOP => {
            Some(vec![Token::Word(Word { keyword: Keyword::NoKeyword, ..top.clone() })])
        }
        // `:=` is the older way to name an argument.
        Token::Assignment => Some(vec![Token::RArrow]),
        Token::CustomBinaryOperator(operator) => operator_and_signs(operator),
        _ => None,
    }
}

fn may_name_table(token: &Token) -> bool {
    use Keyword::{EXCEPT, FROM, INTERSECT, LIMIT, ORDER, UNION, WHERE};
    matches!(token, Token::Word(word) if !matches!(word.keyword, EXCEPT | FROM | INTERSECT | LIMIT | ORDER | UNION | WHERE))
}

fn may_precede_table(token: &Token) -> bool {
    matches!(keyword(token), Keyword::FROM | Keyword::JOIN | Keyword::UPDATE)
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
        "->" => Some(Token::Arrow),
        "->>" => Some(Token::LongArrow),
        "=>" => Some(Token::RArrow),
        "<<" => Some(Token::ShiftLeft),
        ">>" => Some(Token::ShiftRight),
        _ => return None,
    };
    let signs = signs.chars().map(|sign| if sign == '+' { Token::Plus } else { Token::Minus });
    Some(operator.into_iter().chain(signs).collect())
}
