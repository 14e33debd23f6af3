# hidden-quorum-refusals: the status page showed 0% refused without a quorum

Status: fixed

A model trying the pages killed two of three trackers. The page's list of failure reasons lacked `no_quorum`, which it now has.

**Test.** `web/test/pages.test.js`.
