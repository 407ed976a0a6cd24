package task

// Mutex is a lock that a task may hold while it blocks.
type Mutex struct {
	scheduler Scheduler
	// isFree has a notification while no task holds the lock.
	isFree Signal
}

// NewMutex returns an unlocked Mutex.
func (s Scheduler) NewMutex() Mutex {
	mutex := Mutex{scheduler: s, isFree: NewSignal()}
	mutex.Unlock()
	return mutex
}

// Lock waits for the lock.
func (m Mutex) Lock() {
	if !m.TryLock() {
		m.scheduler.Select(Channels{m.isFree})
	}
}

// TryLock takes the lock if it is free, and reports whether it did.
func (m Mutex) TryLock() bool { return TryReceive(m.isFree) }

// Unlock releases the lock.
func (m Mutex) Unlock() { m.isFree.Notify() }
