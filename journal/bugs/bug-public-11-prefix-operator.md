# A prefix operator took too little

**Who found it.** The tester who began from other systems' public reports (a model).

**How it showed.** `2 * |/ a + b` took the root of `a` alone.

**Cause.** The parser has other precedences than PostgreSQL, and the binder patched three shapes of the result.

**Fix.** The dialect parses prefix operators itself, and the three patches are gone.

**Test.** `a_prefix_operator_takes_the_operand_that_it_does_in_postgresql`, in `testing/engine/tests/writes/grammar.rs`.
