// Package siteflags holds the flags with which a client program names the peer site.
package siteflags
