package client

// HoldMutex stands for a call that encodes a large write.
func (w *Writer) HoldMutex() (release func()) {
	w.mutex.Lock()
	return w.mutex.Unlock
}
