# viewer-3: a large manifest never arrived on a slow link from many servers

Status: fixed

Found by a model testing the SDK and `watch`, and by one testing the catalogue (catalogue-11). With 10 servers, a manifest of 1.9 MB failed at 2 Mbit/s after 27 s, in 6 of 6 opens. With one server it took 12 s.

**Cause.** `ManifestFetcher` asked one more server every 500 ms even while bytes arrived, so ten copies shared the link. It gave up 20 s after the last request, whatever the progress, and its caller had a fixed limit too.

**Fix.** The timeout counts from the last 8 KiB. While bytes arrive, further servers are still asked, up to 4 s apart, since the first may be the slow one. A download is cancelled if another has more bytes and will finish sooner, so the one with the most bytes is never lost. Its server is asked again later ([sdk-1](sdk-1.md), [sdk-5](sdk-5.md)). `openTitle` can now take long, so an interrupt and `Viewer.close` end the downloads.

**Failed attempt.** The first version also cancelled one trickling server in favor of another. Asking it again restarted the timeout, so the fetch never ended. The test caught that; downloads are now compared only while real progress is made.

**Cost.** The comparisons waste part of a slow link; the test bounds the time at 1.5 times that of one download, and a few seconds.

**Test.** Nine of the 11 cases of `ManifestFetcherTest` failed with the old class. The reproduction of viewer-3 passes. That of catalogue-11, with an HLS title, was not kept.
