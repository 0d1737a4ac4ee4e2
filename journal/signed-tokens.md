# A page may see one customer's rows

**Problem.** A customer's page could not subscribe at all: its origin was refused, and any token that it held would have read the whole view.
A backend must be able to give out a narrow right that every gateway accepts.

**Options.**

| option | what it costs |
| --- | --- |
| an ordinary token for each page, with a row filter | a change of the catalog for each page, and something to clean up |
| an HMAC with a key that all gateways are given | one more secret to distribute and rotate, and no link to a role |
| an HMAC keyed by the digest of the signer's token | the catalog stores that digest, so a backup would be enough to forge tokens |
| an Ed25519 key derived from the signer's token | 32 more bytes for each token in the catalog, and one signature check for each opening |

**Choice.** The last. The catalog keeps only the public key, replacing the signer revokes all that it signed, and a backend can sign by
itself with any JWT library. The server's own token cannot sign, because a person chose it, and a signature would let any page test guesses at it.
The seed is a prefixed SHA-256 and not an HMAC, since an HMAC hashes a long key first, and that hash is the digest which the catalog stores.

**What could leak, and what is done about it.**

- *Errors.* A message may quote a value, as `invalid input syntax for integer: "ada"` does. A page gets only codes and a fixed sentence.
- *Timing.* A page is woken only by its own changes and by its own timer, and the times that it sees are the log's ticks. A query that is slow
  for one customer is slow for all, and that remains visible.
- *`after`.* Every time that cannot be resumed from gets the same 410. A success shows only that the same values had a subscriber.
- *Other paths.* A request with a signed token never carries a principal, so no other handler can mistake it for its signer.
- *Expiry* is judged by commit time, so it is the same at every gateway, and no later time is ever sent.

**An independent attempt** to read another customer's rows failed, and is kept as `testing/program/api/other_customers.rs`. It tried forged and expired tokens,
values that might be cut or rounded into another's, queries that might share a digest, resumption, errors, casts on views that share a plan, listings, leases and cursors.
A page can still learn that some row breaks its query, even if the row is another customer's. It can also resume from up to a minute before its token was signed.
