# field-6: references in DASH descriptors are neither published nor refused

Status: fixed

Found by a model testing deployments and packagers' output. A DVB subtitle font got 404 from the gateway, and URLs of fonts and of chained and fallback MPDs were accepted.

**Cause.** `DashReader` knew only `xlink:href` and three element names.

**Fix.** It resolves a descriptor's `dvb:url` against the base URLs of its level, and reads chained and fallback MPDs into the title. Both go through the check that keeps references inside the directory. Other descriptors' URLs, such as a licence server's or a clock's, name no file and stay as they are.

**Cost.** A title with such a reference gets another digest, or is now refused.

**Test.** `TitleSourceTest.fileOfADescriptorIsPublishedAndItsUrlIsRefused` fails without the fix. On real processes, 0 of 3 URLs were accepted, and the font got 200.
