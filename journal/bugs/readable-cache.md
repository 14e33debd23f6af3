# readable-cache: other local users could read cached titles' keys

Status: fixed

Found by a model reading the viewer SDK. Cached manifests contain a title's AES keys, and had mode 0644 in directories of 0755.

**Fix.** The `cache/` directory loses its permissions for the group and others at each start and when it is created, which also covers the files of earlier releases. A file system without POSIX modes is left as it is.

**Test.** `CacheWriterTest.onlyTheOwnerCanReadANewOrAnEarlierCache`.
