# One signed page could use up its signer's rate

**How it showed.** A page that kept sending requests had those of its signer, and of all the signer's other pages,
refused for the role's `RATE LIMIT`.

**Cause.** All of them were counted in the signer's one bucket.

**Fix.** Each signed token first has to pass a bucket of its own, which allows half of the signer's rate.

**Test.** `one_page_leaves_half_of_its_signers_rate` in `crates/gateway/src/access/rates.rs`.

**Cost.** One page gets at most half of the rate, rounded up.
