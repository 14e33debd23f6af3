# deleted-title-bypass: a page with `url` plays a deleted title from the CDN

Status: open

A model testing browsers found it before the release of 0.4.0.

**Cause.** The account service answered the name of a deleted title with 404, which a page takes for a title that was never published.

**Fix.** The answer has the code `title_deleted`, which the page treats as a 410, and remembers. An account service of 0.4.0 does not send that code.
A page that has been told nothing still loads from `url` while Sowatch cannot run or be reached. That is what the option is for, and no script can keep a user from a URL that the page contains, so only the CDN can refuse it.

**Tests.** `web/test/access.test.js`. Its case "is still bypassed for a deleted title" shows what remains, and fails once that is fixed.
