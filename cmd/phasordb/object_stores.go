package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"regexp"
	"strings"

	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/internal/storage/objectstore/metered"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3"
)

// siteStorePattern matches SITE=URL. A URL has its scheme before any "=".
var siteStorePattern = regexp.MustCompile(`^([^=:/\s]+)=(.*)$`)

// storeFlag is one --object-store.
type storeFlag struct{ site, url string }

// parseStoreFlags also splits a value at its spaces if it begins with SITE=, because an environment variable cannot be repeated.
func parseStoreFlags(values []string) (flags []storeFlag, _ error) {
	for _, value := range values {
		if !siteStorePattern.MatchString(value) {
			flags = append(flags, storeFlag{url: value})
			continue
		}
		for field := range strings.FieldsSeq(value) {
			groups := siteStorePattern.FindStringSubmatch(field)
			if groups == nil {
				return nil, errors.New("--object-store SITE=URL has a space; write one in a URL as %20")
			}
			flags = append(flags, storeFlag{groups[1], groups[2]})
		}
	}
	for index, flag := range flags {
		if flag.site == "" && len(flags) > 1 {
			return nil, fmt.Errorf("--object-store is given %d times, so each must have the form SITE=URL", len(flags))
		}
		for _, earlier := range flags[:index] {
			if earlier.site == flag.site {
				return nil, fmt.Errorf("--object-store names site %q twice", flag.site)
			}
			if digestStoreLocation(earlier.url) == digestStoreLocation(flag.url) {
				return nil, fmt.Errorf("--object-store has the same URL for sites %q and %q", earlier.site, flag.site)
			}
		}
	}
	return flags, nil
}

// openStores opens the stores in the values of --object-store.
func openStores(ctx context.Context, values []string) (stores []storeset.Config, _ error) {
	flags, err := parseStoreFlags(values)
	if err != nil {
		return nil, err
	}
	for _, flag := range flags {
		open := backends.Open
		if len(flags) > 1 {
			open = backends.OpenWhenAvailable // The node must start without the store of a lost site.
		}
		objects, err := open(ctx, flag.url)
		if err != nil {
			return nil, err
		}
		objects = metered.Wrap(objects, cmp.Or(flag.site, "default"))
		stores = append(stores, storeset.Config{Name: flag.site, Objects: objects, LocationDigest: digestStoreLocation(flag.url)})
	}
	return stores, nil
}

// openNewestStore returns the store on which a restore runs.
func openNewestStore(ctx context.Context, values []string) (storeset.Config, error) {
	stores, err := openStores(ctx, values)
	if err != nil {
		return storeset.Config{}, err
	}
	newest, err := storeset.SelectNewest(ctx, task.System, stores)
	if err == nil && len(stores) > 1 {
		slog.Info("restoring from the object store with the newest checkpoint; the nodes will copy it to the others", "store", newest.Name)
	}
	return newest, err
}

// digestStoreLocation is storeidentity.DigestLocation, with the S3 endpoint of the environment if storeURL has none.
func digestStoreLocation(storeURL string) string {
	if parsed, err := url.Parse(storeURL); err == nil && parsed.Scheme == "s3" {
		parsed.RawQuery = url.Values{"endpoint": {s3.GetConfiguredEndpoint(parsed.Query())}}.Encode()
		storeURL = parsed.String()
	}
	return storeidentity.DigestLocation(storeURL)
}
