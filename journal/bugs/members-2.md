# members-2: a seed tracker on a new address stays out

Status: fixed

**Found** by a model testing the membership fixes. After the runbook's change of address, it was non-voting in every group until the others restarted. I had reproduced the same shortly before.

**Cause.** The seeds read at the start overrode the announcements of [control-4](control-4.md).

**Fix.** A seed that the layout has once confirmed follows the cluster's address.

**Tests.** `SeedResolverTest` fails without it. The reproduction passes (1 run).
