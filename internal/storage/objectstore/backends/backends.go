// Package backends opens an object store by URL.
package backends

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/directory"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3"
)

// Open returns the store at storeURL, which is file:///ABSOLUTE/PATH or
// s3://BUCKET/PREFIX?PARAMETERS (see docs/object-store.md).
func Open(_ context.Context, storeURL string) (objectstore.Store, error) {
	return openStore(storeURL, true)
}

// OpenWhenAvailable is Open, but also accepts a directory that is inaccessible now, as Open does an S3 server that is down.
func OpenWhenAvailable(_ context.Context, storeURL string) (objectstore.Store, error) {
	return openStore(storeURL, false)
}

func openStore(storeURL string, requiresDirectory bool) (objectstore.Store, error) {
	parsed, err := url.Parse(storeURL)
	if err != nil {
		return nil, fmt.Errorf("open object store: invalid URL: %w", errors.Unwrap(err)) // The outer error quotes the URL, which may contain a secret.
	}
	var store objectstore.Store
	switch {
	case parsed.Scheme == "s3":
		store, err = s3.Open(parsed)
	case parsed.Scheme != "file" || parsed.Host != "" || parsed.Path == "":
		err = errors.New("expected file:///ABSOLUTE/PATH or s3://BUCKET/PREFIX")
	case requiresDirectory:
		store, err = directory.Open(parsed.Path)
	default:
		store = directory.OpenWhenAvailable(parsed.Path)
	}
	if err != nil {
		parsed.User, parsed.RawQuery = nil, ""
		return nil, fmt.Errorf("open object store %q: %w", parsed, err)
	}
	return store, nil
}
