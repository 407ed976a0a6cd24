package node

import (
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// mailbox passes requests to one task, and holds at most one.
type mailbox[Request any] struct {
	request atomic.Pointer[Request]
	// The task must call take after each receive from isFull.
	isFull task.Signal
}

func newMailbox[Request any]() *mailbox[Request] { return &mailbox[Request]{isFull: task.NewSignal()} }

// offer drops request if the mailbox is full.
func (m *mailbox[Request]) offer(request Request) {
	isStored := m.request.CompareAndSwap(nil, &request)
	if isStored {
		m.isFull.Notify()
	}
}

func (m *mailbox[Request]) take() Request { return *m.request.Swap(nil) }
