package storeset

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const maxConcurrentChecks = 8

// AuditPrefix starts the names of the audit log.
const AuditPrefix = "audit/"

// UnreferencedPrefixes start the names of the permanent objects that neither a root nor a snapshot reaches.
var UnreferencedPrefixes = []string{AuditPrefix, "salvage/", checkpoint.SuccessionPrefix}

func isUnreferenced(name string) bool {
	return slices.ContainsFunc(UnreferencedPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// RepairUnreferenced reads the objects with UnreferencedPrefixes in a call of VerifyEach, which repairs those that
// are missing, truncated or fail isIntact. It does nothing in a cluster with one store.
func (s *Set) RepairUnreferenced(ctx context.Context, isIntact func(name string, data []byte) bool) error {
	if getVerification(ctx) == nil {
		return nil
	}
	var infos []objectstore.ObjectInfo
	for _, prefix := range UnreferencedPrefixes {
		listed, err := objectstore.ListAll(ctx, s, prefix)
		if err != nil {
			return err
		}
		infos = append(infos, listed...)
	}
	return s.scheduler.ForEach(ctx, len(infos), maxConcurrentChecks, func(ctx context.Context, index int) error {
		info := infos[index]
		if strings.Contains(info.Name, vfs.TemporarySuffix) {
			return nil
		}
		ctx = objectstore.WithCheck(ctx, func(data []byte) bool { return isIntact(info.Name, data) })
		if _, err := objectstore.ReadListed(ctx, s, info); !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		return nil // An operator has deleted it since the listing.
	})
}
