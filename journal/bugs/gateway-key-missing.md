# gateway-key-missing: with the documented files, a gateway never starts

Status: fixed

Found by a model following the manual. The gateway exited with `server-tls.key: no such file`, mostly after an unrelated warning about the trackers' directory.

**Cause.** The shipped `web-gateway.yaml` uses that key for its health listener, and the table of secrets sent it only to servers. The warning came from a request that the failed start had interrupted.

**Fix.** The tables of secrets and of ports include gateways, and an interrupted request is not logged.

**Test.** `operations/manual_gives_pages_that_use_peers` distributes the secrets by that table.
