package configstore

import (
	"bytes"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/cluster"
)

// DecodeKeys decodes all keys of etcd, in ascending order. It fails before a
// cluster is created, and during a restore.
func DecodeKeys(entries []*mvccpb.KeyValue, revision int64) (*cluster.State, error) {
	isOutsideState := func(entry *mvccpb.KeyValue) bool { return !bytes.HasPrefix(entry.Key, []byte(statePrefix)) }
	return decodeState(slices.DeleteFunc(slices.Clone(entries), isOutsideState), revision)
}
