package failure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestSuspicionsRaiseTheTolerancesOnlyWhileTheOwnersHaveLags(t *testing.T) {
	for _, test := range []struct {
		suspectedCount int
		ownerLag       time.Duration
		expected       journalIDs
	}{
		{4, 200 * ms, journalIDs{1, 2}},
		{7, 200 * ms, journalIDs{1, 2}},
		{8, 200 * ms, nil},
		{12, 200 * ms, nil},
		{12, 2 * ms, journalIDs{1, 2}},
	} {
		f := newTestFleet(12)
		for index := range test.suspectedCount {
			f.addQuarantine(cluster.JournalID(index+1), time.Minute)
		}
		f.observeFor(surchargeLifetime, delayUpTo(12, test.ownerLag))
		sealed, delay := f.observeFor(20*time.Second, func(lag *pb.WriterLag, member int, elapsed time.Duration) {
			delayUpTo(12, test.ownerLag)(lag, member, elapsed)
			delayUpTo(2, toleranceFactor*test.ownerLag+500*ms)(lag, member, elapsed)
		})
		require.ElementsMatch(t, test.expected, sealed, "%+v", test)
		require.True(t, len(sealed) == 0 || delay < time.Second, "%+v: delay=%v", test, delay)
	}
}
