package main

import (
	"net/url"

	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3"
)

// digestStoreLocation is storeidentity.DigestLocation, with the S3 endpoint of the environment if storeURL has none.
func digestStoreLocation(storeURL string) string {
	if parsed, err := url.Parse(storeURL); err == nil && parsed.Scheme == "s3" {
		parsed.RawQuery = url.Values{"endpoint": {s3.GetConfiguredEndpoint(parsed.Query())}}.Encode()
		storeURL = parsed.String()
	}
	return storeidentity.DigestLocation(storeURL)
}
