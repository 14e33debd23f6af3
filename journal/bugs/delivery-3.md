# delivery-3: a removed key still yields a server's TLS key

Status: fixed

Found by a model testing the fixes of titles and servers. It was caused by the fix of [guards-4](guards-4.md). After the whole procedure for a leaked key, a process with only the removed credential presented the server's public key.

**Cause.** The stored seed was derived from the server's first credential. That had been a choice, to keep the key through the upgrade, with a manual step after a leak as the remedy.

**Fix.** The seed is random. Drawing a new one when its key is removed would have brought guards-4 back for a restart after a rotation.

**Cost.** A server's TLS key changes once, at the upgrade, and at every start if its state directory is writable but does not persist.

**Test.** `TlsSeedTest` fails without the fix. The reproduction on real processes now passes.
