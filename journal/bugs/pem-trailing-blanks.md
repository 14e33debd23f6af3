# pem-trailing-blanks: a listener refuses a certificate whose lines end in spaces

Status: fixed

Found by a model that saved playlists, configurations, keys, credentials and certificates in the forms that editors produce. It was the only valid form that was refused, and none was misread. The process did not start, although the same file worked as a trust file.

**Cause.** Listeners use Netty's PEM reader, which gave incomplete DER data for such lines; trust files use the JDK's.

**Fix.** `TlsFiles` removes trailing blanks first, also for a followed map's client certificate. It costs nothing.

**Test.** `SelfSignedCertificateTest.certificateWithTrailingSpacesIsLoaded` fails without the fix.
