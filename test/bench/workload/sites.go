package workload

import (
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// Sites distributes a cluster over two or three sites, and delays the packets between them.
type Sites struct {
	// RoundTrips has the round trip of the sites 0 and 1, and with three sites those of 0 and 2, and of 1 and 2.
	RoundTrips []Duration `json:"round_trips"`
	// ClientRoundTrips has the round trip from the collectors and the readers to each site.
	ClientRoundTrips []Duration `json:"client_round_trips"`
	// HasWitness leaves the third site without nodes and without an object store.
	HasWitness bool `json:"witness"`
}

// GetLayout returns one site if s is nil.
func (s *Sites) GetLayout() localcluster.Sites {
	if s == nil {
		return localcluster.Sites{Count: 1}
	}
	return localcluster.Sites{Count: len(s.ClientRoundTrips), HasWitness: s.HasWitness}
}

// GetRoundTrip takes the indexes of two different sites.
func (s *Sites) GetRoundTrip(first, second int) Duration { return s.RoundTrips[first+second-1] }

func (s *Sites) validate() error {
	if s == nil {
		return nil
	}
	switch count := len(s.ClientRoundTrips); {
	case count < 2 || count > 3 || len(s.RoundTrips) != count*(count-1)/2:
		return fmt.Errorf("sites has %d round_trips and %d client_round_trips, expected 1 and 2, or 3 and 3", len(s.RoundTrips), count)
	case s.HasWitness && count < 3:
		return fmt.Errorf("a witness needs three sites, but client_round_trips has %d", count)
	case slices.Min(slices.Concat(s.RoundTrips, s.ClientRoundTrips)) < 0:
		return fmt.Errorf("round_trips=%v and client_round_trips=%v must not be negative", s.RoundTrips, s.ClientRoundTrips)
	}
	return nil
}
