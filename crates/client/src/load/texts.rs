//! Turns the text of a file into what the engine reads: UTF-8, and JSON with one object on each line.

use std::fmt;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};

use anyhow::Result;
use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};
use serde::de::{Deserializer, Error as _, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::inputs::{LoadInput, OpenInput};

/// Reads the name of an encoding, as browsers know it.
pub(super) fn encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes())
        .ok_or("Give a name such as windows-1252, utf-16le or shift_jis.")
}

/// The `bytes` of a file in UTF-8. They begin with `magic`, and are in the encoding of their byte order mark, or else in
/// the `given` one. UTF-8 is passed on unchecked, so that a bad byte costs only its row.
pub(super) fn in_utf_8(
    bytes: Box<dyn BufRead + Send>,
    magic: &[u8],
    given: Option<&'static Encoding>,
) -> Box<dyn BufRead + Send> {
    match Encoding::for_bom(magic).map(|(marked, _)| marked).or(given).filter(|&encoding| encoding != UTF_8) {
        Some(encoding) => {
            let decoder = encoding.new_decoder_with_bom_removal();
            Box::new(BufReader::new(Transcoder { bytes, decoder, read_bytes: 0, has_ended: false }))
        }
        None => bytes,
    }
}

/// Copies the elements of a JSON `array` to a temporary file, one on each line, and opens that.
pub(super) fn array_as_lines(mut array: impl BufRead) -> Result<OpenInput> {
    if array.fill_buf()?.starts_with("\u{feff}".as_bytes()) {
        array.consume("\u{feff}".len());
    }
    let copy = tempfile::tempfile()?;
    let mut json = serde_json::Deserializer::from_reader(array);
    json.deserialize_seq(LineWriter(BufWriter::new(&copy)))?;
    json.end()?;
    LoadInput::Stream { name: String::new(), copy: copy.into(), digest: 0 }.open()
}

/// Reads text of some encoding as UTF-8, and fails at bytes that mean nothing in it.
struct Transcoder {
    bytes: Box<dyn BufRead + Send>,
    decoder: Decoder,
    read_bytes: usize,
    has_ended: bool,
}

impl Read for Transcoder {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while !self.has_ended {
            let input = self.bytes.fill_buf()?;
            let is_last = input.is_empty();
            let (result, read, written) = self.decoder.decode_to_utf8_without_replacement(input, out, is_last);
            self.bytes.consume(read);
            self.read_bytes += read;
            self.has_ended = is_last && result == DecoderResult::InputEmpty;
            if let DecoderResult::Malformed(..) = result {
                let name = self.decoder.encoding().name();
                return Err(io::Error::other(format!(
                    "it is not {name} at byte {}, so check --encoding",
                    self.read_bytes
                )));
            } else if written > 0 {
                return Ok(written);
            }
        }
        Ok(0)
    }
}

/// Writes each element of a JSON array as one line.
struct LineWriter<W>(W);

impl<'de, W: Write> Visitor<'de> for LineWriter<W> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut elements: A) -> Result<(), A::Error> {
        // Valid JSON has line breaks only between its tokens.
        while let Some(element) = elements.next_element::<Box<RawValue>>()? {
            writeln!(self.0, "{}", element.get().replace(['\r', '\n'], " ")).map_err(A::Error::custom)?;
        }
        self.0.flush().map_err(A::Error::custom)
    }
}
