/** JSON, URLs and files, as every process handles them. */
package com.sowatch.protocol.io;
