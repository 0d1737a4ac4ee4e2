//! Prints a decimal that Avro or Kafka Connect gives as an unscaled integer and a scale.

use dashu_int::IBig;

/// The longest integer that is read. It holds more than the thousand digits that a `numeric` may be declared with.
const MAX_BYTES: usize = 1024;
/// The largest scale that a `numeric` may be declared with. Beyond it an exponent keeps the text short.
const MAX_PLAIN_SCALE: u64 = 1000;

/// The text that PostgreSQL gives for the big-endian integer `unscaled` divided by ten to the power `scale`, or `None`
/// if the integer is too long. For example, 5 with scale 2 is `0.05`, and with scale -2 it is `500`.
pub(crate) fn text(unscaled: &[u8], scale: i64) -> Option<String> {
    let number = (unscaled.len() <= MAX_BYTES).then(|| IBig::from_be_bytes(unscaled).to_string())?;
    if scale.unsigned_abs() > MAX_PLAIN_SCALE {
        return Some(format!("{number}e{}", -i128::from(scale)));
    }
    let places = scale.unsigned_abs() as usize;
    if scale <= 0 {
        return Some(if number == "0" { number } else { number + &"0".repeat(places) });
    }
    let (sign, digits) = number.split_at(number.starts_with('-').into());
    let digits = format!("{digits:0>width$}", width = places + 1);
    let (whole, fraction) = digits.split_at(digits.len() - places);
    Some(format!("{sign}{whole}.{fraction}"))
}
