# unescaped-url-characters: URLs and redirects that browsers follow are refused

Status: fixed

Found by a model testing cases from other projects' bug reports. Square brackets in a path, a vertical bar in a query, and unencoded UTF-8 in `Location` were errors.

**Cause.** `java.net.URI` enforces RFC 2396, and the header was read as ISO 8859-1.

**Fix.** `TitleOrigins.parseUrl` encodes such characters, and `Location` is read as UTF-8.

**Test.** `OriginClientTest.followsARedirectThatOnlyBrowsersAccept`, and the system test `field/unescaped_url_characters`.
