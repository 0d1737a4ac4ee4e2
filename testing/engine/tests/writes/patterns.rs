//! Compares regular expressions and `SIMILAR TO` with PostgreSQL's: what matches, how far, and what each group has.

use deltaflow_tests::dice::{Dice, seeds};
use deltaflow_tests::postgres::Postgres;
use itertools::Itertools;

use crate::pair::{Pair, ask};

fn pair_with_texts(postgres: &Postgres, collation: &str, texts: impl IntoIterator<Item = String>) -> Pair {
    let mut pair = Pair::new(postgres);
    pair.run(&format!(r#"CREATE TABLE texts (t text COLLATE "{collation}")"#));
    pair.run(&format!("INSERT INTO texts VALUES {}", texts.into_iter().map(|text| format!("('{text}')")).join(", ")));
    pair
}

/// The queries to which the two give other rows, or that only one of them refuses.
fn differing(pair: &mut Pair, queries: impl IntoIterator<Item = String>) -> Vec<String> {
    let differs = |sql: String| {
        let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| ask(client, &sql).unwrap_or_default());
        (ours != theirs).then(|| {
            format!("{sql}: {:?}", ours.iter().zip_longest(&theirs).find(|it| it.clone().left() != it.clone().right()))
        })
    };
    queries.into_iter().filter_map(differs).collect()
}

fn uses(pattern: &str, flags: &str) -> String {
    format!(
        "SELECT t, regexp_match(t, '{pattern}', '{flags}'), regexp_replace(t, '{pattern}', '<\\&,\\1>', 'g{flags}') FROM texts"
    )
}

fn random_pattern(dice: &Dice, depth: usize) -> String {
    let part = || {
        let atom = match dice.roll(12) {
            0..4 if depth > 0 => format!("({}{})", dice.pick(&["", "", "?:"]), random_pattern(dice, depth - 1)),
            4 => return dice.pick(&["^", "$", r"\m", r"\M", r"\y", r"\Y"]).into(),
            _ => dice.pick(&["a", "a", "b", "b", "ab", ".", "[ab]", "[^a]", r"\w", " ", "é"]).into(),
        };
        let quantifier =
            dice.pick(&["", "", "", "", "*", "*", "+", "?", "{2}", "{0,2}", "{1,2}", "{2,}", "{1,1}", "{0}"]);
        format!("{atom}{quantifier}{}", if !quantifier.is_empty() && dice.percent(25) { "?" } else { "" })
    };
    dice.several(1..=dice.within(1..=3), || dice.several(dice.within(0..=1)..=3, part).concat()).join("|")
}

#[test]
fn matches_and_their_groups_end_where_they_do_in_postgresql() {
    let postgres = Postgres::start_with_unicode();
    compare_matches(&postgres, "C");
    compare_matches(&postgres, "default");
}

fn compare_matches(postgres: &Postgres, collation: &str) {
    let dice = Dice::new(0);
    let text = || dice.several(0..=9, || dice.pick(&["a", "a", "a", "b", "b", "b", " ", "é", "A", "\n"])).concat();
    let mut pair = pair_with_texts(postgres, collation, dice.several(40..=40, text));
    let query = |seed| {
        let dice = Dice::new(seed);
        uses(&random_pattern(&dice, 2), dice.pick(&["", "", "", "i", "n", "w", "p"]))
    };
    let wrong = differing(&mut pair, seeds(0..500).map(query));
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn patterns_are_read_as_in_postgresql() {
    let postgres = Postgres::start_with_unicode();
    compare_readings(&postgres, "C");
    compare_readings(&postgres, "default");
}

fn compare_readings(postgres: &Postgres, collation: &str) {
    const TOKENS: &str = r"[ [ [ [^ ] ] ] - - ^ a b Z _ % . & && ~~ # ( ) (?: (?#x) | * + ? { } {1} {1, , \ \\ \d \W \S \b \B \e \cJ \x41
        \u0061 \101 \0 \] \< [:alpha:] [:upper:] [:punct:] [:cntrl:] [:word:] [.-.] [.a.] [=a=] [[:<:]] [[:>:]] ***: ***= (?i) (?x) é";
    let texts = [
        "",
        "a",
        "b",
        "A",
        "z",
        "ab",
        "a-b",
        "a b",
        "[a]",
        "^_%",
        "a&b~",
        "\\",
        "{1}",
        "É é",
        "a\nb",
        "#.1",
        "\u{212a}k",
    ];
    let mut pair = pair_with_texts(postgres, collation, texts.map(String::from));
    let tokens = Vec::from_iter(TOKENS.split_whitespace().chain([" "]));
    let queries = |seed| {
        let dice = Dice::new(seed);
        let some = || dice.several(0..=3, || dice.pick(&tokens)).concat();
        let pattern = if dice.percent(50) { format!("{}[{}]", some(), some()) } else { some() };
        let parts =
            dice.several(3..=3, || dice.pick(&["", "%", "%", "_", "a*", "(a|ab)", "[[:alpha:]_]+"])).join("#\"");
        [
            uses(&pattern, dice.pick(&["", "", "i", "x", "n", "q"])),
            format!("SELECT t, t SIMILAR TO '{pattern}%', similar_to_escape('{pattern}', '#') FROM texts"),
            // PostgreSQL defines this form in SQL, and so always gives it the default collation.
            format!(r#"SELECT t, substring(t COLLATE "default" FROM '{parts}' FOR '#') FROM texts"#),
        ]
    };
    let wrong = differing(&mut pair, seeds(0..300).flat_map(queries));
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn patterns_match_any_case_of_unicode_as_in_postgresql() {
    // Each letter has a case that does not map back to it, or that takes another number of bytes.
    const LETTERS: [&str; 20] = [
        "k", "K", "\u{212a}", "s", "ſ", "i", "I", "İ", "ı", "σ", "ς", "Σ", "ǆ", "ǅ", "Ǆ", "ß", "ẞ", "Ⱥ", "\u{2003}",
        "\u{301}",
    ];
    let postgres = Postgres::start_with_unicode();
    let dice = Dice::new(0);
    let texts = dice.several(40..=40, || dice.several(1..=6, || dice.pick(&LETTERS)).concat());
    let mut pair = pair_with_texts(&postgres, "default", texts);
    let queries = |seed| {
        let dice = Dice::new(seed);
        let forms = r"# # # #+ [#] [^#] [#-ẞ] [^a-#] [[.#.]] [[=#=]] [[:upper:]] [^[:lower:]] \w \W \s \m \Y [\W#]";
        let forms = Vec::from_iter(forms.split(' '));
        let pattern = dice.several(1..=2, || dice.pick(&forms).replace('#', dice.pick(&LETTERS))).concat();
        let like = dice.several(1..=2, || dice.pick(&LETTERS)).join(dice.pick(&["", "_", "%"]));
        [
            uses(&pattern, dice.pick(&["", "i", "i", "i", "ix"])),
            format!("SELECT t, t ~* '{pattern}', t ILIKE '%{like}%', '{like}' ILIKE t, initcap(t) FROM texts"),
        ]
    };
    let wrong = differing(&mut pair, seeds(0..300).flat_map(queries));
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
