package configstore

import (
	"context"
	"strings"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

// collectorPrefix is outside statePrefix and registryPrefix, so no mirror, checkpoint, restore or status reads it.
const collectorPrefix = "/phasordb/collectors/"

// ReadCollectors returns the encoded pb.CollectorRecord of each collector, by name.
func (s *Store) ReadCollectors(ctx context.Context) (map[string][]byte, error) {
	var response *etcd.GetResponse
	err := s.pool.retryAdvisory(ctx, "list the collectors", func(ctx context.Context, member etcd.Member) (err error) {
		response, err = member.Get(ctx, etcd.GetRequest{Key: collectorPrefix, IsPrefix: true})
		return err
	})
	if err != nil {
		return nil, err
	}
	records := map[string][]byte{}
	for _, entry := range response.Entries {
		records[strings.TrimPrefix(string(entry.Key), collectorPrefix)] = entry.Value
	}
	return records, nil
}

// WriteCollector replaces the record of the collector called name. A nil record deletes it.
func (s *Store) WriteCollector(ctx context.Context, name string, record []byte) error {
	operation := makePut(collectorPrefix+name, string(record))
	if record == nil {
		operation = etcd.Operation{Kind: etcd.Delete, Key: collectorPrefix + name}
	}
	return s.pool.retryAdvisory(ctx, "update the record of a collector", func(ctx context.Context, member etcd.Member) error {
		_, err := member.Commit(ctx, etcd.Transaction{Then: []etcd.Operation{operation}})
		return err
	})
}
