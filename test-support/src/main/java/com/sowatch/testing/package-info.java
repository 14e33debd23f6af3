/** JUnit extensions for the tests of every module. */
package com.sowatch.testing;
