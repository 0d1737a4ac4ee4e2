# Any token could keep everyone's refusals out of the audit log

**How it showed.** After a dashboard had been refused 10,000 times, others' refusals were recorded with no token and no address
for the rest of the minute.

**Cause.** All clients shared one allowance of different events.

**Fix.** Each token at each address has an allowance of 100. What is beyond it is counted in a record that still names the token
and the address.

**Test.** `a_flood_of_refusals_hides_no_other_clients` in `testing/program/api/operations.rs`.

**Cost.** One client's refusals lose their detail after 100 different ones in a minute, rather than after 10,000.
