# Prefix-to-ASN tables, and ALTO clients

**Folding.** A routing table has about 75,000 origins, and costs grow with the square of the PID count. Dropping small groups would put a nested prefix into the ISP of the enclosing one.
Merging them into an ordinary PID would make unrelated networks each other's nearest peers. They are merged, and the merged PID's cost to itself is that of the tier which its members share.

**AS numbers.** My first parser took `64,500` for CAIDA's set of two origins, so a spreadsheet's thousands separators silently merged every AS from 64,000 to 64,999. Running spreadsheet variants of a
sample found it, along with `n/a` becoming an ISP. The first row now decides whether the column has AS numbers, and anything but plain digits in such a column is an error.

**Libraries.** The JDK's HTTP client has no Digest, so the follower uses Apache HttpClient. Its `URIUtils.resolve` handles `?y` but turns `../../../g` into `http://a/../g`,
so references are resolved by Jena's RFC 3986 library, which passed every example that I tried.

**Digest on the server.** Trackers store no passwords, and Digest needs the server to know one. A credential is a token followed by a key derived from it, so the username is the credential's
start, and the tracker derives the rest.

## Edge cases of input

| Subject | Meaning |
|---|---|
| Missing diagonal | Half the lowest cost to that PID. For a PID with no cost to it at all, the missing cost |
| Unmapped address | In a group of its own, at the missing cost from every group including itself. Such viewers get servers, and peers unless those are disabled for every ISP |
| Metros and ISPs in ranking | Derived from the costs, not from names, and kept while they fit. A new metro or ISP derives them afresh, and split titles are then divided evenly again, which moves viewers between shards; see [the journal](locality-codes.md) |
| A prefix moves to another PID | Its viewers are ranked from the new PID at their next refresh, within 20 s. In a large swarm, its holders are found there after their next heartbeat |

Accepted: any member order, unknown members and address types, numbers as strings, `null` for a missing cost, a missing `vtag` or `dependent-vtags`,
no default prefix, nested prefixes, and any metric that is not known to be higher-is-better.
In a JSON patch, an absent address array or row of costs counts as present and empty, except that it cannot be moved or copied over data.

Feeds:

- Each of those PIDs takes the feed's PID that holds most of its prefixes; a prefix belongs to the PID with most of its addresses. The feed's default PID (with `0.0.0.0/0` or `::/0`) does not count.
- The feed's costs are scaled linearly onto the range of the operator's costs inside that ISP, the diagonal included, and rounded if the operator's are ordinal. If that range is one value, a missing diagonal counts at its default.

Following a server:

It opens an RFC 8895 update stream if one offers both, and otherwise downloads both maps every `--poll-seconds`. It also polls while the server refuses the stream, or the stream delivers no valid pair of maps.
It reads the directory again at the same interval.

- A new network map is held back until costs that depend on it arrive. Both then become one version.
- After an error or 60 s of silence it reconnects, with a delay that grows from 0.5 s to 30 s. It quotes its stored tags, or asks for full maps after invalid data.
  The last good version stays in force, and `show` prints the cause.

CSV:

Columns may be in any order and separated by commas, semicolons, tabs or spaces. Title rows, empty rows, extra columns and decimal commas are accepted.
A number such as `1,234` needs `--decimal-separator`. So does `1.234` beside semicolons or a decimal comma, or beside tabs or spaces if no other cost shows a decimal point.
A line that starts with `# ` is a comment. A table with both decimal separators, a quote that encloses later rows, or a row with another separator is refused with its line. A table must be a file, not a pipe. A file that is not UTF-8 and has no byte order mark needs `--encoding`.
