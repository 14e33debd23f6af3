# Prefix-to-ASN tables, and ALTO clients

**Folding.** A routing table has about 75,000 origins, and costs grow with the square of the PID count. Dropping small groups would put a nested prefix into the ISP of the enclosing one.
Merging them into an ordinary PID would make unrelated networks each other's nearest peers. They are merged, and the merged PID's cost to itself is that of the tier which its members share.

**AS numbers.** My first parser took `64,500` for CAIDA's set of two origins, so a spreadsheet's thousands separators silently merged every AS from 64,000 to 64,999. Running spreadsheet variants of a
sample found it, along with `n/a` becoming an ISP. The first row now decides whether the column has AS numbers, and anything but plain digits in such a column is an error.

**Libraries.** The JDK's HTTP client has no Digest, so the follower uses Apache HttpClient. Its `URIUtils.resolve` handles `?y` but turns `../../../g` into `http://a/../g`,
so references are resolved by Jena's RFC 3986 library, which passed every example that I tried.

**Digest on the server.** Trackers store no passwords, and Digest needs the server to know one. A credential is a token followed by a key derived from it, so the username is the credential's
start, and the tracker derives the rest.
