// Package backends opens an object store by URL.
package backends

import (
	"context"
	"fmt"
	"net/url"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/directory"
)

// Open returns the store at storeURL, which is file:///ABSOLUTE/PATH.
func Open(_ context.Context, storeURL string) (objectstore.Store, error) {
	parsed, err := url.Parse(storeURL)
	if err != nil {
		return nil, fmt.Errorf("open object store: %w", err)
	}
	if parsed.Scheme != "file" || parsed.Host != "" || parsed.Path == "" {
		return nil, fmt.Errorf("open object store %q: expected file:///ABSOLUTE/PATH", parsed.Redacted())
	}
	store, err := directory.Open(parsed.Path)
	if err != nil {
		return nil, err
	}
	return store, nil
}
