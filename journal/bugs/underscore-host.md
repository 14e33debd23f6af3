# underscore-host: an origin with an underscore in its name is refused

Status: fixed

Found by a model testing cases from other projects' bug reports. `http://video_store:8080/` had no "valid host".

**Cause.** `URI.getHost` returns null for such a name.

**Fix.** `Urls.parseHost` and `parsePort` read it from the authority, for origins, allowed hosts and signing prefixes. HTTPS with such a name was not tested; public authorities issue no certificates for one.

**Cost.** Earlier programs refuse such a URL, so upgrade all of them before publishing one.

**Test.** `OriginClientTest.followsARedirectThatOnlyBrowsersAccept`, and the system test `field/underscore_in_origin_host`.
