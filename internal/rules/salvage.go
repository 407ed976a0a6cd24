package rules

import (
	"encoding/json"
	"os"
	"runtime/debug"

	"go.etcd.io/bbolt"
)

// salvageEvents returns the events of each queue in a damaged state that have the right checksum, in order.
// A damaged page ends only its own queue. It reads no free page, whose events may have been delivered.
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
					runUntilFault(func() { salvageQueue(bucket, queue, events) })
				}
				return nil
			})
		})
	})
	return events
}

func salvageQueue(bucket *bbolt.Bucket, queue string, events map[string][]event) {
	cursor := bucket.Cursor()
	for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
		var intact event
		if hasChecksum([]byte(queue), key, value) && json.Unmarshal(value[checksumBytes:], &intact) == nil {
			events[queue] = append(events[queue], intact)
		}
	}
}

// runUntilFault ends read at the panic or the memory fault with which bbolt meets a damaged page.
func runUntilFault(read func()) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	read()
}
