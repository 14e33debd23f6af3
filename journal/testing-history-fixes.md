# Testing the copies of the policy, the JWKS limit and the reserved ids

A model that wrote none of these fixes tested them on real processes. It found five bugs that 92c502a9 does not have, and fixed them. Nobody else has tested those fixes.

| Bug | With the trigger | Without it | After its fix |
|---|---|---|---|
| [pass-exhausts-ids](bugs/pass-exhausts-ids.md) | Failed 2 of 2; 92c502a9 passed | Passed | Passed |
| [forged-policy-reports](bugs/forged-policy-reports.md) | Out of memory; with pending reports, `status` got no answer | Passed | Both passed |
| [superseded-lost-write](bugs/superseded-lost-write.md) | Each of two cases failed once, and in JUnit | Passed with one restore; the drill's case had no control | Both passed |
| [drill-on-removed-address](bugs/drill-on-removed-address.md) | Failed 1 of 1; 92c502a9 passed | Passed | Passed |
| [policy-download-collapse](bugs/policy-download-collapse.md) | Failed 3 of 3 | Passed with 30 followers | Passed 2 of 2 |

## What held

Three trackers, a server and an account service were upgraded one at a time, once from 92c502a9 and once from 40dffb7d. A second server kept its release, and each step had policy writes and a revocation.
Then every lever was written, and the backup from before the upgrade was restored twice. `policy import` brought the whole policy back the first time, and Bash did so from the output of `policy diff` the second time.

## Review

| Subject | Verdict |
|---|---|
| The cases that moved to `LostPolicyTest` | As strict. They need `policy import` only where the design now asks the operator, and a restriction must still apply without it |
| `RevocationTest`, `MockControlGroup`, `DivergedCatalogueTest.reuseFirstId` | As strict. The last still asserts that id 0 is reused |
| jwks-refetch-rate | `JwksTest.forgedTokensThatTripALowRateLimitOpenNoGrace` fails with the earlier `JwksCache`. Three fetches in a minute delay the grace by a minute, and honest expired tokens cause up to four, so that delay is ordinary |
| uncopied-write | Holds: no copy is left. Its 5 s need a follower of this release for the policy, which the page now says |
| unknown-follower | Holds for a complete list, and the expected failure is such a case. Followers that store the list would narrow it |
| subject-hash | No proof, and the page claims none. A keyed hash is left to try, at the cost of every viewer's id |
| drill-policy | Holds only because a lost restriction must apply before the decision. The page omitted that `import` adopts such a drill's writes, and now says so |
| returned-revocation | `Status: fixed` claimed too much: a revocation of release 0.4.0 still wins after an undo and a restart. It is open again, with an expected failure |
| "A second loss before the decision loses nothing" | False until superseded-lost-write was fixed |

## Untried leads

All are from reading.

- During an upgrade, a tracker of 0.4.0 can reverse a recorded write without a record. A restore from before both would report the reversed one.
- Followers drop the times of `peers` and `rollout` that the unreleased 40dffb7d stored, so a restore loses those writes silently.
- A compromised server can keep raising the version of an unverified revocation. Every follower then downloads the revocations again, and `policy discard` may get 409.
- A compromised server that has filled the limit on unverified reports hides honest ones until a discard.
- An import that would give a set over 20,000 elements fails as a whole.
