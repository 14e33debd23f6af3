# writes-5: an abandoned deletion destroyed a title after `publish` had exited with 0

Status: fixed

Found by a model that tried to break the write guards. The operator gave up a deletion, published the same content again, and the paused tracker resumed.

**Cause.** The publisher sent no registration for a matching entry, so nothing claimed the name.

**Fix.** It registers every title again if its credential allows that. See also [history-5](history-5.md).

**Test.** `PublisherTest.registeredTitleIsRegisteredAgainIfTheCredentialAllowsIt` fails if a matching entry is skipped. The reproduction held in one run.
