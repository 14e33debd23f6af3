# page-wording: messages on the pages named no cause, or were out of view

Status: fixed

A model trying the pages saw "Failed to fetch" beside a green row after killing the page's tracker, cells that broke within words on a phone, and no `non-voting`, for which the runbook says to wait.

**Fix.** The status page names the tracker that it cannot reach, or the refused credential, in a header that stays in view. It grays out the old figures and gives their time. Tables scroll instead of breaking words, and replicas are marked as `non-voting`. The player page has its message above the video.

**Test.** `web/test/pages.test.js`.
