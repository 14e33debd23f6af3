# access-8: the first viewer of a reused name gets "deleted"

Status: fixed

Found by a model testing keys and servers, in 15 of 16 attempts; ec8b68cd had none. A withdrawn name was deleted and published again between two polls of the account service, whose next answer was 410.

**Cause.** The service chose the name's record, polled because that was withdrawn, and then checked the same id, which was deleted by then.

**Fix.** It looks the name up again after the poll.

**Test.** `ReusedNameTest` fails without the fix.
