# open-9: an account service that restarted during an outage forgot the omitted servers

Status: fixed

Found by a model that tried to break the fix of [open-4](open-4.md), which caused it. It brought [record-1](record-1.md) back.

**Cause.** Only the servers of the last answer were stored.

**Fix.** A title with omitted servers is stored twice, with and then without them, so loading omits them again. The format is unchanged.

**Test.** `LocationOutageTest.omittedServerStaysOmittedAcrossARestart` fails without the fix.
