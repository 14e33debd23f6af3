# access-10: an address without a port, an empty path and other bad values are accepted

Status: fixed

Found by a model testing configuration errors. A server with `listen_address: 127.0.0.1` listened on a random port. An empty `SOWATCH_CONTENT_DIRECTORY` published into the working directory. `keys certificate F F` exited with 0 and lost the key, and a URL could have port 74020.

**Cause.** Each relied on a lenient library parser: Jackson's socket address, `Path.of` and `URI.create`. The certificate was written after the key without a comparison of the two files.

**Fix.** The configuration loader and the command line refuse these values for every key and option. A failed `keys certificate` leaves no key.

**Tests.** `InvalidArgumentTest` and three cases of `ConfigLoaderTest` fail without the fix. The reproduction passes.

**Nearly a regression.** An empty `SOWATCH_TRUST_FILE` counts as unset, and my first version refused it. A test now covers that.
A tester then found that an empty variable also failed `--help`, which now skips the check.
