# A LIMIT over a band join kept expired rows for ever

This is [the same bug as over any other join](bug-views-01-expired-winner.md), with the same fix. The oracle's test there
ranks over both kinds of join.
