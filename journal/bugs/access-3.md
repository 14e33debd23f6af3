# access-3: a server with another ring's access keys reports ready

Status: fixed

Found by a model testing keys and servers. With the access keys of another ring, or of an abandoned rotation whose key id was reused, a server refused every pass, answered `/readyz` with 200 and logged nothing.

**Cause.** The check of [K34](K34.md) compared only the key's id.

**Fix.** Each page of the catalogue has an expired pass under the active key, whose MAC the server verifies. With trackers of an earlier release, it still compares the id. By reading, an account service cannot have this fault unnoticed: its own credential comes from the same file, and trackers reject it.

**Cost.** One key derivation and one MAC for each poll, not measured.

**Test.** `ServerOperationTest.serverIsNotReadyWithAnotherRingsAccessKey`.
