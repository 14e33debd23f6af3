# slow-heartbeat: with a long election timeout, a healthy cluster marks its copies as stale

Status: fixed

Found by a model [testing the fix](../testing-control-fixes.md) of [deposed-confirmation](deposed-confirmation.md), which caused it. With `election_timeout_ms: 20000` and no fault, 141 of 276 answers said that the tracker's copy was unconfirmed.
Such a tracker also tells followers that its catalogue and revocations are not current.

**Cause.** A confirmation is dated back to the last accepted heartbeat, and lasts 4 s, of which two long polls take 2 s. Heartbeats were a quarter of the election timeout apart, so by calculation any timeout above 8 s left gaps. The setting goes up to 60 s.

**Fix.** Heartbeats are at most 500 ms apart. Nothing changes for timeouts up to 2 s.

**Tests.** `control/long_election_timeout_marks_copies_stale` and `JraftNodeTest`.
