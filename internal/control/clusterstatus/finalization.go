package clusterstatus

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// A finalization probes the servers probesPerDelay times within its delay, and at least once in maxVersionProbeInterval.
	probesPerDelay          = 10
	maxVersionProbeInterval = 10 * time.Second
)

// AutomaticFinalization finalizes an upgrade once every server has supported the newest format version for Delay.
//
// The clock decides only how long a rollback stays possible. A finalization is safe at
// any time, because it fences the older servers, and its transaction fails during a hold.
type AutomaticFinalization struct {
	Scheduler task.Scheduler
	Delay     time.Duration
	GetState  func() *cluster.State
	// FindBlockers is FindFinalizationBlockers for cluster.NewestFormatVersion.
	FindBlockers func(context.Context) FinalizationBlockers
	// FinalizeUnlessHeld is that method of configstore.Store.
	FinalizeUnlessHeld func(context.Context) error
}

// Run returns when the cluster has the newest format version, or ctx ends.
func (a AutomaticFinalization) Run(ctx context.Context) {
	upgradeTime, isUpgraded := a.Scheduler.Now(), map[string]bool{}
	isUnknown := func(server string) bool { return !isUpgraded[server] }
	wasBlocked := true
	for !a.GetState().Permits(cluster.NewestFormatVersion) {
		blockers := a.FindBlockers(ctx)
		if len(blockers.Outdated) > 0 {
			clear(isUpgraded)
		}
		// A lost probe of an upgraded server does not restart the delay, which a large cluster would otherwise never complete.
		isBlocked := len(blockers.Outdated) > 0 || slices.ContainsFunc(blockers.Unreachable, isUnknown) || (blockers.IsStale && wasBlocked)
		if isBlocked || wasBlocked {
			upgradeTime = a.Scheduler.Now()
		}
		wasBlocked = isBlocked
		for _, server := range blockers.Upgraded {
			isUpgraded[server] = true
		}
		isDue := !isBlocked && !blockers.IsStale && len(blockers.Unreachable)+len(blockers.Unconfirmed) == 0 && a.Scheduler.Since(upgradeTime) >= a.Delay
		if isDue && a.FinalizeUnlessHeld(ctx) == nil && a.GetState().Permits(cluster.NewestFormatVersion) { // It fails only when ctx ends.
			slog.Info("the upgrade is finalized, so older releases can no longer run", "format_version", cluster.NewestFormatVersion)
		} else if !a.Scheduler.Sleep(ctx, min(a.Delay/probesPerDelay, maxVersionProbeInterval)) {
			return
		}
	}
}
