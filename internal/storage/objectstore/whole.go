package objectstore

import (
	"context"
	"errors"
	"fmt"
)

// ReadWhole returns the object name, whose size it takes from a listing.
func ReadWhole(ctx context.Context, store Store, name string) ([]byte, error) {
	for info, err := range store.List(ctx, name) {
		if err != nil {
			return nil, err
		}
		if info.Name == name {
			return ReadListed(ctx, store, info)
		}
	}
	return nil, fmt.Errorf("read object %q: %w", name, ErrNotFound)
}

// ReadListed returns the whole object that a listing has described.
func ReadListed(ctx context.Context, store Store, info ObjectInfo) ([]byte, error) {
	if info.Size == 0 { // It has no byte range.
		return nil, nil
	}
	return store.ReadAt(ctx, info.Name, 0, int(info.Size))
}

// HasObject reports whether store has the object name, with at least one byte.
func HasObject(ctx context.Context, store Store, name string) (bool, error) {
	_, err := store.ReadAt(ctx, name, 0, 1)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrOutOfRange) {
		return false, nil
	}
	return err == nil, err
}

// ListAll returns the objects whose names start with prefix.
func ListAll(ctx context.Context, store Store, prefix string) (infos []ObjectInfo, _ error) {
	for info, err := range store.List(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		infos = append(infos, info)
	}
	return infos, nil
}
