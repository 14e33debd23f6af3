# clients-1: the SDK drops the path of the account service's URL

Status: open

A model testing clients found it: behind a proxy under `/account/`, `watch` posted to the root and exited with 1, in 2 of 2 runs. At `/` it played. `HttpAccountClient` resolves an absolute path against the URL. There is no fix or test yet.
