/** The copy of the catalogue that a server or an account service keeps. */
package com.sowatch.server.catalogue;
