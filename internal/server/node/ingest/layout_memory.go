package ingest

import (
	"cmp"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/series"
)

// The layouts of all sessions may have half of the buffer limit, but at least minLayoutLimitBytes.
const minLayoutLimitBytes = 256 << 20

// layoutMemory bounds the layouts of all sessions together. At the limit, the session with
// the most ends. Its producer reconnects, and defines only the layouts that it still uses.
type layoutMemory struct {
	limitBytes int64

	mutex     sync.Mutex
	usedBytes int64
	accounts  []*layoutAccount // Those that are not empty.
}

// layoutAccount is the share of one session.
type layoutAccount struct {
	// endSession must not block.
	endSession func()
	sizeBytes  int64
}

// reserveBytes adds extraBytes to account. It fails if account is the one that must end.
func (m *layoutMemory) reserveBytes(account *layoutAccount, extraBytes int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.usedBytes+extraBytes > m.limitBytes && len(m.accounts) > 0 {
		largest := slices.MaxFunc(m.accounts, func(a, b *layoutAccount) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) })
		m.removeAccount(largest)
		if largest == account {
			return series.Errorf(series.CodeOverloaded,
				"the layouts of all connections have reached the limit of %d bytes, and this one has the most", m.limitBytes)
		}
		largest.endSession()
	}
	if account.sizeBytes == 0 {
		m.accounts = append(m.accounts, account)
	}
	account.sizeBytes += extraBytes
	m.usedBytes += extraBytes
	return nil
}

// releaseAccount makes account empty.
func (m *layoutMemory) releaseAccount(account *layoutAccount) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if account.sizeBytes > 0 {
		m.removeAccount(account)
	}
}

// removeAccount requires the mutex.
func (m *layoutMemory) removeAccount(account *layoutAccount) {
	m.accounts = slices.DeleteFunc(m.accounts, func(other *layoutAccount) bool { return other == account })
	m.usedBytes -= account.sizeBytes
	account.sizeBytes = 0
}
