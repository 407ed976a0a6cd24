package checkpoint

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

const (
	// nodesObject has the registered nodes, which are no part of the state. It needs format version 4.
	nodesObject  = "registered-nodes"
	nodesVersion = 1
)

// SaveNodes replaces the result of ReadNodes.
func SaveNodes(ctx context.Context, objects objectstore.Store, nodes []configstore.Registration) error {
	data := binary.AppendUvarint([]byte{nodesVersion}, uint64(len(nodes)))
	for _, node := range nodes {
		data = wire.AppendBytes(wire.AppendBytes(data, node.Name), node.Address)
	}
	return objects.Put(ctx, nodesObject, wire.AppendChecksum(data, 0))
}

// ReadNodes returns nil if no list was saved.
func ReadNodes(ctx context.Context, objects objectstore.Store) ([]configstore.Registration, error) {
	for info, err := range objects.List(ctx, nodesObject) {
		if err != nil {
			return nil, err
		}
		if info.Name == nodesObject {
			data, err := objects.ReadAt(ctx, nodesObject, 0, int(info.Size))
			if err != nil {
				return nil, fmt.Errorf("read object %q: %w", nodesObject, err)
			}
			return parseNodes(data)
		}
	}
	return nil, nil
}

func parseNodes(data []byte) ([]configstore.Registration, error) {
	const minNodeBytes = 2
	decoder := wire.NewCheckedDecoder(data, nodesVersion)
	nodes := make([]configstore.Registration, decoder.ReadCount(minNodeBytes))
	for index := range nodes {
		nodes[index] = configstore.Registration{Role: configstore.RoleNode, Name: string(decoder.ReadBytes()), Address: string(decoder.ReadBytes())}
	}
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("parse object %q: %w", nodesObject, err)
	}
	return nodes, nil
}
