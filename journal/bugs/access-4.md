# access-4: after one run as another user, `publish --each` stops after its first batch

Status: fixed

Found by a model testing publishing and servers. Three runs published 500 of 1,200 titles.

**Cause.** `.source-digests` belonged to the other user, and a failure to read or append to it was fatal, although it is only a cache.

**Fix.** Such a failure is logged, and costs a second read of the sources.

**Test.** `PublisherTest.libraryIsPublishedWithoutAUsableDigestCache` fails without the fix. The reproduction passes.
