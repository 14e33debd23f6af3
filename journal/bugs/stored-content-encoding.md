# stored-content-encoding: `Content-Encoding: aws-chunked` is taken for a compression

Status: fixed

Found by a model testing cases from other projects' bug reports. Some buckets return that header of the upload with intact bytes.

**Cause.** Every value but `identity` was refused.

**Fix.** Only compressions are refused, and the error names the one that it found.

**Test.** `OriginClientTest.refusesARangeOnlyIfItsEncodingIsACompression`, and the system test `field/stored_content_encoding`.
