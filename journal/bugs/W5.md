# W5: the client's fault tests had been weakened

Status: fixed

Found by a model reading the history of the checks.

`ClientFaultTest` again requires 1.2 times the failed transfers in 20 s, beside 1.5 times in 5 s. The narrowest case had 34 against 22. The counts are small, so an unrelated change of timing can move them.

The client's `RandomFaultTest` took the highest accepted piece for progress, and bounded the lead by the tracker's own list. It now also requires every piece up to the current turn, and bounds the lead by half of the cache. Both passed without a change of the product.
