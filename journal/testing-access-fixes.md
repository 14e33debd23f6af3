# Testing the fixes of logins, revocations and confirmations

A model that had not written these fixes read them, and ran the real programs beside release 0.4.0, on a busy machine. The scripts are in `system-tests/access/`.

## Finds

Each script fails before its fix. On 0.4.0 the trigger does no harm, so all four are regressions.

| Bug | Failing runs | Status |
|---|---|---|
| [repeated-revocation-sequence](bugs/repeated-revocation-sequence.md) | 2 of 2, one for each variant; the second was not run on 0.4.0 | Fixed |
| [released-viewer-withdrawal](bugs/released-viewer-withdrawal.md) | 1 of 1, and in JUnit | Fixed, except after a restart of the account service |
| [former-instance-after-restore](bugs/former-instance-after-restore.md) | 2 of 2 | Fixed |
| [stateless-account-unconfirmed](bugs/stateless-account-unconfirmed.md) | 2 of 2 | Fixed |

## What held

- A server of 0.4.0 serves the new ticket form of a cut-off shard. It and an account service of 0.4.0 then refuse a revoked user.
- Revocations and undos reach the shard, the server and the account service at each of four steps of an upgrade. An upgraded follower stays named while it polls a tracker of 0.4.0.
- A viewer of 0.4.0 without trackers stops at a revocation with an expired or invalid token, and at a withdrawal with an expired one.
- A granted name with another title's id gets one 404, whether that id is unused, available, withdrawn or deleted.

## Review

| Item | Verdict |
|---|---|
| `alerts.test.yaml` | Stricter: the added series fails the old rule |
| `viewerCannotBecomeAServer` | Rightly replaced. It gave the client a server's credential, and so asserted the lock-out. The direction that protects servers is now asserted, and the takeover for both incarnations |
| [K22](bugs/K22.md), [uncopied-write](bugs/uncopied-write.md), [unknown-follower](bugs/unknown-follower.md) | The arguments hold: no process that could act has the information |
| [lost-undo](bugs/lost-undo.md) | Holds for a change of all keys. With only a new `cluster_id`, a report could be verified if it named the former id. The open part has no expected failure |
| [subject-hash](bugs/subject-hash.md) | Rightly open, with a keyed hash left to try |
| [pass-reuse](bugs/pass-reuse.md) | Holds for a verifier that sees only the pass. Refusing untagged passes for ids that are known to be reused is left to try |
| [returned-revocation](bugs/returned-revocation.md) | Rightly open. Sequences now follow the clock, so they could order the two writes, but a wrong clock would then end a revocation |
| [jwks-refetch-rate](bugs/jwks-refetch-rate.md) and the grace | Holds only under its condition: forged tokens cause 14 fetches a minute, and a limiter that then answers 403 or 503 for over a minute opens the grace. The manual lacked that condition, and now has it. Read, not run |
| [K21](bugs/K21.md), the gateway | Holds: nobody else sees a browser's address |

The other fixes of the JWKS and of tokens' formats were only read.

## Untried leads

- A server that started after an undo has no state for it. An account service without trackers that fetches from that server first fetches from no other, and keeps refusing the user.
- A tracker that is cut off from the control leader may store a poll of an account service's former instance after its successor has registered.
- A server with a read-only content directory never confirms. That is true after a restart, but raises the alert for good.
- A new account service that reaches only trackers of dc6fd203 gets no revocations, and answers 503.
