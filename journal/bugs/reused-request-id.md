# reused-request-id: a write with a used request id gets 200 and has no effect

Status: fixed

Found by a model testing on real processes. A script sent one request id with every write.

**Cause.** A claim compared only the id, so the second write passed for a retry.

**Fix.** A claim has [a hash of the request](../write-headers.md#reused-ids), and another request gets 409.

**Test.** `control/reused_request_id_drops_write.py` and `AdminWriteTest.otherRequestWithAUsedIdIsRefusedAndARetryIsNot`.
