package task

// Signal wakes one task. Notifications that arrive while it runs coalesce.
type Signal chan struct{}

// NewSignal returns a Signal with no notification pending.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Broadcast wakes all waiting tasks. The zero value is ready. Its owner's
// mutex must be held for both methods.
type Broadcast struct{ channel chan struct{} }

// Next returns a channel that the next call of Notify closes.
func (b *Broadcast) Next() <-chan struct{} {
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// Notify wakes the waiting tasks.
func (b *Broadcast) Notify() {
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

// TryReceive receives from channel if that does not block, and reports whether it did.
func TryReceive(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
