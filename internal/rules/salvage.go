package rules

import (
	"encoding/json"
	"maps"
	"os"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"
)

// salvageEvents returns the events of each queue in a damaged state that have the right checksum, in order.
// A damaged page affects only its own queue. It reads no free page, whose events may have been delivered.
func salvageEvents(path string) map[string][]event {
	events := map[string][]event{}
	runUntilFault(func() {
		database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: lockTimeout})
		if err != nil {
			return
		}
		defer database.Close()
		_ = database.View(func(transaction *bbolt.Tx) error { // The caller has logged the damage.
			if info, err := os.Stat(path); err != nil || info.Size() < transaction.Size() {
				return err
			}
			return transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
				if queue := string(name); queue != recordBucket {
					events[queue] = salvageQueue(bucket, queue)
				}
				return nil
			})
		})
	})
	return events
}

// salvageQueue reads from both ends, because a cursor cannot pass a damaged page.
func salvageQueue(bucket *bbolt.Bucket, queue string) (events []event) {
	byKey := map[string]event{}
	readEvents := func(start, advance func(*bbolt.Cursor) (key, value []byte)) {
		cursor := bucket.Cursor()
		for key, value := start(cursor); key != nil; key, value = advance(cursor) {
			var intact event
			if hasChecksum([]byte(queue), key, value) && json.Unmarshal(value[checksumBytes:], &intact) == nil {
				byKey[string(key)] = intact
			}
		}
	}
	runUntilFault(func() { readEvents((*bbolt.Cursor).First, (*bbolt.Cursor).Next) })
	runUntilFault(func() { readEvents((*bbolt.Cursor).Last, (*bbolt.Cursor).Prev) })
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		events = append(events, byKey[key])
	}
	return events
}

// runUntilFault ends read at the panic or the memory fault with which bbolt meets a damaged page.
func runUntilFault(read func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	read()
}
