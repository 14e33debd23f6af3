# field-7: a dead tracker's host name blocks the others' restart

Status: fixed

**Found** by a model testing installation. A dead tracker's DNS record disappeared, as in container platforms. Each of 9 starts of another tracker exited with "cannot resolve", so no group had a quorum.

**Cause.** All seeds were resolved once, while the file was loaded, and any failure was fatal.

**Fix.** Only the tracker's own name must resolve. `SeedResolver` resolves the others every 5 s, and keeps the last address of a name that disappears; without one, the layout's applies.

**Cost.** A mistyped name of another seed is now a warning in the log, not an error at the start.

**Tests.** `MembershipFaultTest.trackerRestartsWhileSeedDoesNotResolve` fails if seeds must resolve. The reproduction passes (2 runs).
