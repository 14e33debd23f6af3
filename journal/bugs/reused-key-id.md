# reused-key-id: `keys add` gives a removed key's id to a key that processes confuse with it

Status: cannot happen

A lead from reading. After `keys add` and `keys remove 2`, the next key is 2 again, with another secret.

By reading, the runbook rules out confusion: after each step it waits until `KEYS` shows the change on every tracker, so none still has the earlier key 2. A server with outdated access keys compares a MAC, not the id, and is not ready ([access-3](access-3.md)). Nothing was run for this entry.
