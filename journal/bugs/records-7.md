# records-7: `publish` cannot repair a title whose header gives a read error

Status: fixed

Found by a model that tried to break the servers' fixes. The command ended with "Input/output error". ec8b68cd overwrote the file; the guard against overwriting other content caused this.

**Fix.** Such a file is quarantined, which destroys nothing, and the title is written again. A deletion still leaves it alone.

**Test.** `ContentDirectoryTest.publishingQuarantinesAFileWhoseHeaderCannotBeRead` fails without the fix. The reproduction passes.
