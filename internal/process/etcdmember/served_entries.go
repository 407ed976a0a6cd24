package etcdmember

import (
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
)

// entryVersion identifies one put of a key.
type entryVersion struct {
	keyHash  uint64
	revision int64
}

// entryVerifier compares what a member reads from its database with what it has written or listed before.
//
// Invariant: hashes has every entry that was current at listedRevision.
type entryVerifier struct {
	// mismatches has the first error. maintainChecksum then stops the member.
	mismatches chan error

	mutex                             sync.RWMutex
	hashes                            map[entryVersion]uint64
	listedRevision, compactedRevision int64
}

var entrySeed = maphash.MakeSeed()

func newEntryVerifier() *entryVerifier {
	return &entryVerifier{mismatches: make(chan error, 1), hashes: map[entryVersion]uint64{}}
}

func getVersion(entry *mvccpb.KeyValue) entryVersion {
	return entryVersion{maphash.Bytes(entrySeed, entry.Key), entry.ModRevision}
}

func hashContent(entry *mvccpb.KeyValue) uint64 {
	return maphash.Bytes(entrySeed, entry.Value) + uint64(entry.CreateRevision)
}

func (v *entryVerifier) reportMismatch(entry *mvccpb.KeyValue) error {
	err := fmt.Errorf("key %q of revision %d: %w", entry.Key, entry.ModRevision, errAlteredEntry)
	select {
	case v.mismatches <- err:
	default:
	}
	return err
}

// verifyEntryLocked also fails for an unknown entry up to completeRevision, unless that is 0.
func (v *entryVerifier) verifyEntryLocked(entry *mvccpb.KeyValue, completeRevision int64) error {
	expected, isKnown := v.hashes[getVersion(entry)]
	if isKnown && expected != hashContent(entry) || !isKnown && completeRevision > 0 && entry.ModRevision <= completeRevision {
		return v.reportMismatch(entry)
	}
	return nil
}

// recordListing verifies and adds all entries of revision, and removes the other versions that are compacted.
func (v *entryVerifier) recordListing(entries []*mvccpb.KeyValue, revision, compactedRevision int64) error {
	current := make(map[entryVersion]uint64, len(entries))
	v.mutex.RLock()
	for _, entry := range entries {
		if entry.ModRevision > revision || v.verifyEntryLocked(entry, v.listedRevision) != nil {
			v.mutex.RUnlock()
			return v.reportMismatch(entry)
		}
		current[getVersion(entry)] = hashContent(entry)
	}
	v.mutex.RUnlock()

	v.mutex.Lock()
	defer v.mutex.Unlock()
	if compactedRevision != v.compactedRevision {
		maps.DeleteFunc(v.hashes, func(version entryVersion, _ uint64) bool { return version.revision < compactedRevision })
	}
	for version, hash := range current {
		if _, isKnown := v.hashes[version]; !isKnown {
			v.hashes[version] = hash
		}
	}
	v.listedRevision, v.compactedRevision = revision, compactedRevision
	return nil
}

// startRecordingWrites adds each later put until server stops. A watcher that keeps up receives those from memory, not from the database.
func (v *entryVerifier) startRecordingWrites(server *etcdserver.EtcdServer) {
	stream := server.KV().NewWatchStream()
	watchAllKeys := func() { _, _ = stream.Watch(context.Background(), 0, []byte{0}, []byte{}, 0) } // The range is valid, and the ID is automatic.
	watchAllKeys()
	server.GoAttach(func() {
		defer stream.Close()
		for {
			select {
			case <-server.StoppingNotify():
				return
			case response := <-stream.Chan():
				if response.CompactRevision != 0 {
					_ = stream.Cancel(response.WatchID) // It fails only for an unknown ID.
					watchAllKeys()
				}
				v.recordEvents(response.Events)
			}
		}
	})
}

func (v *entryVerifier) recordEvents(events []*mvccpb.Event) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, event := range events {
		if event.Type == mvccpb.Event_PUT && v.verifyEntryLocked(event.Kv, 0) == nil {
			v.hashes[getVersion(event.Kv)] = hashContent(event.Kv)
		}
	}
}

func (v *entryVerifier) getListedRevision() int64 {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return v.listedRevision
}

// verifyServed takes entries that were read at completeRevision or later, or 0. Those without a value can be from a read of only keys.
func (v *entryVerifier) verifyServed(completeRevision int64, entries ...*mvccpb.KeyValue) error {
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	if completeRevision != v.listedRevision { // The later listing can have removed the versions of the read.
		completeRevision = 0
	}
	for _, entry := range entries {
		if len(entry.GetValue()) > 0 {
			if err := v.verifyEntryLocked(entry, completeRevision); err != nil {
				return err
			}
		}
	}
	return nil
}

// verifyCall returns errMemberStopped in place of a response with an altered entry.
func (v *entryVerifier) verifyCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	completeRevision := v.getListedRevision()
	if readsRevisionBefore(request, completeRevision) {
		completeRevision = 0
	}
	response, err := handle(ctx, request)
	if err == nil && v.verifyServed(completeRevision, listEntries(response)...) != nil {
		return nil, errMemberStopped
	}
	return response, err
}

// readsRevisionBefore reports whether request selects a revision before revision.
func readsRevisionBefore(request any, revision int64) bool {
	switch request := request.(type) {
	case *etcdserverpb.RangeRequest:
		return request.GetRevision() > 0 && request.GetRevision() < revision
	case *etcdserverpb.TxnRequest:
		return slices.ContainsFunc(slices.Concat(request.GetSuccess(), request.GetFailure()), func(operation *etcdserverpb.RequestOp) bool {
			return readsRevisionBefore(operation.GetRequestRange(), revision) || readsRevisionBefore(operation.GetRequestTxn(), revision)
		})
	}
	return false
}

// listEntries returns the entries in the responses that the config store's clients request.
func listEntries(response any) (entries []*mvccpb.KeyValue) {
	switch response := response.(type) {
	case *etcdserverpb.RangeResponse:
		return response.GetKvs()
	case *etcdserverpb.TxnResponse:
		for _, result := range response.GetResponses() {
			entries = append(append(entries, result.GetResponseRange().GetKvs()...), listEntries(result.GetResponseTxn())...)
		}
	case *etcdserverpb.WatchResponse:
		for _, event := range response.GetEvents() {
			entries = append(entries, event.Kv)
		}
	}
	return entries
}

func (v *entryVerifier) verifyStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(service, verifiedStream{stream, v})
}

// verifiedStream sends no altered entry to a watcher that catches up from the database.
type verifiedStream struct {
	grpc.ServerStream
	verifier *entryVerifier
}

func (s verifiedStream) SendMsg(message any) error {
	if err := s.verifier.verifyServed(0, listEntries(message)...); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}
