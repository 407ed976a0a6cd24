//go:build e2e

package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/network"
)

func TestScenarioUndoSucceedsOnANodeThatCannotReachTheOwner(t *testing.T) {
	t.Parallel()
	const timeout, failure = 10 * time.Second, "the undo fails during the partition"
	settings := MakeDefaultSettings()
	settings.NodeCount = 4
	err := findScriptViolation(settings, func(c *Cluster) {
		c.runUndoClient(func(u *undoClient, ctx context.Context) error {
			u.waitForWrite(ctx, u.submitWrite(u.addPoints))
			u.deleteStream(ctx, 1)
			owner := c.FindOwner(series.RangeOf(u.stream.ID, settings.RangeCount))
			receiver := c.Nodes[(slices.Index(c.Nodes, owner)+1)%len(c.Nodes)]
			receiver.Host.BlockLink(owner.Host, timeout+time.Second)
			ctx, cancel := u.scheduler.WithTimeout(ctx, timeout)
			defer cancel()
			request := &pb.UndoDeletionsRequest{Deletions: []*pb.Deletion{{Id: 1, Stream: pb.NewStream(u.stream)}}}
			if _, err := network.Call(ctx, u.endpoint, receiver.Name, (*nodeService).UndoDeletions, request); err != nil {
				return fmt.Errorf("%s: %w", failure, err)
			}
			return nil
		})
	})
	require.NoError(t, err)
}
