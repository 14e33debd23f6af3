# launch-inputs: small misreadings of the launch's files and settings

Status: fixed

Found by a model [testing inputs](../testing-inputs.md).

| What happened | Cause and fix | Test |
|---|---|---|
| A `url_prefix` with `é`, `:443` or a final `*` was accepted, and signed no URL | It was compared as encoded text. Paths are now decoded and default ports dropped; `*` and a query are refused | `OriginSignerTest` |
| A `query_file` with a whole URL was sent as the query, and one with `#` was cut there | Both are refused | `OriginSignerTest` |
| `allowed_origins` with `:443` was accepted, though browsers omit that port from `Origin` | A default port is dropped | `WebSettingsTest` |
| `--login-token-file` refused a byte order mark, and said "Input length = 1" for UTF-16 | It is now read like every other secret | `LoginTest` |
| `--print-config` printed the paths of `origin_signing` as `file:` URLs, which do not load. `policy show` printed the title `007` as a number | Lists bypassed the conversion of paths. Numeric text is now quoted | `ConfigLoaderTest` |
| The savings CSV had names such as `=1+1` as they were, which spreadsheets evaluate. `map import` itself names an ISP `@other` | A leading `=`, `+`, `-` or `@` gets an apostrophe. JSON keeps the exact name | `SavingsReportsTest` |
| After `publish --replace` of a title whose manifest was lost, `backup` kept failing, and advised deleting the name, which deletes the good title too | Only current titles are checked | `OriginTitleTest` |
