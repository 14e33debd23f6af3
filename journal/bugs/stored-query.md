# stored-query: a published URL's query reaches backups, viewers and an error message

Status: open

Found by a model [testing origins](../testing-origins.md).

**Fixed: the error.** Without a scheme, the URL was taken for a path and quoted whole. `publish` now refuses an argument with a query that is no file, without quoting it. `OriginLayoutTest.urlWithoutASchemeIsNotQuoted` shows it.

**No fix is possible for the rest.** Viewers request the origin themselves, so they must have a query that it accepts. If the operator supplies only the published one, that query must be stored, survive a restore and go to viewers, and only the origin can end its validity. Sowatch cannot tell a token from a parameter that selects the file. Dropping it by default would publish presigned URLs that never play. Encrypting it would not keep it from viewers, and a restore with new keys would lose the title.

An operator who can issue short-lived tokens avoids all of this with `--private-query` and `origin_signing`. [echoed-private-query](echoed-private-query.md) closed the leak in that option.

`OriginLayoutTest.viewerDoesNotGetThePublishersQuery` is the expected failure.
