# catalog-6: root's umask hides a published title from its server

Status: fixed

Found by a model testing publishing and servers. With umask 027, `publish` exited with 0, and the server's user could not read the file.

**Cause.** The file belonged to root.

**Fix.** It gets the content directory's owner.

**Limit.** Only root may do that. If the server does not own the directory, or another user publishes, the umask must admit it.

**Test.** `PublisherTest.fileThatRootPublishesBelongsToTheDirectorysOwner` fails without the fix. It needs root.
