// Package securitytest checks prefixes, expiry, revocation and the audit of exports on a cluster with TLS. Its tests need the tag e2e.
package securitytest
