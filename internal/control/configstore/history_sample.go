package configstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

// maxRecentPuts bounds the puts that a historySampleSet retains to replace one whose key is deleted.
const maxRecentPuts = 16

// historySample is the content of one key at one revision. An etcd that was rolled back keeps its
// identity and soon passes its old revision, but it lacks the sample of the newest change.
type historySample struct {
	key      string
	revision int64
	// entry is nil if the key is absent.
	entry *mvccpb.KeyValue
}

// matches reports whether entries, which are the result of a read that includes the key, agree with sample.
func (sample historySample) matches(entries []*mvccpb.KeyValue) bool {
	index := slices.IndexFunc(entries, func(entry *mvccpb.KeyValue) bool { return string(entry.Key) == sample.key })
	if index < 0 || sample.entry == nil {
		return index < 0 && sample.entry == nil
	}
	return entries[index].ModRevision == sample.entry.ModRevision && bytes.Equal(entries[index].Value, sample.entry.Value)
}

// checkHistorySample calls verifyHistorySample only if a serializable read at readRevision, which is zero for the newest
// one, contradicts sample. That read needs no Raft messages, but a member that is behind or removed can answer it.
func checkHistorySample(ctx context.Context, member etcd.Member, sample historySample, readRevision int64) error {
	response, err := member.Get(ctx, etcd.GetRequest{Key: sample.key, Revision: readRevision, IsSerializable: true})
	if err != nil || sample.matches(response.Entries) {
		return err
	}
	return verifyHistorySample(ctx, member, sample)
}

// verifyHistorySample returns ErrReplaced if a linearizable read contradicts sample.
func verifyHistorySample(ctx context.Context, member etcd.Member, sample historySample) error {
	response, err := member.Get(ctx, etcd.GetRequest{Key: sample.key, Revision: sample.revision})
	if errors.Is(err, etcd.ErrFutureRevision) || (err == nil && !sample.matches(response.Entries)) {
		return ErrReplaced
	}
	return err
}

// historySampleSet tracks the newest changes of the watched keys up to revision.
type historySampleSet struct {
	revision int64
	// recentPuts are current entries, in ascending order of ModRevision.
	recentPuts []*mvccpb.KeyValue
	// deletedKey is empty unless the newest change is a deletion.
	deletedKey string
}

func compareModRevisions(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) }

func makeHistorySampleSet(listing *etcd.GetResponse) historySampleSet {
	entries := slices.SortedStableFunc(slices.Values(listing.Entries), compareModRevisions)
	newest := entries[max(0, len(entries)-maxRecentPuts):]
	return historySampleSet{revision: listing.Revision, recentPuts: slices.Clone(newest)}
}

func (s *historySampleSet) recordEvents(events []*mvccpb.Event) {
	for _, event := range events {
		if event.Kv.ModRevision <= s.revision {
			continue
		}
		hasSameKey := func(entry *mvccpb.KeyValue) bool { return bytes.Equal(entry.Key, event.Kv.Key) }
		s.recentPuts = slices.DeleteFunc(s.recentPuts, hasSameKey)
		if event.Type == mvccpb.Event_DELETE {
			s.deletedKey = string(event.Kv.Key)
			continue
		}
		if len(s.recentPuts) == maxRecentPuts {
			s.recentPuts = slices.Delete(s.recentPuts, 0, 1)
		}
		s.recentPuts = append(s.recentPuts, event.Kv)
		s.deletedKey = ""
	}
	s.revision = max(s.revision, getLastRevision(events))
}

// listHistorySamples returns the newest put that is still current, and the newest deletion if that is later.
func (s *historySampleSet) listHistorySamples() (samples []historySample) {
	if len(s.recentPuts) > 0 {
		entry := s.recentPuts[len(s.recentPuts)-1]
		samples = append(samples, historySample{key: string(entry.Key), revision: s.revision, entry: entry})
	}
	if s.deletedKey != "" {
		samples = append(samples, historySample{key: s.deletedKey, revision: s.revision})
	}
	return samples
}
