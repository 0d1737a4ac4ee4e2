//! Converts text from a database whose encoding is not UTF-8.
//!
//! PostgreSQL ends a stream or a copy at the first character that it cannot convert. So a source takes its rows in the
//! database's own encoding, and converts them by a table that the server has given it.
//!
//! Invariant: text with a character that has no equivalent becomes bytes that are not UTF-8, so its row is set aside.

use std::collections::HashMap;

use bytes::Bytes;
use deltaflow_model::Result;

use crate::postgres::connection::{PostgresConnection, malformed};

/// The longest character of any encoding that a database can have.
const MAX_CHARACTER_BYTES: usize = 4;
/// Lists each character beyond ASCII that can be converted, as its code and itself. In a database's encoding, every byte
/// of such a character is above 127, and a character of three or four bytes begins with 143 or 142. The server says
/// that it cannot convert one only by an error, so each is tried in a block of its own.
const CHARACTERS_QUERY: &str = "
    DO $$ DECLARE
        longest int := pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding()));
        code text;
        characters text[];
    BEGIN
        FOR code IN
            WITH bytes AS (SELECT to_hex(n) AS byte FROM generate_series(128, 255) AS n),
                pairs AS (SELECT a.byte || b.byte AS pair FROM bytes AS a, bytes AS b)
            SELECT byte FROM bytes
            UNION ALL SELECT pair FROM pairs WHERE longest > 1
            UNION ALL SELECT '8f' || pair FROM pairs WHERE longest > 2
            UNION ALL SELECT '8e' || to_hex(n) || pair FROM generate_series(161, 167) AS n, pairs WHERE longest > 3
        LOOP BEGIN
            characters := array_append(characters,
                code || ':' || encode(convert(decode(code, 'hex'), getdatabaseencoding(), 'UTF8'), 'hex'));
        EXCEPTION WHEN untranslatable_character OR character_not_in_repertoire THEN NULL;
        END; END LOOP;
        PERFORM set_config('deltaflow.characters', array_to_string(characters, ' '), false);
    END $$;
    SELECT current_setting('deltaflow.characters')";

/// The encoding of the database that a source reads.
pub(super) struct DatabaseEncoding {
    /// The name by which to ask the server for text as it is stored.
    pub name: String,
    /// The UTF-8 of each character beyond ASCII, by its code. It is empty if no conversion is needed.
    characters: HashMap<Vec<u8>, Vec<u8>>,
}

impl DatabaseEncoding {
    pub(super) async fn read(control: &mut PostgresConnection) -> Result<Self> {
        let name = control.query_value("SHOW server_encoding").await?.ok_or_else(malformed)?;
        let mut characters = HashMap::new();
        // `SQL_ASCII` says nothing of what the bytes mean, so they are taken to be UTF-8.
        if !matches!(&*name, "UTF8" | "SQL_ASCII") {
            for character in control.query_value(CHARACTERS_QUERY).await?.ok_or_else(malformed)?.split(' ') {
                let (code, utf8) = character.split_once(':').ok_or_else(malformed)?;
                characters.insert(from_hex(code).ok_or_else(malformed)?, from_hex(utf8).ok_or_else(malformed)?);
            }
        }
        Ok(Self { name, characters })
    }

    /// Converts text that the server has sent to UTF-8.
    pub(super) fn decode(&self, text: Bytes) -> Bytes {
        if self.characters.is_empty() || text.is_ascii() {
            return text;
        }
        let mut utf8 = Vec::with_capacity(2 * text.len());
        let mut rest = &text[..];
        while let Some(&first) = rest.first() {
            let known = |length| Some((length, &self.characters.get(rest.get(..length)?)?[..]));
            let (length, character) = match first.is_ascii() {
                true => (1, &rest[..1]),
                false => (1..=MAX_CHARACTER_BYTES).find_map(known).unwrap_or((1, b"\xff")),
            };
            utf8.extend_from_slice(character);
            rest = &rest[length..];
        }
        utf8.into()
    }

    /// Converts a short statement to this encoding.
    pub(super) fn encode(&self, statement: &str) -> Vec<u8> {
        let code = |character: char| {
            let utf8 = character.to_string().into_bytes();
            self.characters.iter().find(|(_, known)| **known == utf8).map_or(utf8.clone(), |(code, _)| code.clone())
        };
        statement.chars().flat_map(code).collect()
    }
}

fn from_hex(digits: &str) -> Option<Vec<u8>> {
    (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok()).collect()
}
