"""Judges a DeltaFlow engine from outside, relying on docs/reference/contract.md alone.

workload -> sender (lanes) ---> ENGINE ---> follower, probes        live: `trial` conducts, `faults` interferes
               | ledger                        | transcript
               +----------> oracle <-----------+                    offline: `checks` judges, `report` measures
"""
