package rules

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"runtime/debug"
	"slices"

	"go.etcd.io/bbolt"
)

const (
	eventKeyBytes = 8
	eventStart    = `{"id":"`
)

// salvagedQueues has the events of each queue by their keys.
type salvagedQueues map[string]map[string]event

// salvageEvents returns the events of each queue in a damaged state that have the right checksum, in order.
// A free page can have delivered events, so it reads those only if neither the list of free pages nor the tree is intact.
func salvageEvents(path string) map[string][]event {
	queues := salvagedQueues{}
	isTreeIntact := viewDamagedFile(path, false, func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(key, value []byte) error {
				queues.addRecord(key, value)
				return nil
			})
		})
	})
	content, _ := os.ReadFile(path) // It returns the bytes that precede a failure.
	if used, isKnown := clearFreePages(path, content); isKnown || !isTreeIntact {
		queues.scanBytes(used)
	}
	events := map[string][]event{}
	for queue, byKey := range queues {
		for _, key := range slices.Sorted(maps.Keys(byKey)) {
			events[queue] = append(events[queue], byKey[key])
		}
	}
	return events
}

// clearFreePages returns the content of the file at path without what its last transaction does not use, if that is known.
func clearFreePages(path string, content []byte) (used []byte, isKnown bool) {
	used = slices.Clone(content)
	isKnown = viewDamagedFile(path, true, func(transaction *bbolt.Tx) error {
		pageSize := transaction.DB().Info().PageSize
		used = used[:transaction.Size()]
		for index := range len(used) / pageSize {
			page, err := transaction.Page(index)
			if err != nil {
				return err
			} else if page.Type == "free" {
				clear(used[index*pageSize:][:pageSize])
			}
		}
		return nil
	})
	if !isKnown {
		return content, false
	}
	return used, true
}

// scanBytes finds events without the pages that lead to them. A leaf has each key directly before its value.
func (q salvagedQueues) scanBytes(content []byte) {
	for start := eventKeyBytes + checksumBytes; start < len(content); start++ {
		offset := bytes.Index(content[start:], []byte(eventStart))
		if offset < 0 {
			return
		}
		start += offset
		var text json.RawMessage
		if valueStart := start - checksumBytes; json.NewDecoder(bytes.NewReader(content[start:])).Decode(&text) == nil {
			q.addRecord(content[valueStart-eventKeyBytes:valueStart], content[valueStart:start+len(text)])
		}
	}
}

// addRecord ignores all but an intact event. Its checksum shows which queue of its rule it is in.
func (q salvagedQueues) addRecord(key, value []byte) {
	var intact event
	if len(value) < checksumBytes || json.Unmarshal(value[checksumBytes:], &intact) != nil {
		return
	}
	for _, queue := range []string{webhookQueuePrefix + intact.Rule, storeQueuePrefix + intact.Rule, storeQueuePrefix + intact.Rule + refusedSuffix} {
		if hasChecksum([]byte(queue), key, value) {
			if q[queue] == nil {
				q[queue] = map[string]event{}
			}
			q[queue][string(key)] = intact
		}
	}
}

// viewDamagedFile reports whether read has succeeded, without the panic or the memory fault with which bbolt meets a damaged page.
func viewDamagedFile(path string, needsFreeList bool, read func(*bbolt.Tx) error) (hasSucceeded bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, PreLoadFreelist: needsFreeList, Timeout: lockTimeout})
	if err != nil {
		return false
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error {
		if err := checkFileSize(path, transaction); err != nil {
			return err
		}
		return read(transaction)
	}) == nil
}
