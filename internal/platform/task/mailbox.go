package task

import "sync/atomic"

// Mailbox passes requests to one task, and holds at most one.
type Mailbox[Request any] struct {
	request atomic.Pointer[Request]
	// The task must call Take after each receive from IsFull.
	IsFull Signal
}

// NewMailbox returns an empty Mailbox.
func NewMailbox[Request any]() *Mailbox[Request] { return &Mailbox[Request]{IsFull: NewSignal()} }

// Offer drops request if the mailbox is full.
func (m *Mailbox[Request]) Offer(request Request) {
	isStored := m.request.CompareAndSwap(nil, &request)
	if isStored {
		m.IsFull.Notify()
	}
}

// Take empties the mailbox, which must be full.
func (m *Mailbox[Request]) Take() Request { return *m.request.Swap(nil) }
