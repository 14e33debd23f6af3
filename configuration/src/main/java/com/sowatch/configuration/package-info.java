/** Configuration files, mapped to one record for each role. */
package com.sowatch.configuration;
