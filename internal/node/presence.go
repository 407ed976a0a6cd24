package node

import (
	"errors"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/journal/presence"
)

// presenceRetryDelay is shorter than the time for which a replica counts a closed connection as an exit.
const presenceRetryDelay = 200 * time.Millisecond

// holdPresence keeps a presence connection to one member of the journal's group.
func (inc *incarnation) holdPresence(member int) {
	for ok := true; ok; ok = clock.Sleep(inc.ctx, presenceRetryDelay) {
		address := inc.Config.Snapshot().ListMembers(inc.journal.Group)[member].Address
		if err := presence.Hold(inc.ctx, inc.Dialer, address, inc.journal.ID); errors.Is(err, errors.ErrUnsupported) {
			slog.Info("a replica will notice a crash of this node only after its memory is unmapped", "replica", address, "reason", err)
			return
		}
	}
}
