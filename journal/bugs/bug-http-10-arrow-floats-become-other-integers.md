# An Arrow float was stored as another integer

**How it showed.** The float 1073741824 became 1073741800 in an integer column, and the decimal 5.00 was refused.

**Cause.** A float was printed with the fewest digits that identify it, and that text was parsed.

**Fix.** A float that has no fraction and is within the range of integers is printed exactly, for a column of integers
or of `numeric`. A decimal whose fraction is zero is read as an integer.

**Test.** `a_float_or_a_decimal_that_is_an_integer_becomes_that_integer`, in `crates/codec/src/decode/tests.rs`.

**Cost.** None.
