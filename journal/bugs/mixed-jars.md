# mixed-jars: an archive extracted over dc6fd203 runs a mix of both releases

Status: fixed

Found by a model testing on real processes. Each module came from whichever jar the directory listed first.

**Cause.** The jars now have the version in their names, so none was overwritten.

**Fix.** `sowatch` refuses to start with two releases in `lib/`, and the installation steps remove it. A directory for each version would have broken the documented `-cp 'lib/*'`.

**Test.** None in the suite; checked by hand with two jars.
