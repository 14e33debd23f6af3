# read-only-content: under the shipped unit, a server with the documented directory never copies or deletes

Status: fixed

Found by a model following the manual. The server said that it was ready, and only its log had `Read-only file system`.

**Cause.** The manual's examples used `/srv/sowatch/content`, which `ProtectSystem=strict` makes read-only.

**Fix.** The examples use the shipped configuration's directory. The unit also allows `/srv/sowatch`, and the manual says how to add another. A server with `copied_titles` is not ready while it cannot write. `failed_titles` and `SowatchFailedTitles` show copies and deletions that keep failing for any cause.

**Tests.** `operations/unit_blocks_documented_content_directory`, `operations/read_only_server_is_reported`.
