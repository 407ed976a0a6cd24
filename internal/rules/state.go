package rules

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"

	"github.com/phasordb/phasordb/series"
)

const (
	stateFileName = "rules.db"
	stateVersion  = 1
	checksumBytes = 8
	recordBucket  = "records"
	lockTimeout   = time.Second
	// The keys of records, other than those that start with the ID of an alarm's stream.
	alarmsKey  = "alarms"
	versionKey = "version"
	derivedKey = "derived"
)

// State is the durable state of the rules. docs/internals/formats/rules-state.md describes it. Its methods are safe for concurrent use.
type State struct {
	database *bbolt.DB
	// webhooks has the last address of each queue, which can contain a secret. It is only in memory, and outlasts a new plan or a reload. Only runAlarms uses it.
	webhooks map[string]string
}

// OpenState opens or creates the state in directory, and locks it. It renames a damaged file and starts with only its intact undelivered alarms, so that the alarms still run.
func OpenState(directory string, logger *slog.Logger) (*State, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, stateFileName)
	database, err := openDatabase(path)
	if errors.Is(err, bbolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another process uses %s", path)
	}
	var salvaged map[string][]event
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if _, isPathError := errors.AsType[*fs.PathError](err); err != nil && !isSystemError && !isPathError {
		damagedPath := path + ".damaged"
		logger.Error("the state is damaged, so it keeps only those undelivered alarms that are intact", "renamed_to", damagedPath, "error", err)
		failureCounter.Inc()
		if err = os.Rename(path, damagedPath); err == nil {
			salvaged = salvageEvents(damagedPath)
			database, err = openDatabase(path)
		}
	}
	if err != nil {
		return nil, err
	}
	s, version := &State{database, map[string]string{}}, stateVersion
	if err = s.loadRecord(versionKey, &version); err == nil && version != stateVersion {
		err = fmt.Errorf("%s has version %d, expected %d", database.Path(), version, stateVersion)
	}
	if err == nil {
		err = s.save(map[string]any{versionKey: version}, salvaged)
	}
	if err != nil {
		database.Close()
		return nil, err
	}
	return s, nil
}

func openDatabase(path string) (*bbolt.DB, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		if err := checkDatabase(path); err != nil {
			return nil, err
		}
	}
	return bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout})
}

// checkDatabase reads all of the file, because bbolt has no checksums for its data pages, and panics or faults on a damaged one.
// A panic in bbolt.Open leaves the file locked, so it takes only the shared lock, which admits salvageEvents.
func checkDatabase(path string) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("read %s: %v", path, cause)
		}
	}()
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, PreLoadFreelist: true, Timeout: lockTimeout})
	if err != nil {
		return err
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		if err := checkFileSize(path, transaction); err != nil {
			return err
		}
		err := transaction.ForEach(func(bucketName []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(key, value []byte) error {
				if !hasChecksum(bucketName, key, value) {
					return fmt.Errorf("a record of bucket %.80q has a wrong checksum", bucketName)
				}
				return nil
			})
		})
		if err == nil {
			for err = range transaction.Check() { // The channel must be drained.
			}
		}
		return err
	})
}

func checkFileSize(path string, transaction *bbolt.Tx) error {
	if info, err := os.Stat(path); err != nil || info.Size() < transaction.Size() {
		return cmp.Or(err, fmt.Errorf("the file is truncated, expected %d bytes", transaction.Size()))
	}
	return nil
}

func hasChecksum(bucketName, key, value []byte) bool {
	return len(value) >= checksumBytes && binary.BigEndian.Uint64(value) == computeChecksum(bucketName, key, value[checksumBytes:])
}

func computeChecksum(parts ...[]byte) uint64 {
	digest := xxhash.New()
	for _, part := range parts {
		_, _ = digest.Write(part) // It cannot fail.
	}
	return digest.Sum64()
}

// Close releases the lock.
func (s *State) Close() error { return s.database.Close() }

// loadRecord leaves target unchanged if there is no record.
func (s *State) loadRecord(key string, target any) error {
	return s.database.View(func(transaction *bbolt.Tx) error {
		if bucket := transaction.Bucket([]byte(recordBucket)); bucket != nil && bucket.Get([]byte(key)) != nil {
			return json.Unmarshal(bucket.Get([]byte(key))[checksumBytes:], target)
		}
		return nil
	})
}

// listRecords returns the records whose keys start with prefix, in the order of their keys.
func listRecords[T any](s *State, prefix string) (records []T, _ error) {
	err := s.database.View(func(transaction *bbolt.Tx) error {
		cursor := transaction.Bucket([]byte(recordBucket)).Cursor()
		for key, value := cursor.Seek([]byte(prefix)); bytes.HasPrefix(key, []byte(prefix)); key, value = cursor.Next() {
			records = append(records, *new(T))
			if err := json.Unmarshal(value[checksumBytes:], &records[len(records)-1]); err != nil {
				return err
			}
		}
		return nil
	})
	return records, err
}

// save replaces records, deletes those that are nil, and appends events to the queues with those names, in one durable transaction.
func (s *State) save(records map[string]any, events map[string][]event) error {
	err := s.database.Update(func(transaction *bbolt.Tx) error {
		for key, record := range records {
			if err := putRecord(transaction, recordBucket, []byte(key), record); err != nil {
				return err
			}
		}
		for queue, queued := range events {
			for _, added := range queued {
				if err := putRecord(transaction, queue, nil, added); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("save the state in %s: %w", s.database.Path(), err)
	}
	return nil
}

// putRecord uses the next sequence number of the bucket if key is nil.
func putRecord(transaction *bbolt.Tx, bucketName string, key []byte, record any) error {
	bucket, err := transaction.CreateBucketIfNotExists([]byte(bucketName))
	if err != nil {
		return err
	}
	if record == nil {
		return bucket.Delete(key)
	}
	if key == nil {
		sequence, err := bucket.NextSequence()
		if err != nil {
			return err
		}
		key = binary.BigEndian.AppendUint64(nil, sequence)
	}
	value, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return bucket.Put(key, slices.Concat(binary.BigEndian.AppendUint64(nil, computeChecksum([]byte(bucketName), key, value)), value))
}

// countEvents returns the length of each queue.
func (s *State) countEvents() (map[string]int, error) {
	counts := map[string]int{}
	return counts, s.database.View(func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			if string(name) != recordBucket {
				counts[string(name)] = bucket.Stats().KeyN
			}
			return nil
		})
	})
}

// peekEvents returns the oldest events of a queue, up to limit.
func (s *State) peekEvents(queue string, limit int) (events []event, _ error) {
	err := s.database.View(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket([]byte(queue))
		if bucket == nil {
			return nil
		}
		cursor := bucket.Cursor()
		for key, value := cursor.First(); key != nil && len(events) < limit; key, value = cursor.Next() {
			events = append(events, event{})
			if err := json.Unmarshal(value[checksumBytes:], &events[len(events)-1]); err != nil {
				return err
			}
		}
		return nil
	})
	return events, err
}

// removeEvents removes the oldest count events of a queue.
func (s *State) removeEvents(queue string, count int) error {
	return s.database.Update(func(transaction *bbolt.Tx) error {
		cursor := transaction.Bucket([]byte(queue)).Cursor()
		for range count {
			cursor.First()
			if err := cursor.Delete(); err != nil {
				return err
			}
		}
		return nil
	})
}

// derivedCheckpoint is the progress of the derived streams. Each equals its expression outside its
// pending intervals, and outside the changes that follow Cursor.
type derivedCheckpoint struct {
	Cursor  string                            `json:"cursor"`
	Streams map[series.StreamID]derivedRecord `json:"streams"`
}

type derivedRecord struct {
	Fingerprint uint64            `json:"fingerprint"`
	InputIDs    []series.StreamID `json:"input_ids"`
	Pending     intervalSet       `json:"pending,omitempty"`
	// DeletedInputIDs is derivedProgress.deletedInputIDs.
	DeletedInputIDs []series.StreamID `json:"deleted_input_ids,omitempty"`
}
