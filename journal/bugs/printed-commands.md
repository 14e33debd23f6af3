# printed-commands: the commands that `cluster up` printed failed when pasted

Status: fixed

A model trying the pages got `sowatch: command not found`. The example also published a single file, which the printed page cannot play.

**Fix.** The commands have the launcher's path, and encode an HLS title with ffmpeg. Without servers, the example is still a placeholder for a URL on your CDN.

**Test.** `web/test/pages.test.js` runs the printed lines, and plays the title on the printed page.
