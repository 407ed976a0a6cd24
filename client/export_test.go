package client

// HoldMutex stands for a call that encodes a large write.
func (w *Writer) HoldMutex() (release func()) {
	w.mutex.Lock()
	return w.mutex.Unlock
}

// ListBlockAddresses returns the address of the point block of each queued part.
func (w *Writer) ListBlockAddresses() (addresses []*byte) {
	defer w.HoldMutex()()
	for _, l := range w.listLinks() {
		for _, p := range l.queue {
			addresses = append(addresses, &p.mutation.Points[0])
		}
	}
	return addresses
}
