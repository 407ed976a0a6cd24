package etcdmember

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

const (
	checksumInterval = 2 * time.Second
	// idleVerificationInterval separates the reads of all keys while none changes.
	idleVerificationInterval = 30 * time.Second
)

var errAlteredEntry = errors.New("an entry of the etcd database has changed without a write")

// contentChecksum covers all keys at one revision, because etcd has no checksums for the values in its database.
type contentChecksum struct {
	Revision int64
	// Sum is the sum of hashEntry over the keys.
	Sum uint64
	// AppliedIndex precedes the log entry of every later revision.
	AppliedIndex uint64
}

// getChecksumPath is inside etcd's own directory, so that the file is discarded with the database.
func getChecksumPath(dataDirectory string) string {
	return filepath.Join(datadir.ToMemberDir(dataDirectory), "content-checksum")
}

func hashEntry(entry *mvccpb.KeyValue) uint64 {
	digest := xxhash.New()
	_, _ = fmt.Fprintf(digest, "%d %d %q", entry.CreateRevision, entry.ModRevision, entry.Key) // A digest does not fail.
	_, _ = digest.Write(entry.Value)
	return digest.Sum64()
}

// maintainChecksum stores the checksum of each new revision that it observes, until server stops. It stops a server whose
// database is damaged. The last checksum then keeps the member from resuming, so it copies the database of the others.
func maintainChecksum(server *etcdserver.EtcdServer, dataDirectory string, verifier *entryVerifier) {
	verifier.startRecordingWrites(server)
	for storedRevision, storedAt := int64(0), time.Now(); ; {
		if revision := server.KV().Rev(); revision != storedRevision || time.Since(storedAt) >= idleVerificationInterval {
			if err := storeChecksum(server, dataDirectory, verifier); err != nil && !errors.Is(err, errAlteredEntry) {
				slog.Warn("cannot store the checksum of the etcd database", "error", err)
			}
			storedRevision, storedAt = revision, time.Now()
		}
		select {
		case err := <-verifier.mismatches:
			slog.Error("stopping the etcd member, because its disk is damaged", "error", err)
			go stopWithoutPeers(server) // It waits for this function.
			return
		case <-server.StoppingNotify():
			return
		case <-time.After(checksumInterval):
		}
	}
}

// storeChecksum does not sync the file. An outdated or missing checksum is never taken for damage.
// Damage that verifier notices enters no checksum.
func storeChecksum(server *etcdserver.EtcdServer, dataDirectory string, verifier *entryVerifier) error {
	appliedIndex, compactedRevision := server.AppliedIndex(), server.KV().FirstRev()
	listing, err := server.KV().Range(context.Background(), []byte{0}, []byte{}, mvcc.RangeOptions{})
	if err != nil {
		return err
	}
	if err := verifier.recordListing(listing.KVs, listing.Rev, compactedRevision); err != nil {
		return err
	}
	checksum := contentChecksum{Revision: listing.Rev, AppliedIndex: appliedIndex}
	for _, entry := range listing.KVs {
		checksum.Sum += hashEntry(entry)
	}
	content, err := binary.Append(nil, binary.LittleEndian, checksum)
	if err != nil {
		return err
	}
	return os.WriteFile(getChecksumPath(dataDirectory), binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content)), 0o600)
}

// readChecksum returns zero and false if the file is missing, incomplete or damaged.
func readChecksum(dataDirectory string) (checksum contentChecksum, isValid bool) {
	content, _ := os.ReadFile(getChecksumPath(dataDirectory)) // It is too short after an error.
	length, err := binary.Decode(content, binary.LittleEndian, &checksum)
	if err != nil || len(content) != length+8 || binary.LittleEndian.Uint64(content[length:]) != xxhash.Sum64(content[:length]) {
		return contentChecksum{}, false
	}
	return checksum, true
}

// verifyContent compares a database with expected, unless it lacks that revision or has compacted it.
func verifyContent(transaction *bbolt.Tx, expected contentChecksum) error {
	compacted := transaction.Bucket(schema.Meta.Name()).Get(schema.ScheduledCompactKeyName)
	if compacted != nil && mvcc.BytesToRev(compacted).Main > expected.Revision {
		return nil
	}
	var lastRevision int64
	hashes := map[string]uint64{}
	err := transaction.Bucket(schema.Key.Name()).ForEach(func(revision, value []byte) error {
		lastRevision = mvcc.BytesToRev(revision).Main
		if lastRevision > expected.Revision {
			return nil
		}
		var entry mvccpb.KeyValue
		if err := proto.Unmarshal(value, &entry); err != nil {
			return fmt.Errorf("decode revision %d of the database: %w", lastRevision, err)
		}
		if mvcc.IsTombstone(revision) {
			delete(hashes, string(entry.Key))
		} else {
			hashes[string(entry.Key)] = hashEntry(&entry)
		}
		return nil
	})
	if err != nil || lastRevision < expected.Revision {
		return err
	}
	var actual uint64
	for _, hash := range hashes {
		actual += hash
	}
	if actual != expected.Sum {
		return fmt.Errorf("the keys at revision %d have the checksum %016x, expected %016x", expected.Revision, actual, expected.Sum)
	}
	return nil
}
