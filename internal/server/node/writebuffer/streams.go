package writebuffer

// CountStreams returns the number of streams that have a buffer.
func (r *Range) CountStreams() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.streams)
}
