package configstore

import (
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"

	"github.com/phasordb/phasordb/internal/clock"
)

const (
	// sourceSilenceTimeout applies while the watched member has yet to deliver a known revision.
	sourceSilenceTimeout = 100 * time.Millisecond
	// Under overload every source is silent at times, and redundant watches add load.
	silenceReportInterval = 2 * time.Second
	silenceReportBurst    = 2
)

// resumeWatches makes the mirror watch every member, until one of them delivers a revision first.
func (s *Store) resumeWatches() {
	for _, signal := range s.resumeSignals {
		signal.Notify()
	}
}

func (s *Store) reportSilence() {
	if s.silenceLimiter.Allow() {
		s.resumeWatches()
	}
}

// expectRevision resumes the watches if the source falls silent before it has delivered revision.
func (s *Store) expectRevision(revision int64) {
	received := s.receivedRevision.Load()
	if received >= revision {
		return
	}
	time.AfterFunc(sourceSilenceTimeout, func() {
		if s.receivedRevision.Load() == received {
			s.reportSilence()
		} else {
			s.expectRevision(revision)
		}
	})
}

// monitorJournals watches the journal keys on one member. They rarely change, and
// every takeover begins with one, so this reveals a silent source when that matters most.
func (s *Store) monitorJournals(index int) {
	member := s.members[index]
	for ok := true; ok; ok = clock.Sleep(member.Ctx(), rewatchDelay) {
		for response := range member.Watch(member.Ctx(), journalPrefix, clientv3.WithPrefix()) {
			if count := len(response.Events); count > 0 {
				s.expectRevision(response.Events[count-1].Kv.ModRevision)
			}
		}
	}
}

// monitorConnection resumes the watches when the connection to one member is lost.
func (s *Store) monitorConnection(index int) {
	connection := s.members[index].ActiveConnection()
	for state := connection.GetState(); connection.WaitForStateChange(s.members[index].Ctx(), state); state = connection.GetState() {
		if state == connectivity.Ready {
			s.resumeWatches()
		}
	}
}
