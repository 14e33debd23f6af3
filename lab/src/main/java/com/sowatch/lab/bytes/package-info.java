/**
 * The lab's {@code bytes} mode: real viewers, servers and trackers on a shaped network. {@link
 * com.sowatch.lab.bytes.BytesRun} starts one process for the core network, which starts one for
 * each ISP. Each has an unnamed network namespace, which the kernel removes when the process ends.
 */
package com.sowatch.lab.bytes;
