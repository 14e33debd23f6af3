/** The client and the documents of the trackers' admin API. */
package com.sowatch.admin;
