# impossible-titles: an impossible title name or id looks like a tracker outage

Status: fixed

Seen by a model testing credentials and keys. A descriptor request with the id 9999999, or a name of 6,000 characters, got 503, and the account service logged an outage.

**Cause.** The tracker answered 400, and `LocationCache` takes every error but 404 and 410 for an outage.

**Fix.** The account service answers 404 itself for a name or an id that no title can have.

**Test.** `ServerOperationTest.impossibleNameOrIdIsUnknownAndNoOutage` fails without the fix.
