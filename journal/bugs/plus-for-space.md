# plus-for-space: an S3 URL with `+` for a space gets 404

Status: fixed

Found by a model testing cases from other projects' bug reports. S3 reads `+` in a path as a space.

**Cause.** A title keeps decoded paths, and requests encode a plus sign as `%2B`.

**Fix.** The published URL is requested as it is. At the first reference with a plus sign, `publish` asks the origin which file exists. If it is the one with spaces, the title's paths have spaces, and viewers find them under a player's plus signs. Retrying each 404 with `+` was rejected: it doubles viewers' requests, and breaks signatures.

**Cost.** Earlier viewers do not find those segments. A name with both a space and a plus sign is refused. With `--s3-credentials-file`, write the published URL with `%20`, since stores differ in what they sign for `+`.

**Test.** `OriginLayoutTest.plusSignMayStandForASpaceAndBracketsNeedNoEncoding`, and the system test `field/plus_sign_in_s3_url`, on a mock of S3.
