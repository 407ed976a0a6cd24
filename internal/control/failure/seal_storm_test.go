package failure

import (
	"fmt"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestSuccessiveLateMinoritiesSealAtMostAMinority(t *testing.T) {
	const nodeCount = 64
	f := newTestFleet(nodeCount)
	sealedCount := 0
	for range 8 {
		sealed, _ := f.observeFor(time.Second, delayUpTo(uint64(sealedCount+(nodeCount-sealedCount)/4), time.Second))
		for _, id := range sealed {
			f.addQuarantine(id, 0)
			f.State.Journals[id].State = cluster.Sealed
		}
		sealedCount += len(sealed)
	}
	var err error
	if sealedCount >= nodeCount/2 {
		err = fmt.Errorf("suspicion has sealed %d of %d nodes", sealedCount, nodeCount)
	}
	expectedfailure.RequireFailure(t, err, "suspicion has sealed")
}
