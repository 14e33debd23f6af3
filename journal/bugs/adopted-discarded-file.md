# adopted-discarded-file: the file that an import or a discard keeps is deleted 30 s later

Status: fixed

Found by a model testing the operator's tools. The backup had a replaced title with the discarded file's content. That title took the file, and expired.

**Cause.** A server renamed an unused file to any title with its digest that was not deleted.

**Fix.** A current title still gets the file, and comes first. A replaced one gets a hard link, so its expiry leaves the `.discarded` file.

**Tests.** Both variants of `divergence/expiry_destroys_discarded_file`, and `TitleSynchronizerTest.discardedFileOutlastsAReplacedTitleWithItsContent`.
