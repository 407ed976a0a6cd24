package store

import "github.com/phasordb/phasordb/internal/pb"

// GetUsage returns that part of GetStatus.
func (s *Store) GetUsage() *pb.JournalUsage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getUsage()
}

// EndFlushRetention is cluster.ReleaseTracker.EndRetention.
func (s *Store) EndFlushRetention(id string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releases.Advance(s.releaseState)
	s.releases.EndRetention(id)
}
