# stored-families: stored locations can lack every server of one address family

Status: fixed

A lead of a model testing keys and servers, shown only in a unit test. An account service stored a title's first 64 servers. After its restart without trackers, viewers of the other family could have none.

**Fix.** It stores 64 of each family.

**Test.** `LocationOutageTest.storedLocationKeepsServersOfBothFamilies` fails without the fix.
