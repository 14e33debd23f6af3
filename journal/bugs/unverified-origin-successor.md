# unverified-origin-successor: the only playable edition is deleted for a successor on a faulty origin

Status: fixed

Found by a model testing the operator's tools. The successor's file vanished from its origin, `status` said so, and the servers still deleted the replaced title on schedule.

**Cause.** Having an origin counted as having been verified.

**Fix.** No replaced title expires without a confirmation. For a successor with origins, an account service reads and hashes every piece once the retention has ended (`OriginVerifier`), unless a server confirms its copy first.

| Option | Why not |
|---|---|
| Wait only while a fault is reported | Origins are checked only after a viewer fails, and trackers forget reports |
| Read the first and last piece | It misses a lost segment |
| Wait for a server | Nothing would expire in a cluster without servers |

**Cost.** One admin route. Each account service reads up to the whole successor, one title at a time, and stops when another has confirmed it. Nothing expires behind a successor that only the application can sign for, or before an account service is upgraded.

**Tests.** `origins/faulty_successor_expires_only_copy` and `OriginLifecycleTest.replacedTitleOutlastsASuccessorThatIsDamagedOnItsOrigin`.
