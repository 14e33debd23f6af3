# K2: a forgotten vote can give one term two leaders

Status: open

Found by a model reading the journal. A survey misses a candidate that only its own log names. Candidates now count votes for 2 election timeouts, and a started replica waits 2.2 before its survey: up to 1.1 s for each start. `VoteWindowTest` has the counterexample against the rule, not on running replicas.

The fix is written but unconfirmed: no test was seen to fail without it.
