package client

// HoldMutex stands for a route change that moves many mutations.
func (w *Writer) HoldMutex() (release func()) {
	w.mutex.Lock()
	return w.mutex.Unlock
}

// ResetWarningLogs lets the next warning of each code be logged.
func ResetWarningLogs() { warningLogs.Clear() }
