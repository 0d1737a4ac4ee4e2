# `SUBSCRIBE (query)` ran the inside of a constant as SQL

This is the same bug as [access-02](bug-access-02-subscribe-text.md), which has its cause, fix, test and cost.
